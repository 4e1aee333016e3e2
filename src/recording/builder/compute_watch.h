#pragma once

#include <algorithm>
#include <utility>

#include "protocol/node.h"

namespace trainline {

// Tells whether a builder's own threads hold up its trains, by timing an empty job behind theirs.
// The trains themselves cannot show it, since other builders soon take them over.
class ComputeWatch {
 public:
  explicit ComputeWatch(Host& host) : host_(host) {}

  // A train is waiting for this pool.
  void probe(Host::Pool pool) {
    if (std::exchange(running_, true)) return;
    began_ = host_.now();
    host_.offload(
        pool, [] {},
        [this](const std::exception_ptr& /*none*/) {
          took_before_ = std::exchange(took_, busy_for());
          running_ = false;
        });
  }

  // How long each of two probes in a row has waited. A single one may have queued behind the parity
  // of all the trains that were waiting for storage. 0 if they are long past.
  [[nodiscard]] Duration lag() const {
    constexpr Duration kTellsFor = 10s;
    if (!running_ && host_.now() - (began_ + took_) > kTellsFor) return {};
    return std::min(took_, std::max(took_before_, busy_for()));
  }
  [[nodiscard]] Duration busy_for() const { return running_ ? host_.now() - began_ : 0ns; }

 private:
  Host& host_;
  bool running_ = false;
  Instant began_{};
  Duration took_{};
  Duration took_before_{};
};

}  // namespace trainline
