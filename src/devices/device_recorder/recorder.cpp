#include "device_recorder/recorder.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <ranges>

namespace trainline::devices {
namespace {

// Within the second for which a range may be held back.
constexpr Duration kPatience = 700ms;
// The longest outage of the catalog after which the values are still there to record.
constexpr Duration kMemory = 2min;
constexpr Duration kSilentAfter = 1500ms;
// Of the changes in one entry of the catalog's log. One train's values are never split, and
// check_classes() keeps those within an entry too.
constexpr std::size_t kMostChangedBytes = 3 << 20;
// Only devices in programs of their own, whose classes that check cannot see, can pass this.
constexpr std::size_t kMostFirstBytes = 10 << 20;

std::size_t changed_bytes(const Readings& readings) {
  std::size_t bytes = 0;
  for (const Series& series : readings.series) {
    for (const Series::Step& step : series.steps | std::views::drop(1)) {
      bytes += 32 + payload_bytes(step.reading.value);
    }
  }
  return bytes;
}

// The devices that do not fit count as silent, so that the run's summary names them.
void limit_first_values(Readings& readings) {
  std::size_t bytes = 0;
  for (Series& series : readings.series) {
    const std::size_t size = payload_bytes(series.steps.front().reading.value);
    if (bytes + size <= kMostFirstBytes) {
      bytes += size;
      continue;
    }
    series.steps = {{readings.first, {}}};
    std::erase_if(readings.silences, [&](const auto& it) { return it.device == series.device; });
    readings.silences.push_back({series.device, readings.last + 1 - readings.first});
  }
}

}  // namespace

std::unique_ptr<Recorder> Recorder::open(const Config& config) {
  if (std::ranges::none_of(config.devices, is_recorded)) return nullptr;
  return std::make_unique<Recorder>(config);
}

Recorder::Recorder(const Config& config) : client_(config) {
  const std::vector<DeviceGroup>& groups = config.devices;
  std::vector<bool> recorded;
  std::ranges::transform(groups, std::back_inserter(recorded), is_recorded);
  std::map<std::size_t, std::vector<std::string>> by_group;
  client_.directory().for_each([&](const Directory::Entry& entry) {
    if (recorded[entry.group]) by_group[entry.group].push_back(entry.name);
  });
  for (auto& [group, devices] : by_group) {
    const nlohmann::json record = nlohmann::json::parse(groups[group].options_json).at("record");
    std::vector<std::string> properties;
    if (record.is_array()) {
      properties = record;
      properties.emplace_back("state");
    }
    Subscription subscription = client_.watch(devices, {properties, true});
    Timeline timeline(config.detector.beat);
    for (const auto& device : devices) timeline.add_device(device, client_.locate(device).server);
    tables_.push_back(
        {std::move(devices), std::move(properties), std::move(subscription), std::move(timeline)});
  }
}

// Asks its devices in turn, until one answers.
void Recorder::describe(Table& table) {
  if (!table.schema.valid()) {
    const auto answer = std::make_shared<std::promise<Body>>();
    table.schema = answer->get_future();
    client_.submit(Describe{table.devices[table.asked++ % table.devices.size()]}, 1s,
                   [answer](const Outcome&, Body body) { answer->set_value(std::move(body)); });
  }
  if (table.schema.wait_for(0s) != std::future_status::ready) return;
  const Body body = table.schema.get();
  const auto* schema = std::get_if<Schema>(&body);
  if (schema == nullptr) return;
  table.described = true;
  for (const Property& property : schema->properties) {
    if (!table.properties.empty() && std::ranges::count(table.properties, property.name) == 0)
      continue;
    for (const auto& device : table.devices)
      table.timeline.set_unit(device, property.name, property.unit);
  }
}

WallTime Recorder::advance(WallTime now) {
  now_ = now;
  WallTime horizon = now;
  for (Table& table : tables_) {
    if (!table.described) describe(table);
    for (const Event& event : table.subscription.next(0s)) table.timeline.on_event(event);
    table.timeline.forget_before(now - kMemory);
    horizon = std::min(horizon, table.timeline.horizon());
  }
  return std::max(horizon, now - kPatience);
}

Readings Recorder::sample_all(const Beat& beat, TrainId first, TrainId last) const {
  Readings readings{first, last};
  for (const Table& table : tables_) table.timeline.sample(beat, readings);
  return readings;
}

Readings Recorder::sample(const Beat& beat, TrainId first, TrainId last) const {
  Readings readings = sample_all(beat, first, last);
  while (changed_bytes(readings) > kMostChangedBytes) {
    readings = sample_all(beat, first, first + (readings.last - first) / 2);
  }
  limit_first_values(readings);
  return readings;
}

std::vector<std::string> Recorder::silent() const {
  std::vector<std::string> silent;
  for (const Table& table : tables_) {
    std::ranges::move(table.timeline.silent_at(now_ - kSilentAfter), std::back_inserter(silent));
  }
  return silent;
}

}  // namespace trainline::devices
