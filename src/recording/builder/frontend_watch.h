#pragma once

#include <optional>
#include <vector>

#include "builder/intake_meter.h"

namespace trainline {

// Which front-ends are silent, and which are *gone*: out of reach for so long that trains no longer
// wait a whole buffer's time for them. Such a wait outlasts the other front-ends' buffers, so every
// train would need a copy in a second builder.
//
// A front-end that is cut off from this builder alone is not gone, nor one that is only paused.
class FrontendWatch {
 public:
  FrontendWatch(Host& host, const Config& config, const IntakeMeter& meter);

  void on_link(unsigned module, bool up);
  void on_beat(const ControlBeat& beat);
  // Returns those that have just fallen silent, are gone, or are back.
  ModuleSet on_tick();
  // Those of them whose silence has lasted for a lease.
  [[nodiscard]] ModuleSet lapsed_or_back() const { return lapsed_or_back_; }

  [[nodiscard]] ModuleSet gone() const { return gone_; }

 private:
  struct Module {
    std::optional<Instant> unlinked_since;
    Instant vouched_for{};  // By a control node.
    bool is_silent = false;
    bool has_lapsed = false;
  };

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
