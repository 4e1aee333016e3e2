#include "delivery/intake_meter.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace trainline {

IntakeMeter::IntakeMeter(Host& host, const Config& config)
    : host_(host),
      times_(config),
      modules_(config.detector.shape.modules),
      fragment_bytes_(config.detector.shape.fragment_bytes()) {}

bool IntakeMeter::is_unheard(unsigned module, Duration span, Instant since) const {
  const Duration silence = host_.now() - std::max(heard(module), since);
  return silence > span && silence > span + host_.lag_of(frontend_node(module));
}

void IntakeMeter::begin(unsigned module) {
  if (fragments_ == 0) {
    // Much may have changed in a rest, so the last train soon gives way to this one.
    if (is_stale()) measured_ = false;
    const double kept = measured_ ? std::min(seconds_, to_seconds(times_.renewal)) : 0;
    arrived_ = seconds_ > 0 ? arrived_ * kept / seconds_ : 0;
    seconds_ = kept;
    used_ = host_.now();
  }
  ++modules_.at(module).fragments;
  ++fragments_;
  advance();
}

void IntakeMeter::end(unsigned module) {
  check(modules_.at(module).fragments > 0, "a pull that ends has begun");
  // A builder that loses a train before anything has come must not go on quoting its old speed.
  advance();
  if (gap_ > times_.renewal && to_seconds(gap_) * arrived_ >= seconds_) {
    seconds_ = to_seconds(gap_);
    arrived_ = 1;
    measured_ = true;
  }
  --modules_[module].fragments;
  --fragments_;
  used_ = host_.now();
  advance();
}

void IntakeMeter::arrived(std::size_t bytes, std::size_t fragment_bytes, bool crowded) {
  fragment_bytes_ = fragment_bytes;
  advance();
  if (crowded) gap_ = {};
  if (!counting_ || crowded) return;
  const double gap_s = to_seconds(std::exchange(gap_, {}));
  const double weight = std::exp(-gap_s / to_seconds(times_.takeover));
  seconds_ = seconds_ * weight + gap_s;
  arrived_ = arrived_ * weight + static_cast<double>(bytes) / static_cast<double>(fragment_bytes);
  if (seconds_ > to_seconds(times_.renewal)) measured_ = true;
}

void IntakeMeter::note_modules(ModuleSet pulled, std::optional<unsigned> laggard) {
  if (laggard) {
    lags_ = std::exchange(laggard_, *laggard) == *laggard ? lags_ + 1 : 1;
    lagged_at_ = host_.now();
  } else if (pulled.contains(laggard_)) {
    lags_ = 0;
  }
}

std::optional<unsigned> IntakeMeter::laggard() const {
  const bool is_sure = lags_ >= 2 && host_.now() - lagged_at_ < ScheduleTimes::kMemory;
  if (!is_sure) return std::nullopt;
  // If most modules' blocks queue here, this builder's own port is full. That loses packets, and so
  // any module may have been late.
  constexpr unsigned kQueue = 3;
  const std::size_t queued =
      std::ranges::count_if(modules_, [](const Module& it) { return it.fragments >= kQueue; });
  const bool is_port_full = times_.block > 1 && queued > 1 && 2 * queued > modules_.size();
  return is_port_full ? std::nullopt : std::optional(laggard_);
}

std::optional<Duration> IntakeMeter::train_time() const {
  // A shorter gap may be one TCP timeout or a wait for a CPU, which the next fragments will not
  // meet.
  const bool long_gap = gap_ > times_.takeover + host_.usual_lag();
  if (!long_gap && (!measured_ || is_stale())) return std::nullopt;
  double fragment_s = arrived_ > 0 ? seconds_ / arrived_ : 0;
  // Not even a part of a fragment has come in this time.
  if (long_gap) fragment_s = std::max(fragment_s, to_seconds(gap_));
  const Duration longest = ScheduleTimes::kMemory * modules_.size();
  return from_seconds(
      std::min(fragment_s * static_cast<double>(modules_.size()), to_seconds(longest)));
}

Duration IntakeMeter::time_for(std::size_t bytes) const {
  const auto train_bytes = static_cast<double>(fragment_bytes_ * modules_.size());
  return from_seconds(to_seconds(train_time().value_or(0ns)) * static_cast<double>(bytes) /
                      train_bytes);
}

void IntakeMeter::advance() {
  const Instant now = host_.now();
  if (counting_) gap_ += now - advanced_;
  advanced_ = now;
  const Duration longest_silence = times_.takeover + host_.usual_lag();
  const auto ready = std::ranges::count_if(modules_, [&](const Module& module) {
    return module.fragments > 0 && now - module.heard <= longest_silence;
  });
  counting_ = ready >= (modules_.size() > 2 || laggard() ? 2 : 1);
  if (!counting_) gap_ = {};
  // With no measurement it could promise nothing about the fragment that it is waiting for.
  if (fragments_ > 0 && now - used_ > times_.takeover && seconds_ > 0) measured_ = true;
}

bool IntakeMeter::is_stale() const {
  return fragments_ == 0 && host_.now() - used_ > ScheduleTimes::kMemory;
}

}  // namespace trainline
