#include "device_server/stores/settings_copy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>
#include <optional>
#include <set>
#include <utility>

#include "base/archive.h"
#include "device_bus/bus.h"
#include "device_protocol/directory.h"
#include "device_server/settings/freshness.h"
#include "device_server/settings/kept_values.h"

namespace trainline::devices {
namespace {

// Stored under a name that no device can have.
constexpr const char* kOwner = "*";
constexpr const char* kRound = "copy round";
constexpr const char* kChange = "last change";
constexpr const char* kLoss = "values lost";
constexpr std::string_view kUnheard = "unheard life ";  // Has the round that the disk then had.
// Copies that hold only a number, in place of their round.
constexpr const char* kLateChange = "* late change";
constexpr const char* kWholeLife = "* whole life";
constexpr std::int64_t kRoundsPerLife = std::int64_t{1} << 36;

constexpr std::size_t kMostPerCall = 100;
constexpr std::size_t kFullCallBytes = 100'000;  // One value of 64 KiB may come on top.
constexpr Duration kPatienceForTheDisk = 2s;
constexpr Duration kTryAgainAfter = 100ms;
constexpr Duration kPatience = 2500ms;  // Enough for the control nodes to choose a new leader.
// A dead control node holds up a start for so long. A backup can be behind without showing it.
constexpr Duration kPatienceForDepots = 500ms;
constexpr Duration kPatienceForDepotsIfBehind = 5s;

// etcd clears its own log away every 30 s, in files of 64 MB. So that it never needs more than two,
// the hall's servers share these rates, and two such bursts.
constexpr double kBurstBytes = 5e6;
constexpr double kAwaitedBytesPerSecond = 1e6;
constexpr double kOtherBytesPerSecond = 100e3;

double share_of_each_server(const Config& config) {
  std::set<std::string> servers;
  Directory(config).for_each([&](const Directory::Entry& it) { servers.insert(it.server); });
  return 1.0 / static_cast<double>(std::max<std::size_t>(servers.size(), 1));
}

std::int64_t number_in(const Value& value) {
  const auto* number = std::get_if<std::int64_t>(&value);
  return number != nullptr ? *number : 0;
}

std::string unheard_name(std::int64_t life) { return std::string(kUnheard) + std::to_string(life); }

class Allowance {
 public:
  Allowance(double bytes_per_second, double share)
      : bytes_per_second_(bytes_per_second * share), burst_(kBurstBytes * share) {}

  bool is_left(Instant now) {
    const double earned = bytes_per_second_ * to_seconds(now - std::exchange(counted_, now));
    bytes_ = std::min(burst_, bytes_ + earned);
    return bytes_ > 0;
  }
  void spend(std::size_t bytes) { bytes_ -= static_cast<double>(bytes); }

 private:
  double bytes_per_second_;
  double burst_;
  double bytes_ = burst_;
  Instant counted_{};
};

template <class Map>
auto next_after(Map& map, const std::string& key) {
  const auto after = map.upper_bound(key);
  return after == map.end() ? map.begin() : after;
}

void let_go(const auto& waiters) {
  for (const auto& [device, dones] : waiters) {
    for (const auto& done : dones) done(true);
  }
}

}  // namespace

struct SettingsCopy::Call {
  Copies copies;
  Registry::Copies encoded;
  std::size_t bytes = 0;
  std::size_t name_bytes = 0;  // A request repeats each name in a condition.
  Waiters waiters;             // For nothing but this call.

