#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <deque>
#include <limits>
#include <set>

#include "client/client.h"
#include "client/runs/run_facts.h"
#include "client/runs/run_json.h"
#include "console/api.h"
#include "console/run_rows.h"
#include "console/trend.h"
#include "device_protocol/values.h"

namespace trainline::console {
namespace {

constexpr std::size_t kMostRuns = 1000;
constexpr std::size_t kMostCommands = 20;
constexpr std::uint64_t kLongestTrendS = 366 * 86400;
constexpr Duration kPatience = 2s;
constexpr Duration kHistoryPatience = 10s;

std::uint64_t whole_number(const Call& call, const char* name, std::uint64_t most) {
  const std::string text = call.arguments.at(name);
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc{} || end != text.data() + text.size() || number > most) {
    throw std::invalid_argument(fmt::format("{} must be a whole number up to {}", name, most));
  }
  return number;
}

RunId run_of(const Call& call) { return static_cast<RunId>(whole_number(call, "run", UINT32_MAX)); }

Json summary(const Call& call) {
  const RunSummary summary = Client(call.config).summary(run_of(call));
  Json fields(call.describer.json(summary));
  fields["text"] = call.describer.text(summary);
  return fields;
}

// It reads no frames, so that looking at a run takes no disk time from the recording.
Json safety(const Call& call) {
  const WallTime began = std::chrono::system_clock::now();
  const VerifyReport report = Client(call.config).verify(run_of(call), /*read_all=*/false);
  return {{"trains", report.trains},
          {"freed_trains", report.freed_trains},
          {"checked_at", unix_seconds(began)},
          {"unreadable_trains", report.unreadable_trains},
          {"unprotected_trains", report.unprotected_trains},
          {"redundancy", report.redundancy},
          {"survives", report.survives.any == 0 ? "" : report.survives.text()},
          {"silent", storage_names(report.silent)},
          {"problems", report.problems}};
}

Json runs(const Call& call) {
  const std::string words = call.arguments.value("words", "");
  const auto minutes = [&](const char* name) {
    return 1min *
           static_cast<int>(call.arguments.contains(name) ? whole_number(call, name, 1440) : 0);
  };
  const Duration zone = minutes("east") - minutes("west");
  const std::vector<RunSummary> all = Client(call.config).runs_with_tracks();
  Json listed = Json::array();
  for (auto it = all.rbegin(); it != all.rend() && listed.size() < kMostRuns; ++it) {
    Json row = run_row(it->run, it->tracks);
    if (has_each_word(row, words, zone)) listed.push_back(std::move(row));
  }
  return listed;
}

Json ledger(const Call& call) {
  constexpr std::uint64_t kEnd = std::numeric_limits<std::int64_t>::max();
  const TrainId end{call.arguments.contains("before") ? whole_number(call, "before", kEnd) : kEnd};
  return ledger_rows(Client(call.config), run_of(call), end, call.arguments.contains("losses"));
}

Json search(const Call& call) { return call.devices.search(call.arguments.value("words", "")); }

Json schema(const Call& call) {
  const std::string device = call.arguments.at("device");
  return devices::as_json(call.devices.client_for(device)->describe(device, kPatience));
}

Json values(const Call& call) {
  const auto client = call.devices.client_for(call.arguments.at("device"));
  const std::string device = client->locate(call.arguments.at("device")).name;
  auto readings = client->read({device}, {}, /*only_reached=*/false, /*with_doubt_marks=*/true);
  // The page sets a failed driver's last readings apart, and they may tell why it failed.
  const auto state = readings[device].find("state");
  if (state != readings[device].end() &&
      state->second.value == devices::Value(std::string("ERROR"))) {
    readings = client->read({device});
  }
  if (readings[device].empty()) {
    throw devices::Error(devices::Status::refused, kOutOfReach);
  }
  Json found = Json::object();
  for (const auto& [name, reading] : readings[device]) {
    found[name] = {{"value", devices::as_json(reading.value)}, {"time", to_seconds(reading.time)}};
    // A browser would round it.
    if (const auto* whole = std::get_if<std::int64_t>(&reading.value)) {
      found[name]["digits"] = std::to_string(*whole);
    }
  }
  return found;
}

// Empty if the value is within the property's limits.
std::string breach(const devices::Property& property, double value) {
  const std::string unit = property.unit.empty() ? "" : ' ' + property.unit;
  for (const auto& [range, level] :
       {std::pair(property.alarm, "alarm"), {property.warning, "warning"}}) {
    if (range == devices::Range{}) continue;
    if (std::isnan(value)) return property.name + " is not a number";
    if (!range.excludes(value)) continue;
    const bool low = value < range.low;
    return fmt::format("{} is {:.7g}{}, {} its {} limit of {:.7g}{}", property.name, value, unit,
                       low ? "below" : "above", level, low ? range.low : range.high, unit);
  }
  return {};
}

// For each device, a clause for each of its values that is outside its limits.
Json alarm_causes(const Call& call) {
  Json causes = Json::object();
  const std::vector<std::string> names = call.devices.out_of_limits();
  if (names.empty()) return causes;
  const auto client = call.devices.client();
  std::map<std::size_t, devices::Schema> schemas;  // By group.
  for (const auto& [device, readings] : client->read(names)) {
    if (readings.empty()) continue;
    const std::size_t group = client->locate(device).group;
    if (!schemas.contains(group)) schemas[group] = client->describe(device, kPatience);
    for (const devices::Property& property : schemas[group].properties) {
      const auto reading = readings.find(property.name);
      if (reading == readings.end()) continue;
      const auto value = devices::as_number(reading->second.value);
      if (const auto text = value ? breach(property, *value) : ""; !text.empty())
        causes[device].push_back(text);
    }
  }
  return causes;
}

Json progress(const Call& call) {
  const std::uint64_t id = whole_number(call, "id", UINT64_MAX);
  return outcome_json(id, call.device_commands.progress(id).value_or(
                              devices::Outcome{.cause = "the console has lost track of it",
                                               .completion = devices::Completion::unknown}));
}

// A server that starts publishes all of a device's values at one moment, with the state INIT.
// Nothing says when it had ended, so the gap is taken to begin at the property's last change.
// The time in which its driver did not work is a gap too.
Json trend(const Call& call) {
  const Duration span =
      1s * std::max<std::int64_t>(1, whole_number(call, "seconds", kLongestTrendS));
  const WallTime to = std::chrono::system_clock::now();
  const auto each_reading = [&](const std::string& property, const auto& take) {
    call.devices.client()->history(
        {call.arguments.at("device"), property, to - span, to}, kHistoryPatience,
        [&](const devices::History& part) { std::ranges::for_each(part.readings, take); });
  };
  std::set<WallTime> starts;
  std::deque<devices::Reading> states;
  each_reading("state", [&](const devices::Reading& reading) {
    if (reading.value == devices::Value(std::string("INIT"))) starts.insert(reading.time);
    states.push_back(reading);
  });
  Trend trend(to - span, span);
  bool works = true;
  std::optional<WallTime> before;
  double value = NAN;
  const auto follow_states = [&](WallTime until) {
    for (; !states.empty() && states.front().time <= until; states.pop_front()) {
      const bool worked = std::exchange(works, devices::is_working(states.front().value));
      if (works == worked || std::isnan(value)) continue;  // An unknown value has its gap.
      trend.add(states.front().time, works ? value : NAN);
    }
  };
  each_reading(call.arguments.at("property"), [&](const devices::Reading& reading) {
    follow_states(reading.time - 1ns);
    if (starts.contains(reading.time) && std::exchange(works, false) && before) {
      trend.add(*before, NAN);
    }
    follow_states(reading.time);
    before = reading.time;
    const auto* flag = std::get_if<bool>(&reading.value);
    value = flag != nullptr ? *flag : devices::as_number(reading.value).value_or(NAN);
    if (works) trend.add(reading.time, value);
  });
  follow_states(WallTime::max());
  return trend.json();
}

std::string detector_frame(const Call& call) {
  return call.frames.whole(TrainId{whole_number(call, "train", UINT64_MAX)});
}

// The one with this `number` if it is still there, and otherwise the newest.
devices::Image wanted_image(const Call& call) {
  const std::string device = call.arguments.at("device");
  if (call.arguments.contains("number")) {
    auto kept = call.frames.kept_image(device, whole_number(call, "number", UINT64_MAX));
    if (kept) return std::move(*kept);
  }
  devices::Image image = call.devices.client_for(device)->image(device, kPatience);
  if (std::max(image.rows, image.cols) > kLiveSide) call.frames.keep_image(device, image);
  return image;
}

std::string camera_image(const Call& call) {
  const devices::Image image = wanted_image(call);
  if (image.pixels.empty()) throw devices::Error(devices::Status::failed, "its image is empty");
  const Panel upright{.area = {.rows = image.rows, .cols = image.cols},
                      .col_step = {-1, 0, 0},
                      .row_step = {0, -1, 0}};
  const Picture picture =
      assemble({.modules = 1, .rows = image.rows, .cols = image.cols}, {&upright, 1},
               std::vector<float>(image.pixels.begin(), image.pixels.end()),
               call.arguments.contains("whole") ? kHeldSide : kLiveSide);
  return message_of(picture.described({{"number", image.number}, {"time", to_seconds(image.time)}}),
                    picture.bytes());
}

Json command_log(const Call& call) {
  const WallTime to = std::chrono::system_clock::now();
  const auto records =
      call.devices.client()
          ->whole_history({call.arguments.at("device"), "", to - 24h, to + 1min}, kPatience)
          .commands;
  Json listed = Json::array();
  for (std::size_t i = 1; i <= std::min(records.size(), kMostCommands); ++i) {
    const devices::CommandRecord& record = records[records.size() - i];
    listed.push_back({{"time", to_seconds(record.time)},
                      {"who", record.who},
                      {"command", record.what},
                      {"outcome", devices::status_name(record.status)},
                      {"cause", record.cause}});
  }
  return listed;
}

}  // namespace

const Endpoints& reads() {
  static const Endpoints kReads{{"/api/runs", runs},
                                {"/api/run", summary},
                                {"/api/ledger", ledger},
                                {"/api/devices/alarms", alarm_causes},
                                {"/api/devices", search},
                                {"/api/device/schema", schema},
                                {"/api/device/values", values},
                                {"/api/device/progress", progress},
                                {"/api/device/log", command_log}};
  return kReads;
}

const Endpoints& slow_reads() {
  static const Endpoints kReads{{"/api/run/safety", safety}, {"/api/device/trend", trend}};
  return kReads;
}

const std::map<std::string, std::string (*)(const Call&)>& pictures() {
  static const std::map<std::string, std::string (*)(const Call&)> kPictures{
      {"/api/frame", detector_frame}, {"/api/device/image", camera_image}};
  return kPictures;
}

}  // namespace trainline::console
