#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "config/config.h"
#include "frontend/fragment.h"
#include "protocol/node.h"

namespace trainline {

// A front-end's fixed set of slots, which are freed in any order, and the fragments in them.
class FragmentBuffer {
 public:
  using Fragments = std::map<TrainKey, Fragment>;

  FragmentBuffer(Host& host, const Config& config);
  static std::size_t memory_bytes(const DetectorConfig& detector);

  // A slot for a new fragment, evicting an old one if need be. Nothing if an overload has already
  // spent bytes on the train of every old one.
  std::optional<Bytes> take_slot(bool catching_up);
  void return_slot(Bytes slot) { free_.push_back(std::move(slot)); }

  Fragment& fill(TrainKey train, Bytes slot, std::vector<std::uint32_t> frame_sums);
  // Frees the fragment's slot, and remembers why for those who ask.
  void drop(TrainKey train, Reason reason);
  void forget(TrainKey train);

  Fragment& expect(TrainKey train);
  Fragment* find(TrainKey train);
  Fragments& all() { return fragments_; }

  // Whether most slots hold fragments that no builder has yet.
  [[nodiscard]] bool pressed() const;
  // No builder says that most front-ends are pressed.
  [[nodiscard]] bool is_alone_in_falling_behind() const;
  [[nodiscard]] std::size_t slots() const { return slots_; }
  [[nodiscard]] std::size_t free_slots() const { return free_.size(); }
  [[nodiscard]] std::uint64_t overflows() const { return overflows_; }
  [[nodiscard]] Instant last_overflow() const { return last_overflow_; }

 private:
  void vacate(TrainKey train, Fragment& fragment);

  Host& host_;
  std::size_t slots_;
  std::vector<Bytes> free_;  // The last one freed, which may be in cache, is used first.
  Fragments fragments_;
  std::map<TrainKey, Fragment*> present_;
  std::uint64_t overflows_ = 0;
  Instant last_overflow_{};
};

}  // namespace trainline
