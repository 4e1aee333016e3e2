#include "console/device_watch.h"

#include <boost/algorithm/string.hpp>
#include <boost/locale/encoding_utf.hpp>

#include <algorithm>

namespace trainline::console {
namespace {

using devices::Event;

constexpr std::size_t kMostListed = 100;
constexpr Duration kSearchPatience = 10s;
constexpr Duration kPoll = 100ms;
constexpr Duration kAlarmsEvery = 500ms;

std::string fold_case(const std::string& text) {
  using boost::locale::conv::utf_to_utf;
  static const std::locale kUnicode("C.UTF-8");
  return utf_to_utf<char>(boost::to_lower_copy(utf_to_utf<wchar_t>(text), kUnicode));
}

}  // namespace

int DeviceWatch::Row::state_severity() const {
  if (state == "ERROR") return 2;
  return state == "INTERLOCKED" || state == devices::kUnknownState ? 1 : 0;
}

int DeviceWatch::Row::alarm_severity() const {
  if (alarm == "alarm") return 2;
  return alarm == "warning" ? 1 : 0;
}

WallTime DeviceWatch::Row::since() const {
  if (alarm_severity() == state_severity()) return std::min(alarm_since, state_since);
  return alarm_severity() > state_severity() ? alarm_since : state_since;
}

std::string DeviceWatch::Row::condition() const {
  std::string words = stale ? "stale" : boost::to_lower_copy(state);
  if (severity() != 0) words += severity() == 1 ? " alarm warning" : " alarm";
  if (!locked_by.empty()) words += " locked";
  return words;
}

Json DeviceWatch::Row::json() const {
  return {{"device", name}, {"class", device_class},  {"state", state},
          {"alarm", alarm}, {"status", status},       {"since", to_seconds(since())},
          {"stale", stale}, {"severity", severity()}, {"locked_by", locked_by}};
}

DeviceWatch::DeviceWatch(const Config& config, Bulletin& bulletin)
    : config_(config),
      bulletin_(bulletin),
      standby_([this](const Standby::Wanted& wanted) { watch(wanted); }) {}

std::shared_ptr<devices::Client> DeviceWatch::client() {
  want();
  const std::lock_guard lock(mutex_);
  auto client = client_.lock();
  if (!client) client_ = client = std::make_shared<devices::Client>(config_);
  return client;
}

std::shared_ptr<devices::Client> DeviceWatch::client_for(const std::string& device) {
  auto connection = client();
  const std::lock_guard lock(mutex_);
  if (const auto found = by_name_.find(device); found != by_name_.end() && found->second->stale) {
    throw devices::Error(devices::Status::refused, kOutOfReach);
  }
  return connection;
}

void DeviceWatch::list_devices() {
  if (!rows_.empty()) return;
  const std::vector<DeviceGroup>& groups = config_.devices;
  devices::Directory(config_).for_each([&](const devices::Directory::Entry& entry) {
    const std::string& device_class = groups[entry.group].device_class;
    rows_.push_back({entry.name, device_class, fold_case(entry.name + ' ' + device_class)});
  });
  for (Row& row : rows_) by_name_[row.name] = &row;
}

void DeviceWatch::watch(const Standby::Wanted& wanted) {
  if (config_.devices.empty()) {
    for (; wanted(); std::this_thread::sleep_for(kAlarmsEvery)) {
      bulletin_.publish(Topic::alarms, alarms());
    }
    return bulletin_.withdraw(Topic::alarms);
  }
  const auto connection = client();
  auto subscription = connection->watch(
      {"*"}, {.properties = {"state", "alarm", "status", "lockedBy"}, .with_doubt_marks = true});
  for (Instant published{}; wanted();) {
    const std::vector<Event>& events = subscription.next(kPoll);
    {
      const std::lock_guard lock(mutex_);
      list_devices();
      for (const Event& event : events) apply(event);
    }
    heard_.notify_all();
    if (const Instant now = std::chrono::steady_clock::now(); now - published >= kAlarmsEvery) {
      published = now;
      bulletin_.publish(Topic::alarms, alarms());
    }
  }
  bulletin_.withdraw(Topic::alarms);
  const std::lock_guard lock(mutex_);
  by_name_.clear();
  rows_.clear();
}

void DeviceWatch::apply(const Event& event) {
  const auto found = by_name_.find(event.device);
  if (found == by_name_.end()) return;
  Row& row = *found->second;
  if (event.kind == Event::Kind::stale) row.stale = true;
  const auto* text = std::get_if<std::string>(&event.reading.value);
  if (text == nullptr) return;
  row.stale = false;
  if (event.property == "state") {
    row.state = *text;
    row.state_since = event.reading.time;
  } else if (event.property == "alarm") {
    row.alarm = *text;
    row.alarm_since = event.reading.time;
  } else {
    (event.property == "status" ? row.status : row.locked_by) = *text;
  }
}

std::vector<const DeviceWatch::Row*> DeviceWatch::worst_first() const {
  std::vector<const Row*> raised;
  for (const Row& row : rows_) {
    // A server that stops marks its devices so. They are counted as out of reach.
    const bool is_only_gone =
        row.stale && row.state == devices::kUnknownState && row.alarm_severity() == 0;
    if (row.severity() != 0 && !is_only_gone) raised.push_back(&row);
  }
  std::ranges::stable_sort(raised, std::greater{},
                           [](const Row* row) { return std::pair(row->severity(), row->since()); });
  return raised;
}

std::vector<std::string> DeviceWatch::out_of_limits() {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names;
  for (const Row* row : worst_first()) {
    if (row->alarm_severity() != 0 && !row->stale) names.push_back(row->name);
    if (names.size() == kMostListed) break;
  }
  return names;
}

Json DeviceWatch::alarms() {
  const std::lock_guard lock(mutex_);
  const std::vector<const Row*> raised = worst_first();
  Json listed = Json::array();
  for (std::size_t i = 0; i < std::min(raised.size(), kMostListed); ++i) {
    listed.push_back(raised[i]->json());
  }
  return {{"devices", rows_.size()},
          {"stale", std::ranges::count(rows_, true, &Row::stale)},
          {"unheard", std::ranges::count_if(rows_, &Row::is_unheard)},
          {"raised", raised.size()},
          {"listed", listed}};
}

Json DeviceWatch::search(const std::string& words) {
  std::vector<std::string> patterns;
  boost::split(patterns, fold_case(words), boost::is_space(), boost::token_compress_on);

  want();
  std::unique_lock lock(mutex_);
  const auto all_heard = [this] {
    list_devices();
    return std::ranges::none_of(rows_, &Row::is_unheard);
  };
  if (!heard_.wait_for(lock, kSearchPatience, all_heard)) {
    throw devices::Error(devices::Status::refused, "the devices' states are not known yet");
  }
  Json listed = Json::array();
  std::size_t found = 0;
  for (const Row& row : rows_) {
    const auto fits = [&](const std::string& pattern) {
      // "locked" is no way to spell "interlocked".
      return devices::matches('*' + pattern + '*', row.folded) ||
             devices::matches("* " + pattern + '*', ' ' + row.condition());
    };
    if (std::ranges::all_of(patterns, fits) && ++found <= kMostListed) listed.push_back(row.json());
  }
  return {{"found", found}, {"listed", listed}};
}

}  // namespace trainline::console
