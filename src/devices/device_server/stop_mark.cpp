#include "device_server/stop_mark.h"

#include <spdlog/spdlog.h>

#include "device_bus/bus.h"

namespace trainline::devices {
namespace {

constexpr const char* kBoot = "boot";
constexpr const char* kLastStop = "last stop";  // Nanoseconds on that boot's clock.

}  // namespace

StopMark::StopMark(SettingsStore& settings, const SettingsStore::Values& stored,
                   std::string boot_id, Instant born)
    : settings_(settings), boot_id_(std::move(boot_id)) {
  const bool same_boot = stored.contains(kBoot) && stored.at(kBoot) == Value(boot_id_);
  const auto* last = same_boot && stored.contains(kLastStop)
                         ? std::get_if<std::int64_t>(&stored.at(kLastStop))
                         : nullptr;
  if (last != nullptr) {
    before_start_ = std::min(Instant(Duration(*last)), born) - born;
  } else {
    note_stop();
  }
}

void StopMark::note_stop() {
  const std::lock_guard lock(mutex_);
  const std::int64_t now = boot_clock().time_since_epoch().count();
  try {
    settings_.store(kOwner, {{kBoot, boot_id_}, {kLastStop, now}}, std::nullopt);
  } catch (const std::runtime_error& error) {
    spdlog::warn("a stop will be forgotten if this server restarts: {}", error.what());
  }
}

}  // namespace trainline::devices
