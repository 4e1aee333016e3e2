#include "builder/frontend_watch.h"

#include <algorithm>
#include <utility>

namespace trainline {

FrontendWatch::FrontendWatch(Host& host, const Config& config, const IntakeMeter& meter)
    : host_(host),
      meter_(meter),
      times_(config),
      buffer_(config.detector.buffer),
      modules_(config.detector.shape.modules, {.unlinked_since = host.now()}) {}

void FrontendWatch::on_link(unsigned module, bool up) {
  modules_.at(module).unlinked_since = up ? std::nullopt : std::optional(host_.now());
  if (up) modules_[module].reached = host_.now();
  gone_.erase(module);
}

void FrontendWatch::on_attempt(TrainKey train, ModuleSet awaited) {
  for (unsigned module = 0; module < modules_.size(); ++module) {
    Module& state = modules_[module];
    if (awaited.contains(module) && state.asked > last_sign_of(module)) continue;
    state.asked = host_.now();
    state.asked_for = train;
  }
}

void FrontendWatch::on_saved(TrainKey train, ModuleSet present) {
  for (unsigned module = 0; module < modules_.size(); ++module) {
    Module& state = modules_[module];
    if (present.contains(module) && state.asked > last_sign_of(module) &&
        train >= state.asked_for) {
      state.reached = host_.now();
    }
  }
}

// The front-ends drop what builders hold before anything else, and that gives time to make room.
void FrontendWatch::on_full(Duration held, ModuleSet awaited) {
  const Duration longest = buffer_ - std::clamp(times_.takeover - held, 0ns, buffer_ / 3);
  for (const unsigned module : awaited.members()) {
    Module& state = modules_[module];
    if (gone_.contains(module) || host_.now() - std::max(state.asked, last_sign_of(module)) >
                                      longest + host_.lag_of(frontend_node(module))) {
      state.spared_at = host_.now();
    }
  }
}

ModuleSet FrontendWatch::spared() const {
  ModuleSet spared;
  for (unsigned module = 0; module < modules_.size(); ++module) {
    if (modules_[module].spared_at > last_sign_of(module)) spared.insert(module);
  }
  return spared;
}

Instant FrontendWatch::last_sign_of(unsigned module) const {
  return std::max(meter_.heard(module), modules_[module].reached);
}

void FrontendWatch::on_beat(const ControlBeat& beat) {
  // A control node that hears none is more likely to be cut off itself.
  if (beat.frontends.empty()) return;
  last_beat_ = host_.now();
  for (unsigned module = 0; module < modules_.size(); ++module) {
    if (beat.frontends.contains(module)) modules_[module].vouched_for = last_beat_;
  }
}

ModuleSet FrontendWatch::on_tick() {
  const Instant now = host_.now();
  const ModuleSet before = std::exchange(gone_, {});
  ModuleSet changed;
  lapsed_or_back_ = {};
  for (unsigned module = 0; module < modules_.size(); ++module) {
    Module& state = modules_[module];
    const bool is_silent = meter_.is_unheard(module, times_.takeover);
    const bool has_lapsed = meter_.is_unheard(module, times_.lease);
    if (std::exchange(state.is_silent, is_silent) != is_silent) changed.insert(module);
    if (std::exchange(state.has_lapsed, has_lapsed) != has_lapsed) lapsed_or_back_.insert(module);
    if (now - state.unlinked_since.value_or(now) > buffer_ + times_.takeover &&
        now - last_beat_ < times_.lease && last_beat_ - state.vouched_for > times_.lease) {
      gone_.insert(module);
    }
  }
  return changed | lapsed_or_back_ | (gone_ - before);
}

}  // namespace trainline
