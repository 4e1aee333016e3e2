#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "protocol/node.h"

namespace trainline {

// What a node's folder says of its drain.
struct DrainMark {
  bool is_set = false;
  bool is_unlisted = false;  // The drain was ordered under a release whose catalog had no roster.
  std::uint64_t id = 0;      // Drawn when it is set. 0 if that could not be read.
  std::function<void(bool is_set, std::uint64_t id)> store;
};

// Makes a node do the duty that the roster gives it, and tells the catalog when it is drained.
//
// A mark in the node's folder keeps it draining from its start until it hears of the roster. A
// drained node without the mark that the roster names is a replacement with an empty folder, and
// goes back into service. It may have another, if a control node that lagged told it to drain.
class DutyKeeper {
 public:
  DutyKeeper(Host& host, Node& node, DrainMark mark);

  void follow(const Roster& roster);
  void on_tick();
  // After the node has described itself.
  void describe(nlohmann::json& status) const;

 private:
  [[nodiscard]] std::optional<Duty> duty_to_propose();
  [[nodiscard]] bool is_replacement() const;
  void drain(bool draining);

  Host& host_;
  Node& node_;
  DrainMark mark_;
  Duty duty_ = Duty::serving;
  std::uint64_t drained_mark_ = 0;
  std::uint64_t revision_ = 0;  // Of the roster that gave it. 0 until one has.
  Instant look_at_{};
};

}  // namespace trainline
