#pragma once

#include <utility>
#include <vector>

#include "protocol/mirror/catalog_mirror.h"

namespace trainline {

// Repeats commands towards the log, each time by another control node.
class Proposer {
 public:
  Proposer(Host& host, CatalogMirror& mirror) : host_(host), mirror_(mirror) {}

  // Call often, until the catalog shows the outcome.
  void pursue(std::vector<Command> commands) {
    if (host_.now() < due_) return;
    due_ = host_.now() + kRepeatAfter;
    mirror_.propose(std::move(commands), tries_++);
  }
  [[nodiscard]] bool has_begun() const { return tries_ != 0; }

 private:
  static constexpr Duration kRepeatAfter = 300ms;

  Host& host_;
  CatalogMirror& mirror_;
  Instant due_{};
  unsigned tries_ = 0;
};

}  // namespace trainline
