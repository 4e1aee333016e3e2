#pragma once

#include <algorithm>
#include <array>

#include "catalog/layout.h"
#include "protocol/node.h"

namespace trainline {

// Which storage nodes a builder sends its next pieces to.
class StorageView {
 public:
  explicit StorageView(Host& host) : host_(host) {}

  void on_link(unsigned node, bool up) {
    up ? linked_.insert(node) : linked_.erase(node);
    draining_.erase(node);
    heard_from(node);
  }
  void heard_from(unsigned node) { silent_until_[node] = {}; }
  void set_draining(unsigned node, bool draining) {
    draining ? draining_.insert(node) : draining_.erase(node);
  }

  [[nodiscard]] StorageSet linked() const { return linked_; }

  // The linked nodes, without those that are draining or were lately slow if enough are left.
  [[nodiscard]] StorageSet preferred(const RunSettings& run) const {
    const StorageSet all = linked_;
    StorageSet quick = all - draining_;
    for (const unsigned node : all.members()) {
      if (host_.now() < std::max(avoid_until_[node], silent_until_[node])) quick.erase(node);
    }
    return quick.size() >= fewest_nodes(run) ? quick : all;
  }

  void note_late(StorageSet nodes) {
    for (const unsigned node : nodes.members()) late_at_[node] = host_.now();
  }
  // The nodes that have lately kept any of this builder's trains waiting.
  [[nodiscard]] StorageSet late(StorageSet among) const {
    for (const unsigned node : among.members()) {
      if (host_.now() - late_at_[node] > kRememberLate) among.erase(node);
    }
    return among;
  }

  void avoid(StorageSet nodes) {
    for (const unsigned node : nodes.members()) {
      avoid_until_[node] = host_.now() + kAvoidFor;
      silent_until_[node] = host_.now() + kAvoidSilentFor;
    }
    ++parkings_;
  }

  // Storage has taken a train that had been waiting since `ready`.
  void note_stored(Instant ready) {
    stored_at_ = host_.now();
    latest_stored_ = std::max(latest_stored_, ready);
  }
  // For how long a train that has waited since `ready` has made no way: storage has taken nothing,
  // or has gone on to later trains. Time in a moving queue does not count. Otherwise, in a long
  // overload, every train would be given up just as its turn came.
  [[nodiscard]] Duration neglected_for(Instant ready) const {
    return std::max(host_.now() - std::max(ready, stored_at_), latest_stored_ - ready);
  }

  [[nodiscard]] std::uint64_t parkings() const { return parkings_; }

 private:
  static constexpr Duration kAvoidFor = 2s;
  // A paused node nearly always answers its offers when it wakes, so it is seldom tried again.
  static constexpr Duration kAvoidSilentFor = 20s;
  static constexpr Duration kRememberLate = 1s;

  Host& host_;
  StorageSet linked_;
  StorageSet draining_;
  std::array<Instant, StorageSet::kCapacity> avoid_until_{};
  std::array<Instant, StorageSet::kCapacity> silent_until_{};
  std::array<Instant, StorageSet::kCapacity> late_at_{};
  Instant stored_at_{};
  Instant latest_stored_{};
  std::uint64_t parkings_ = 0;
};

}  // namespace trainline
