#include "protocol/vitals_meter.h"

#include <algorithm>
#include <utility>

namespace trainline {
namespace {

constexpr Duration kLookEvery = 900ms;  // Each fifth report.

}  // namespace

Vitals VitalsMeter::read(bool has_open_run) {
  if (!has_open_run) {
    looked_.reset();
    vitals_ = {.paused = vitals_.paused};
    return vitals_;
  }
  const Instant now = host_.steady();
  if (looked_ && now - *looked_ < kLookEvery) return vitals_;
  const Host::CpuUse use = host_.take_cpu_use();
  const std::optional<Instant> before = std::exchange(looked_, now);
  if (!before) return vitals_;
  const auto share = [passed = to_seconds(now - *before)](Duration time) {
    return static_cast<float>(std::min(to_seconds(time) / passed, 1.0));
  };
  vitals_ = {vitals_.paused + use.paused, share(use.running), share(use.queued)};
  return vitals_;
}

}  // namespace trainline
