#pragma once

#include "protocol/node.h"
#include "sources/source.h"

namespace trainline {

// Reads out a train's first frames for a builder that is sampling the detector between runs.
class Peephole {
 public:
  Peephole(Host& host, const Shape& shape, Source& source)
      : host_(host), shape_(shape), source_(source) {}

  // The answer has no frames if the source is busy or fails.
  void receive(NodeId builder, const Peek& peek, bool run_is_open);

 private:
  Host& host_;
  Shape shape_;
  Source& source_;
  unsigned reading_ = 0;
};

}  // namespace trainline
