#include "device_server/stores/stop_mark.h"

#include <spdlog/spdlog.h>

#include <future>

#include "base/archive.h"
#include "device_bus/bus.h"

namespace trainline::devices {
namespace {

constexpr const char* kBoot = "boot";
constexpr const char* kLastStop = "last stop";  // Nanoseconds on that boot's clock.
constexpr Duration kPatienceForTheDisk = 1s;
constexpr Duration kTryAgainAfter = 100ms;

struct Mark {
  std::string boot_id;
  Instant last_stop;
};

}  // namespace

StopMark::StopMark(const Config& config, const std::string& server, SettingsStore& settings,
                   const SettingsStore::Values& stored, std::string boot_id, Instant born)
    : settings_(settings),
      boot_id_(std::move(boot_id)),
      born_(born),
      name_in_registry_(server + " stops"),
      registry_(config) {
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

void StopMark::reconcile() {
  for (const auto& [name, bytes] : registry_.copies_after(name_in_registry_, "", 1)) {
    const auto mark = from_archive<Mark>(bytes);
    if (!mark || mark->boot_id != boot_id_) continue;
    before_start_ = std::max(before_start_, std::min(mark->last_stop, born_) - born_);
  }
}

bool StopMark::put_in_registry() {
  try {
    registry_.put_copies(name_in_registry_,
                         {{kLastStop, to_archive(Mark{boot_id_, boot_clock()})}});
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

std::function<void()> StopMark::answer_when_kept(std::function<void()> answer) {
  struct Race {
    std::function<void()> answer;
    std::once_flag answered;
    std::promise<void> written;
  };
  const auto race = std::make_shared<Race>();
  race->answer = std::move(answer);
  const Instant due = std::chrono::steady_clock::now() + kPatienceForTheDisk;
  detour_.post([this, race, due, written = race->written.get_future().share()] {
    for (Instant next = due; written.wait_until(next) != std::future_status::ready;
         next = std::chrono::steady_clock::now() + kTryAgainAfter) {
      if (put_in_registry()) return std::call_once(race->answered, race->answer);
    }
  });
  return [race] {
    std::call_once(race->answered, race->answer);
    race->written.set_value();
  };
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
