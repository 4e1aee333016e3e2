#include "device_server/settings_copy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/archive.h"

namespace trainline::devices {
namespace {

// Stored under a name that no device can have.
constexpr const char* kOwner = "*";
constexpr const char* kRound = "copy round";

constexpr std::size_t kMostPerCall = 100;
constexpr std::size_t kFullCallBytes = 100'000;  // One value of 64 KiB may come on top.
constexpr Duration kSendEvery = 200ms;
// etcd keeps every value until the catalog's next snapshot, so a script that never stops writing
// must not fill it.
constexpr double kBurstBytes = 16e6;
constexpr double kBytesPerSecond = 1000;

}  // namespace

SettingsCopy::SettingsCopy(const Config& config, std::string server, SettingsStore& settings)
    : server_(std::move(server)),
      settings_(settings),
      registry_(config),
      thread_([this](const std::stop_token& stop) { send(stop); }) {}

SettingsCopy::Copies SettingsCopy::read_all() {
  Copies copies;
  try {
    for (std::string last;;) {
      const Registry::Copies page = registry_.copies_after(server_, last, page_size_);
      for (const auto& [name, bytes] : page) {
        if (auto copy = from_archive<Copy>(bytes)) copies.emplace(name, std::move(*copy));
      }
      if (page.size() < page_size_) return copies;
      last = page.rbegin()->first;
    }
  } catch (const std::runtime_error&) {
    page_size_ = std::max<std::size_t>(page_size_ / 4, 16);  // It may have been too large.
    throw;
  }
}

void SettingsCopy::reconcile(std::map<std::string, SettingsStore::Values>& stored, bool disk_wins) {
  Copies copies = read_all();
  const auto* mark = std::get_if<std::int64_t>(&stored[kOwner][kRound]);
  const std::int64_t disks_round = mark != nullptr ? *mark : 0;
  std::int64_t round = disks_round;
  std::map<std::string, SettingsStore::Values> missed;
  for (const auto& [name, copy] : copies) {
    round = std::max(round, copy.round);
    if (copy.round <= disks_round || disk_wins) continue;
    stored[copy.device][copy.property] = missed[copy.device][copy.property] = copy.value;
  }
  for (const auto& [device, values] : missed) store(device, values);
  if (round != disks_round) store(kOwner, {{kRound, round}});
  if (!missed.empty()) {
    spdlog::warn(
        "its folder is empty or old, so {} device(s) get their settings and locks from the control "
        "nodes",
        missed.size());
  }
  const std::lock_guard lock(mutex_);
  round_ = round;
  found_ = std::move(copies);
}

void SettingsCopy::store(const std::string& device, const SettingsStore::Values& values) {
  try {
    settings_.store(device, values, std::nullopt);
  } catch (const std::runtime_error&) {
    // It waits in the store's memory, and syncs fail until the disk has taken it.
  }
}

void SettingsCopy::note(const std::string& device, const std::string& property,
                        const Value& value) {
  const std::string name = device + '/' + property;
  const std::lock_guard lock(mutex_);
  if (const auto found = found_.extract(name); found && found.mapped().value == value) return;
  noted_[name] = {0, device, property, value};
}

void SettingsCopy::sync() {
  std::unique_lock lock(mutex_);
  Copies noted = std::exchange(noted_, {});
  const std::int64_t round = noted.empty() ? round_ : ++round_;
  lock.unlock();
  if (!noted.empty()) store(kOwner, {{kRound, round}});
  for (auto& [name, copy] : noted) (unsynced_[name] = std::move(copy)).round = round;
  settings_.sync();
  lock.lock();
  for (auto& [name, copy] : std::exchange(unsynced_, {})) unsent_[name] = std::move(copy);
  wake_.notify_one();
}

void SettingsCopy::send(const std::stop_token& stop) {
  double allowance = kBurstBytes;
  Instant counted = std::chrono::steady_clock::now();
  std::string last;  // It goes round the names, so that a busy one starves no other.
  std::unique_lock lock(mutex_);
  while (wake_.wait(lock, stop, [this] { return !unsent_.empty(); })) {
    Copies taken;
    Registry::Copies call;
    std::size_t bytes = 0;
    while (!unsent_.empty() && call.size() < kMostPerCall && bytes < kFullCallBytes) {
      const auto after = unsent_.upper_bound(last);
      auto next = unsent_.extract(after == unsent_.end() ? unsent_.begin() : after);
      last = next.key();
      bytes += last.size() + (call[last] = to_archive(next.mapped())).size();
      taken.insert(std::move(next));
    }
    bool more = !unsent_.empty();
    lock.unlock();
    try {
      registry_.put_copies(server_, call);
      taken.clear();
      allowance -= static_cast<double>(bytes);
    } catch (const std::runtime_error&) {
      if (stop.stop_requested()) return;
      more = false;
    }
    const Instant now = std::chrono::steady_clock::now();
    allowance = std::min(kBurstBytes, allowance + kBytesPerSecond * to_seconds(now - counted));
    counted = now;
    lock.lock();
    unsent_.merge(taken);
    const Duration pause =
        std::max<Duration>(more ? 0s : kSendEvery, from_seconds(-allowance / kBytesPerSecond));
    wake_.wait_for(lock, stop, pause, [] { return false; });
  }
}

}  // namespace trainline::devices
