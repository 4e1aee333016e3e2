#pragma once

#include <cstdint>
#include <deque>
#include <string>

#include "protocol/node.h"

namespace trainline {

// What this node has lately done with each train, and why, for `trainline trace`. It is kept in
// memory, and the oldest events make way for new ones.
class TrainLog {
 public:
  // `step` is from one train's ID to the next. A block's events are those of each of its trains.
  explicit TrainLog(Host& host, std::uint64_t step = 1) : host_(host), step_(step) {}

  // A step that every train takes.
  void note_step(TrainKey train, std::string text);
  // A takeover, a parking or a shed train. These outlast the steps, and go to the node's log too.
  void note_incident(TrainKey train, std::string text);

  // True if the message was a question for the log.
  bool on_message(NodeId from, const Message& message);

 private:
  using Events = std::deque<std::pair<TrainKey, TraceEvent>>;
  [[nodiscard]] TrainId last_of(TrainKey block) const;
  void add(Events& events, TrainKey train, std::string text);

  Host& host_;
  std::uint64_t step_;
  Events steps_;
  Events incidents_;
  Instant second_began_{};
  unsigned lines_ = 0;  // Incidents in that second.
};

}  // namespace trainline
