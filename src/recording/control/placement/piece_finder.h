#pragma once

#include <map>
#include <memory>

#include "protocol/survey/surveyor.h"

namespace trainline {

// Asks storage where a range's pieces are, for a caller that comes back until it has the answer.
// A placement that has not settled says only where they are to be.
class PieceFinder {
 public:
  explicit PieceFinder(Host& host) : host_(host), surveyor_(host) {}

  // Null until all of `nodes` have answered. An answer is given once.
  std::shared_ptr<Survey> find(RangeKey range, StorageSet nodes);

  void on_message(NodeId from, const Message& message) { surveyor_.on_message(from, message); }
  void on_link(NodeId peer, bool up) { surveyor_.on_link(peer, up); }
  void on_tick();

 private:
  struct Search {
    std::shared_ptr<Survey> survey;  // Null while it is under way.
    Instant ended{};
  };

  Host& host_;
  Surveyor surveyor_;
  std::map<RangeKey, Search> searches_;
};

}  // namespace trainline
