#include "device_server/settings_copy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/archive.h"

namespace trainline::devices {
namespace {

// Stored under a name that no device can have.
constexpr const char* kOwner = "*";
constexpr const char* kRound = "copy round";
constexpr std::int64_t kRoundsPerLife = std::int64_t{1} << 36;

constexpr std::size_t kMostPerCall = 100;
constexpr std::size_t kFullCallBytes = 100'000;  // One value of 64 KiB may come on top.
constexpr Duration kTryAgainAfter = 100ms;
constexpr Duration kPatience = 2500ms;  // Enough for the control nodes to choose a new leader.

// etcd keeps every value until the catalog's next snapshot, so devices that never stop changing
// must not fill it.
constexpr double kBurstBytes = 16e6;
constexpr double kAwaitedBytesPerSecond = 100e3;
constexpr double kOtherBytesPerSecond = 10e3;

class Allowance {
 public:
  explicit Allowance(double bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  bool is_left(Instant now) {
    const double earned = bytes_per_second_ * to_seconds(now - std::exchange(counted_, now));
    bytes_ = std::min(kBurstBytes, bytes_ + earned);
    return bytes_ > 0;
  }
  void spend(std::size_t bytes) { bytes_ -= static_cast<double>(bytes); }

 private:
  double bytes_per_second_;
  double bytes_ = kBurstBytes;
  Instant counted_{};
};

template <class Map>
auto next_after(Map& map, const std::string& key) {
  const auto after = map.upper_bound(key);
  return after == map.end() ? map.begin() : after;
}

void let_go(const auto& waiters) {
  for (const auto& [device, dones] : waiters) {
    for (const auto& done : dones) done();
  }
}

}  // namespace

struct SettingsCopy::Call {
  Copies copies;
  Registry::Copies encoded;
  std::size_t bytes = 0;
  Waiters waiters;  // For nothing but this call.

  [[nodiscard]] bool is_full() const {
    return copies.size() >= kMostPerCall || bytes >= kFullCallBytes;
  }
  void add(Copies::node_type copy) {
    bytes += copy.key().size() + (encoded[copy.key()] = to_archive(copy.mapped())).size();
    copies.insert(std::move(copy));
  }
};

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
  if (disk_wins) registry_.remove_copies(server_);
  Copies copies = read_all();
  const auto* mark = std::get_if<std::int64_t>(&stored[kOwner][kRound]);
  const std::int64_t disks_round = mark != nullptr ? *mark : 0;
  std::int64_t round = disks_round;
  for (const auto& [name, copy] : copies) round = std::max(round, copy.round);
  round += kRoundsPerLife - round % kRoundsPerLife;
  registry_.put_copies(server_, {{Registry::kLife, to_archive(Copy{round})}});
  copies.erase(Registry::kLife);
  std::map<std::string, SettingsStore::Values> missed;
  for (const auto& [name, copy] : copies) {
    if (copy.round <= disks_round) continue;
    stored[copy.device][copy.property] = missed[copy.device][copy.property] = copy.value;
  }
  for (const auto& [device, values] : missed) store(device, values);
  store(kOwner, {{kRound, round}});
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

void SettingsCopy::await(const std::string& device, std::function<void()> done) {
  std::unique_lock lock(mutex_);
  auto& dones = waiters_[device];
  wake_.notify_one();
  if (!out_of_reach_) return dones.push_back(std::move(done));
  lock.unlock();
  done();
}

SettingsCopy::Waiters SettingsCopy::take_awaited(Call& call) {
  Waiters served;
  while (!waiters_.empty() && !call.is_full()) {
    const auto waiter = next_after(waiters_, last_device_);
    last_device_ = waiter->first;
    const std::string prefix = last_device_ + '/';
    const std::size_t before = call.copies.size();
    auto next = unsent_.lower_bound(prefix);
    while (next != unsent_.end() && next->first.starts_with(prefix)) {
      const auto copy = next++;
      if (copy->second.device != last_device_) continue;
      if (call.is_full()) return served;
      call.add(unsent_.extract(copy));
    }
    (call.copies.size() == before ? served : call.waiters).insert(waiters_.extract(waiter));
  }
  return served;
}

void SettingsCopy::take_others(Call& call) {
  while (!unsent_.empty() && !call.is_full()) {
    const auto copy = next_after(unsent_, last_name_);
    last_name_ = copy->first;
    call.add(unsent_.extract(copy));
  }
}

bool SettingsCopy::put(const Call& call) {
  const Instant began = std::chrono::steady_clock::now();
  try {
    registry_.put_copies(server_, call.encoded);
    failing_since_.reset();
  } catch (const std::runtime_error&) {
    failing_since_ = failing_since_.value_or(began);
  }
  return !failing_since_;
}

SettingsCopy::Waiters SettingsCopy::take_back(Call& call) {
  unsent_.merge(call.copies);
  for (auto& [device, dones] : call.waiters) {
    std::ranges::move(dones, std::back_inserter(waiters_[device]));
  }
  const Instant now = std::chrono::steady_clock::now();
  Waiters given_up;
  if (out_of_reach_ || now - failing_since_.value_or(now) < kPatience) return given_up;
  out_of_reach_ = true;
  spdlog::warn("the control nodes take no copy of its settings, so new ones are only on its disk");
  for (auto& [device, dones] : waiters_) given_up[device] = std::exchange(dones, {});
  return given_up;
}

void SettingsCopy::send(const std::stop_token& stop) {
  Allowance for_awaited(kAwaitedBytesPerSecond);
  Allowance for_others(kOtherBytesPerSecond);
  std::unique_lock lock(mutex_);
  while (wake_.wait(lock, stop, [this] { return !unsent_.empty() || !waiters_.empty(); })) {
    const Instant now = std::chrono::steady_clock::now();
    const bool last = stop.stop_requested();
    const bool serves = for_awaited.is_left(now) || last;
    Call call;
    const Waiters served = serves ? take_awaited(call) : Waiters{};
    const std::size_t awaited_bytes = call.bytes;
    if (for_others.is_left(now) || last) take_others(call);
    lock.unlock();
    let_go(served);
    const bool sent = !call.copies.empty() && put(call);
    if (sent) let_go(call.waiters);
    lock.lock();
    if (sent) {
      out_of_reach_ = false;
      for_awaited.spend(awaited_bytes);
      for_others.spend(call.bytes - awaited_bytes);
    } else if (call.copies.empty()) {
      wake_.wait_for(lock, stop, kTryAgainAfter, [&] { return serves && !waiters_.empty(); });
    } else {
      if (stop.stop_requested()) return;
      const Waiters given_up = take_back(call);
      lock.unlock();
      let_go(given_up);
      lock.lock();
      wake_.wait_for(lock, stop, kTryAgainAfter, [] { return false; });
    }
  }
}

}  // namespace trainline::devices
