#pragma once

#include <map>
#include <optional>

#include "config/config.h"
#include "frontend/fragment.h"
#include "frontend/reach.h"
#include "protocol/train_log.h"

namespace trainline {

// The fragments that a front-end keeps until their trains are saved. They are freed in any order.
//
// Its size is `buffer_s` of raw data, and is counted in slots. A slot is the bytes of one raw
// fragment. So it has room for `slots()` fragments that do not pack, and for more that do.
class FragmentBuffer {
 public:
  using Fragments = std::map<TrainKey, Fragment>;

  FragmentBuffer(Host& host, const Config& config, TrainLog& log);

  // Keeps a new fragment, and drops old ones to make room. If an overload has already spent bytes
  // on the train of every old one, the new one is dropped instead.
  void admit(TrainKey train, PackedStream stream, bool catching_up);
  // Frees the fragment's bytes, and remembers why for those who ask.
  void drop(TrainKey train, Reason reason);
  void forget(TrainKey train);

  // The reason to give if a fragment that is present goes: for lack of room before any builder has
  // it, or otherwise. Each is worked out only then, from what the front-end has seen itself.
  [[nodiscard]] Reason why_shed(const Fragment& fragment) const;
  [[nodiscard]] Reason why_unsaved(const Fragment& fragment) const;
  Reach& reach() { return reach_; }

  Fragment& expect(TrainKey train);
  Fragment* find(TrainKey train);
  Fragments& all() { return fragments_; }

  [[nodiscard]] const std::map<TrainKey, Fragment*>& present() { return present_; }

  // How long there is room for a new fragment, if trains keep coming and pack as these have.
  [[nodiscard]] Duration lifetime() const;
  // Until then a fragment that is present stays, even if no more trains are saved.
  [[nodiscard]] Instant safe_until(const Fragment& fragment) const;

  // Whether most slots hold fragments whose trains have yet to enter a builder.
  [[nodiscard]] bool pressed() const;
  // No builder says that most front-ends are pressed.
  [[nodiscard]] bool is_alone_in_falling_behind() const;
  [[nodiscard]] std::size_t slots() const { return slots_; }
  [[nodiscard]] std::size_t free_slots() const { return slots_ - slots_for(load_); }
  [[nodiscard]] std::uint64_t overflows() const { return overflows_; }
  [[nodiscard]] Instant last_overflow() const { return last_overflow_; }

 private:
  struct Load {
    std::size_t fragments = 0;
    std::size_t bytes = 0;

    Load operator+(const PackedStream& stream) const {
      return {fragments + 1, bytes + stream.footprint()};
    }
  };

  [[nodiscard]] std::size_t slots_for(Load load) const;
  [[nodiscard]] std::optional<TrainKey> choose_victim(bool catching_up);
  [[nodiscard]] std::optional<TrainKey> choose_held_victim() const;
  void vacate(TrainKey train, Fragment& fragment);

  Host& host_;
  TrainLog& log_;
  Reach reach_;
  std::size_t slots_;
  std::size_t slot_bytes_;
  Duration period_;
  double footprint_;  // The running mean.
  Load load_;         // Of those that are present.
  Fragments fragments_;
  std::map<TrainKey, Fragment*> present_;
  std::uint64_t overflows_ = 0;
  Instant last_overflow_{};
};

}  // namespace trainline
