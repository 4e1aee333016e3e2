#pragma once

#include <optional>
#include <vector>

#include "delivery/intake_meter.h"

namespace trainline {

// Which front-ends are silent, and which are *gone*: out of reach for so long that trains no longer
// wait a whole buffer's time for them. Such a wait outlasts the other front-ends' buffers, so every
// train would need a copy in a second builder.
//
// A front-end that is cut off from this builder alone is not gone, nor one that is only paused.
//
// A builder whose memory is full cannot wait even that long, or the others' buffers would overflow.
// It *spares* a front-end that has not answered for as long as they last, and waits for it no more.
class FrontendWatch {
 public:
  FrontendWatch(Host& host, const Config& config, const IntakeMeter& meter);

  void on_link(unsigned module, bool up);
  void on_beat(const ControlBeat& beat);
  // This builder begins an attempt, and so asks all of them. Its others wait for `awaited`.
  void on_attempt(TrainKey train, ModuleSet awaited);
  // Some builder has saved the train with these modules.
  void on_saved(TrainKey train, ModuleSet present);
  // This builder has no memory for another train. The hall's builders hold `held` of beam.
  void on_full(Duration held, ModuleSet awaited);
  // Returns those that have just fallen silent, are gone, or are back.
  ModuleSet on_tick();
  // Those of them whose silence has lasted for a lease.
  [[nodiscard]] ModuleSet lapsed_or_back() const { return lapsed_or_back_; }

  [[nodiscard]] ModuleSet gone() const { return gone_; }
  [[nodiscard]] ModuleSet spared() const;

 private:
  struct Module {
    std::optional<Instant> unlinked_since;
    Instant vouched_for{};  // By a control node.
    Instant reached{};      // When it was last linked, or was seen to reach another builder.
    Instant asked{};        // When it was first asked after its last sign of life,
    TrainKey asked_for;     // and for what.
    Instant spared_at{};
    bool is_silent = false;
    bool has_lapsed = false;
  };

  [[nodiscard]] Instant last_sign_of(unsigned module) const;

  Host& host_;
  const IntakeMeter& meter_;
  ScheduleTimes times_;
  Duration buffer_;
  std::vector<Module> modules_;
  Instant last_beat_{};
  ModuleSet lapsed_or_back_;
  ModuleSet gone_;
};

}  // namespace trainline