  [[nodiscard]] bool is_full() const {
    return copies.size() >= kMostPerCall || bytes + name_bytes >= kFullCallBytes;
  }
  void add(Copies::node_type copy) {
    bytes += copy.key().size() + (encoded[copy.key()] = to_archive(copy.mapped())).size();
    name_bytes += copy.key().size();
    copies.insert(std::move(copy));
  }
};

SettingsCopy::SettingsCopy(const Config& config, std::string server, SettingsStore& settings,
                           DepotLink& depots)
    : server_(std::move(server)),
      settings_(settings),
      depots_(depots),
      life_id_(static_cast<std::int64_t>(random_id())),
      share_(share_of_each_server(config)),
      registry_(config),
      thread_([this](const std::stop_token& stop) { send(stop); }) {}

SettingsCopy::Copies SettingsCopy::read_all(Registry& registry, const std::string& server) {
  Copies copies;
  try {
    for (std::string last;;) {
      const Registry::Copies page = registry.copies_after(server, last, page_size_);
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

std::map<std::string, SettingsStore::Values> SettingsCopy::read_values(Registry& registry,
                                                                       const std::string& server) {
  std::map<std::string, SettingsStore::Values> devices;
  for (auto& [name, copy] : read_all(registry, server)) {
    devices[copy.device].emplace(copy.property, std::move(copy.value));
  }
  return devices;
}

SettingsCopy::Copies SettingsCopy::with_deposits(Copies copies,
                                                 const std::vector<DepotEntry>& entries) {
  for (const DepotEntry& entry : entries) {
    auto copy = from_archive<Copy>(entry.bytes);
    if (copy && copy->round > copies[entry.name].round) copies[entry.name] = std::move(*copy);
  }
  return copies;
}

// It is stored and copied, so that later lives go on asking.
void SettingsCopy::note_unheard(SettingsStore::Values& own, std::int64_t life,
                                std::int64_t disk_round, const std::set<unsigned>& silent,
                                const Copies& newest) {
  if (!silent.empty()) {
    const std::string name = unheard_name(life);
    note(kOwner, name, own[name] = disk_round);
    store(kOwner, {{name, disk_round}});
  }
  for (const auto& [name, value] : own) {
    if (!name.starts_with(kUnheard) || type_of(value) != Type::integer) continue;
    const std::int64_t each = std::stoll(name.substr(kUnheard.size()));
    unheard_[each] = {.disk_round = number_in(value)};
    silent_[each] = each == life ? silent : depots_.all();
  }
  if (unheard_.empty()) return;
  for (const auto& [name, copy] : newest) known_rounds_[name] = copy.round;
}

std::unique_ptr<LateDepots> SettingsCopy::ask_late_depots(const OnMissed& on_missed) {
  if (unheard_.empty()) return nullptr;
  return std::make_unique<LateDepots>(depots_, silent_,
                                      std::bind_front(&SettingsCopy::on_late, this, on_missed));
}

void SettingsCopy::on_late(const OnMissed& on_missed, std::int64_t life,
                           std::vector<DepotEntry> entries, bool is_last) {
  Unheard& unheard = unheard_.at(life);
  Overtakers::extract(entries);
  std::map<std::string, SettingsStore::Values> missed;
  for (auto& [name, copy] : with_deposits({}, entries)) {
    std::int64_t& known = known_rounds_[name];
    if (copy.round <= std::max(known, unheard.disk_round)) continue;
    known = copy.round;
    missed[copy.device][copy.property] = std::move(copy.value);
  }
  for (auto& [device, values] : missed) on_missed(device, std::move(values));
  // The devices store those later, so only a life that finds nothing new ends the search.
  unheard.has_news = unheard.has_news || !missed.empty();
  if (!is_last || unheard.has_news) return;
  note(kOwner, unheard_name(life), {});
  store(kOwner, {{unheard_name(life), {}}});
}

void SettingsCopy::reconcile(std::map<std::string, SettingsStore::Values>& stored, bool disk_wins,
                             Syncer& syncer) {
  if (disk_wins) registry_.remove_copies(server_);
  Copies copies = read_all(registry_, server_);
  const std::int64_t last_life = number_in(copies[Registry::kLife].value);
  const auto take_number = [&](const char* name) {
    const auto copy = copies.extract(name);
    return copy ? copy.mapped().round : 0;
  };
  const Watermark disk{number_in(stored[kOwner][kRound]), number_in(stored[kOwner][kChange])};
  Watermark copied{take_number(Registry::kLife), take_number(kLateChange)};
  const bool is_whole = take_number(kWholeLife) == copied.round;
  DepotLink::Collection deposits;
  if (!is_whole && last_life != 0 && last_life != life_id_) {
    deposits = depots_.collect(
        last_life, disk.round < copied.round ? kPatienceForDepotsIfBehind : kPatienceForDepots);
  }
  std::vector<DepotEntry> overtakers = Overtakers::extract(deposits.entries);
  const Copies newest = with_deposits(copies, deposits.entries);
  for (const auto& [name, copy] : newest) copied.round = std::max(copied.round, copy.round);
  const bool has_no_copy = copied.round == 0 && stored[kOwner][kLoss] == Value{true};
  if (!maybe_outdated_) maybe_outdated_ = has_no_copy || may_be_outdated(disk, copied, is_whole);
  std::int64_t round = std::max(disk.round, copied.round);
  round += kRoundsPerLife - round % kRoundsPerLife;
  std::map<std::string, SettingsStore::Values> missed;
  for (const auto& [name, copy] : newest) {
    if (copy.round <= disk.round) continue;
    stored[copy.device][copy.property] = missed[copy.device][copy.property] = copy.value;
  }
  for (const auto& [device, values] : Overtakers::missed_by(stored, std::move(overtakers))) {
    maybe_outdated_ = true;
    for (const auto& [name, value] : values) stored[device][name] = missed[device][name] = value;
  }
  for (auto& [device, values] : stored) {
    if (!*maybe_outdated_ || device == kOwner) continue;
    values[KeptValues::kMaybeOutdated] = missed[device][KeptValues::kMaybeOutdated] = true;
  }
  for (const auto& [device, values] : missed) store(device, values);
  std::unique_lock lock(mutex_);
  round_ = round;  // Or a sync of what an earlier call has noted would store a lower one.
  lock.unlock();
  store(kOwner, {{kRound, round}, {kChange, round}, {kLoss, false}});
  // Or a power cut would leave the disk behind the copy, as an old one is.
  const auto synced = std::make_shared<std::promise<void>>();
  syncer.await([synced](const std::string& /*failure*/) { synced->set_value(); });
  synced->get_future().wait_for(kPatienceForTheDisk);
  registry_.put_copies(server_, {{Registry::kLife, to_archive(Copy{round, {}, {}, life_id_})}});
  if (!missed.empty()) {
    spdlog::warn(
        "its folder is empty or old, so {} device(s) get their settings and locks from the control "
        "nodes",
        missed.size());
  }
  overtakers_.begin(round);
  lock.lock();
  life_ = round;
  found_ = std::move(copies);
  lock.unlock();
  if (last_life == life_id_) return;  // An earlier call has got this far.
  if (!*maybe_outdated_) deposits.silent.clear();
  note_unheard(stored[kOwner], last_life, disk.round, deposits.silent, newest);
}

void SettingsCopy::note_loss(std::map<std::string, SettingsStore::Values>& stored) {
  store(kOwner, {{kLoss, stored[kOwner][kLoss] = true}});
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

void SettingsCopy::await(const std::string& device, Done done) {
  std::unique_lock lock(mutex_);
  auto& dones = waiters_[device];
  wake_.notify_one();
  if (!out_of_reach_) return dones.push_back(std::move(done));
  lock.unlock();
  deposit(device, std::move(done));
}

void SettingsCopy::deposit(const std::string& device, Done done) {
  std::vector<DepotEntry> entries;
  const auto add_from = [&, prefix = device + '/'](const Copies& copies) {
    for (auto next = copies.lower_bound(prefix);
         next != copies.end() && next->first.starts_with(prefix); ++next) {
      const auto& [name, copy] = *next;
      if (copy.device == device) entries.push_back({name, copy.round, to_archive(copy)});
    }
  };
  std::unique_lock lock(mutex_);
  add_from(unsent_);
  if (sending_ != nullptr) add_from(*sending_);
  lock.unlock();
  depots_.deposit(life_id_, std::move(entries), std::move(done));
}

void SettingsCopy::store_change_number(std::int64_t number) {
  store(kOwner, {{kChange, life_ + number}});
}

void SettingsCopy::send_change_number(std::int64_t number) {
  const std::lock_guard lock(mutex_);
  unsent_[kLateChange] = Copy{life_ + number};
  wake_.notify_one();
}

void SettingsCopy::stop(bool drivers_have_ended) {
  constexpr int kTries = 2;  // Each asks another control node.
  thread_ = {};
  const std::lock_guard lock(mutex_);
  if (!drivers_have_ended || life_ == 0) return;
  if (!noted_.empty() || !unsynced_.empty() || !unsent_.empty()) return;
  Call call;
  call.encoded[kWholeLife] = to_archive(Copy{life_});
  for (int tried = 0; tried < kTries; ++tried) {
    if (put(call)) return;
  }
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
  spdlog::warn("no majority of the control nodes takes its settings, so it gives them to each");
  for (auto& [device, dones] : waiters_) given_up[device] = std::exchange(dones, {});
  return given_up;
}

void SettingsCopy::send(const std::stop_token& stop) {
  Allowance for_awaited(kAwaitedBytesPerSecond, share_);
  Allowance for_others(kOtherBytesPerSecond, share_);
  std::unique_lock lock(mutex_);
  while (wake_.wait(lock, stop, [this] { return !unsent_.empty() || !waiters_.empty(); })) {
    const Instant now = std::chrono::steady_clock::now();
    const bool last = stop.stop_requested();
    const bool serves = for_awaited.is_left(now) || last;
    Call call;
    if (unsent_.contains(kLateChange)) call.add(unsent_.extract(kLateChange));
    const Waiters served = serves ? take_awaited(call) : Waiters{};
    const std::size_t awaited_bytes = call.bytes;
    if (for_others.is_left(now) || last) take_others(call);
    sending_ = &call.copies;
    lock.unlock();
    let_go(served);
    const bool sent = !call.copies.empty() && put(call);
    if (sent) let_go(call.waiters);
    lock.lock();
    sending_ = nullptr;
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
      for (const auto& [device, dones] : given_up) {
        for (const Done& done : dones) deposit(device, done);
      }
      lock.lock();
      wake_.wait_for(lock, stop, kTryAgainAfter, [] { return false; });
    }
  }
}

}  // namespace trainline::devices
