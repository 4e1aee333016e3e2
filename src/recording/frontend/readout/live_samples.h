#pragma once

#include <deque>
#include <vector>

#include "processing/module/module_encoder.h"
#include "protocol/node.h"
#include "sources/source.h"

namespace trainline {

// Between runs, builders ask for the first frames of a train to show in the live view. This keeps
// their requests until the source has delivered those trains. An answer with no frames refuses.
class LiveSamples {
 public:
  LiveSamples(Host& host, const Shape& shape) : host_(host), shape_(shape) {}

  void add(NodeId builder, const Peek& peek);
  void refuse(NodeId builder, const Peek& peek) { host_.send(builder, PeekData{peek.train}); }
  // The train's frames may end early.
  void answer(TrainId train, std::span<const ReadFrame> frames, const FramePattern& pattern);

  // Oldest first.
  [[nodiscard]] std::vector<Demand::Sample> wanted() const;

 private:
  struct Request {
    NodeId builder;
    Peek peek;
  };

  Host& host_;
  Shape shape_;
  std::deque<Request> requests_;
};

}  // namespace trainline
