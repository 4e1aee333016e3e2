#include "device_recorder/recorder.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <ranges>

namespace trainline::devices {
namespace {

// A server that vouches for nothing newer is out of reach.
constexpr Duration kPatience = 700ms;
// The longest outage of the catalog after which the values are still there to record.
constexpr Duration kMemory = 2min;
// Of arrays, long texts and quick changes. This also limits how far behind the beam their recording
// can fall.
constexpr std::size_t kMostLargeBytes = 256'000'000;
// After its start, it waits this long for servers to answer, and for what they remember.
constexpr Duration kServersAnswerWithin = 10s;
constexpr Duration kCatchesUpWithin = 20s;
constexpr Duration kSilentAfter = 1500ms;
// Of the changes in one entry of the catalog's log. One train's values are never split, and
// check_classes() keeps those within an entry too.
constexpr std::size_t kMostChangedBytes = 3 << 20;
// Only devices in programs of their own, whose classes that check cannot see, can pass this.
constexpr std::size_t kMostFirstBytes = 10 << 20;

// Empty for all.
std::vector<std::string> recorded_properties(const DeviceGroup& table) {
  const nlohmann::json record = nlohmann::json::parse(table.options_json).at("record");
  if (!record.is_array()) return {};
  std::vector<std::string> properties = record;
  properties.emplace_back("state");
  return properties;
}

// The devices that do not fit count as silent, so that the run's summary names them.
void limit_first_values(Readings& readings, std::uint64_t step) {
  std::size_t bytes = 0;
  for (Series& series : readings.series) {
    const std::size_t size = payload_bytes(series.steps.front().reading.value);
    if (bytes + size <= kMostFirstBytes) {
      bytes += size;
      continue;
    }
    series.steps = {{readings.first, {}}};
    std::erase_if(readings.silences, [&](const auto& it) { return it.device == series.device; });
    readings.silences.push_back({series.device, (readings.last - readings.first) / step + 1});
  }
}

}  // namespace

Recorder::Recorder(const Config& config) : born_(std::chrono::steady_clock::now()) {
  reload(config);
}

Duration Recorder::age() const { return std::chrono::steady_clock::now() - born_; }

void Recorder::reload(const Config& config) {
  if (std::ranges::none_of(config.devices, is_recorded)) return tables_.clear();
  client_ = client_ ? std::make_unique<Client>(config, *client_) : std::make_unique<Client>(config);
  triggers_ =
      config.detector.gives_train_ids() ? std::nullopt : std::optional(config.detector.beat);

  std::vector<bool> recorded;
  std::ranges::transform(config.devices, std::back_inserter(recorded), is_recorded);
  std::map<std::string, Directory::Entry> unwatched;
  client_->directory().for_each([&](const Directory::Entry& entry) {
    if (recorded[entry.group]) unwatched.emplace(entry.name, entry);
  });
  const auto properties_of = [&](const std::string& device) {
    return recorded_properties(config.devices[unwatched.at(device).group]);
  };
  std::erase_if(tables_, [&](const Table& table) {
    for (std::size_t at = 0; at < table.devices.size(); ++at) {
      const auto found = unwatched.find(table.devices[at]);
      if (found == unwatched.end() || found->second.server != table.servers[at] ||
          properties_of(found->first) != properties_of(table.devices.front())) {
        return true;
      }
    }
    return false;
  });
  for (Table& table : tables_) {
    if (auto properties = properties_of(table.devices.front()); properties != table.properties) {
      table.subscriptions.push_back(client_->watch(table.devices, {properties, true}));
      table.properties = std::move(properties);
    }
    for (const std::string& device : table.devices) unwatched.erase(device);
  }

  std::map<std::size_t, std::vector<Directory::Entry>> by_group;
  for (const auto& [name, entry] : unwatched) by_group[entry.group].push_back(entry);
  for (const auto& [group, entries] : by_group) {
    add_table(entries, recorded_properties(config.devices[group]));
  }
}

void Recorder::add_table(const std::vector<Directory::Entry>& entries,
                         std::vector<std::string> properties) {
  std::vector<std::string> devices;
  std::vector<std::string> servers;
  Timeline timeline(triggers_);
  for (const Directory::Entry& entry : entries) {
    devices.push_back(entry.name);
    servers.push_back(entry.server);
    timeline.add_device(entry.name, entry.server, properties);
  }
  Subscription subscription = client_->watch(devices, {properties, true});
  tables_.push_back(
      {std::move(devices), std::move(servers), std::move(properties), {}, std::move(timeline)});
  tables_.back().subscriptions.push_back(std::move(subscription));
}

void Recorder::take_events(Table& table) {
  const std::vector<Event>& events = table.subscriptions.back().next(0s);
  if (table.subscriptions.size() > 1) {
    for (const Event& event : table.subscriptions.front().next(0s)) table.timeline.on_event(event);
    if (events.empty()) return;
    table.subscriptions.erase(table.subscriptions.begin(), std::prev(table.subscriptions.end()));
    // This ends the properties that the new subscription does not give.
    for (const std::string& device : table.devices)
      table.timeline.on_event({Event::Kind::stale, device});
  }
  const bool is_new = age() < kServersAnswerWithin;
  for (const Event& event : events) {
    table.timeline.on_event(event);
    if (is_new && event.kind == Event::Kind::current) recaller_.ask_before(event, now_ - kMemory);
  }
}

WallTime Recorder::advance(WallTime now) {
  now_ = now;
  WallTime horizon = now;
  for (Table& table : tables_) {
    table.timeline.on_clock(now);
    take_events(table);
    table.timeline.forget_before(now - kMemory);
    horizon = std::min(horizon, table.timeline.horizon());
  }
  limit_memory();
  return std::max(horizon, now - kPatience);
}

void Recorder::limit_memory() {
  const auto large_bytes = [this] {
    std::size_t bytes = 0;
    for (const Table& table : tables_) bytes += table.timeline.large_bytes();
    return bytes;
  };
  for (Duration kept = kMemory; kept > 0s && large_bytes() > kMostLargeBytes;) {
    kept = kept * 7 / 8;
    for (Table& table : tables_) table.timeline.shed_large_before(now_ - kept);
  }
}

WallTime Recorder::catch_up() {
  if (!client_) return WallTime::min();
  for (Recaller::Past& past : recaller_.advance(*client_)) {
    const auto table = std::ranges::find_if(
        tables_, [&](const Table& it) { return std::ranges::count(it.devices, past.device) != 0; });
    if (table == tables_.end()) continue;
    table->timeline.add_past(past.device, past.property, past.unit, std::move(past.readings));
    table->timeline.forget_before(now_ - kMemory);
  }
  const bool has_heard_all = std::ranges::all_of(
      tables_, [](const Table& table) { return table.timeline.horizon() != WallTime{}; });
  const bool waits = (!has_heard_all && age() < kServersAnswerWithin) ||
                     (!recaller_.is_idle() && age() < kCatchesUpWithin);
  return waits ? now_ - age() : WallTime::min();
}

Readings Recorder::sample(const Beat& beat, TrainId first, TrainId last) const {
  const auto changed_bytes = [&] {
    std::size_t bytes = 0;
    for (const Table& table : tables_) bytes += table.timeline.changed_bytes(beat, first, last);
    return bytes;
  };
  while (changed_bytes() > kMostChangedBytes) {
    last = first + (last - first) / beat.step / 2 * beat.step;
  }
  Readings readings{first, last};
  for (const Table& table : tables_) table.timeline.sample(beat, readings);
  limit_first_values(readings, beat.step);
  return readings;
}

std::size_t Recorder::bytes_per_train() const {
  std::size_t bytes = 0;
  for (const Table& table : tables_) bytes += table.timeline.bytes_per_train();
  return bytes;
}

std::vector<std::string> Recorder::silent() const {
  std::vector<std::string> silent;
  for (const Table& table : tables_) {
    std::ranges::move(table.timeline.silent_at(now_ - kSilentAfter), std::back_inserter(silent));
  }
  return silent;
}

}  // namespace trainline::devices
