#include "device_server/settings/kept_values.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <stdexcept>
#include <utility>

#include "device_protocol/values.h"
#include "device_server/settings/tenure.h"

namespace trainline::devices {
namespace {

// The notes that are stored beside a setting. With none, it is reached.
constexpr const char* kLost = "lost";
constexpr const char* kCopied = "copied";
constexpr const char* kTripped = "tripped";
constexpr const char* kDriversOwn = "driver's own";  // Reached, but no client could write it.

constexpr const char* kDoubtfulReadings = "doubtful readings";

void add_name(std::string& names, const std::string& name) {
  names += (names.empty() || name.empty() ? "" : ", ") + name;
}

std::string note_name(const Property& property) { return "state of " + property.name; }
std::string goal_name(const Property& property) { return "goal of " + property.name; }

template <class Type>
Type stored_or_default(const KeptValues::Values& stored, const std::string& name) {
  const auto found = stored.find(name);
  const Type* value = found == stored.end() ? nullptr : std::get_if<Type>(&found->second);
  return value != nullptr ? *value : Type{};
}

// Nothing if the class has changed so that it no longer fits.
std::optional<Value> readmit(const Property& property, const Value& value, bool is_drivers_own) {
  const bool unwritable =
      is_drivers_own || property.access == Access::read_only || !is_finite(value);
  if (type_of(value) == Type::unknown || (unwritable && type_of(value) == property.type)) {
    return value;
  }
  try {
    return admit_value(property, value, false);
  } catch (const std::invalid_argument&) {
    return std::nullopt;
  }
}

std::optional<Value> readmit(const Property& property, const KeptValues::Values& stored) {
  return readmit(property, stored.at(property.name),
                 stored_or_default<std::string>(stored, note_name(property)) == kDriversOwn);
}

Value goal_in(const KeptValues::Values& stored, const Property& property) {
  const auto goal = stored.find(goal_name(property));
  return goal == stored.end() ? Value{} : goal->second;
}

Value shown_of(const Setting& setting) {
  return setting.state() == Setting::State::lost ? Value{} : setting.record().value;
}

}  // namespace

KeptValues::KeptValues(const Group& group, std::function<void()> on_unwritten,
                       std::function<void()> on_setting)
    : group_(group), on_unwritten_(std::move(on_unwritten)), on_setting_(std::move(on_setting)) {}

bool KeptValues::has_setting(std::uint32_t property) const {
  return group_.starts_with_stored_values &&
         group_.properties()[property].access == Access::setting;
}

std::vector<Value> KeptValues::load(const std::string& device, const Values& stored) {
  const std::lock_guard lock(mutex_);
  settings_.clear();
  remembered_.clear();
  maybe_outdated_ = stored_or_default<bool>(stored, kMaybeOutdated);
  has_tenure_ = stored.contains(Tenure::kName);
  has_values_ = stored.size() > stored.count(kMaybeOutdated);
  doubtful_readings_.clear();
  const bool doubts_readings =
      group_.confirms_settings &&
      (maybe_outdated_ || stored_or_default<bool>(stored, kDoubtfulReadings));
  std::vector<Value> values;
  for (std::uint32_t index = 0; index < group_.properties().size(); ++index) {
    const Property& property = group_.properties()[index];
    const bool is_stored = group_.starts_with_stored_values && stored.contains(property.name);
    const std::optional<Value> value = is_stored ? readmit(property, stored) : std::nullopt;
    if (is_stored && !value) {
      spdlog::warn("{}: the stored {} no longer fits its type or limits", device, property.name);
    }
    if (!has_setting(index)) {
      values.push_back(value.value_or(group_.is_measured(index) ? Value{} : property.initial));
      if (value) remembered_.insert(index);
      if (is_stored && doubts_readings) add_name(doubtful_readings_, property.name);
      continue;
    }
    const auto note = stored_or_default<std::string>(stored, note_name(property));
    Setting setting = setting_from(property, stored);
    values.push_back(shown_of(setting));
    if (note == kCopied || maybe_outdated_) setting.on_maybe_outdated();
    settings_.emplace(index, Entry{std::move(setting), note, goal_in(stored, property)});
  }
  return values;
}

Setting KeptValues::setting_from(const Property& property, const Values& stored) const {
  const auto note = stored_or_default<std::string>(stored, note_name(property));
  const std::optional<Value> value =
      stored.contains(property.name) ? readmit(property, stored) : property.initial;
  Setting::State state = Setting::State::reached;
  if (group_.confirms_settings && note == kTripped) state = Setting::State::tripped;
  if (group_.confirms_settings && (!value || note == kLost)) state = Setting::State::lost;
  return Setting({value.value_or(property.initial), state,
                  readmit(property, goal_in(stored, property), false).value_or(Value{})});
}

std::map<std::uint32_t, Value> KeptValues::adopt(const Values& missed) {
  const std::lock_guard lock(mutex_);
  std::map<std::uint32_t, Value> shown;
  for (auto& [index, entry] : settings_) {
    const Property& property = group_.properties()[index];
    const bool is_named = missed.contains(property.name) || missed.contains(note_name(property));
    if (!is_named || entry.setting.state() != Setting::State::copied) continue;
    Values record = missed;
    record.try_emplace(property.name, entry.setting.record().value);
    entry.setting = setting_from(property, record);
    shown[index] = shown_of(entry.setting);
    entry.setting.on_maybe_outdated();
    keep_setting(index, true);
  }
  if (doubtful_readings_.empty()) return shown;
  for (const std::uint32_t index : remembered_) {
    const Property& property = group_.properties()[index];
    const auto value = missed.contains(property.name) ? readmit(property, missed) : std::nullopt;
    if (value) add_unwritten(property.name, shown[index] = *value);
  }
  return shown;
}

void KeptValues::begin() {
  const std::lock_guard lock(mutex_);
  if (has_values_) add_tenure();
  if (!std::exchange(maybe_outdated_, false)) return;
  if (!doubtful_readings_.empty()) add_unwritten(kDoubtfulReadings, true);
  for (const auto& [property, entry] : settings_) keep_setting(property, false);
  add_unwritten(kMaybeOutdated, false);
}

void KeptValues::add_tenure() {
  if (std::exchange(has_tenure_, true)) return;
  if (unwritten_.empty()) on_unwritten_();
  unwritten_[Tenure::kName] = Tenure{0, group_.kind}.as_value();
}

void KeptValues::add_unwritten(const std::string& name, Value value) {
  add_tenure();
  if (unwritten_.empty()) on_unwritten_();
  unwritten_[name] = std::move(value);
  ++changes_;
}

void KeptValues::keep(const Values& values) {
  const std::lock_guard lock(mutex_);
  for (const auto& [name, value] : values) add_unwritten(name, value);
}

void KeptValues::remember(std::uint32_t property, Value value) {
  const std::lock_guard lock(mutex_);
  remembered_.insert(property);
  add_unwritten(group_.properties()[property].name, std::move(value));
}

KeptValues::Values KeptValues::take_unwritten() {
  const std::lock_guard lock(mutex_);
  Values taken = std::exchange(unwritten_, {});
  if (group_.confirms_settings) last_taken_ = taken;
  return taken;
}

KeptValues::Values KeptValues::number_unwritten(std::int64_t number) {
  const std::lock_guard lock(mutex_);
  Values values = unwritten_;
  values.insert(last_taken_.begin(), last_taken_.end());
  values.erase(kWrittenThrough);
  add_unwritten(kWrittenThrough, number);
  return values;
}

bool KeptValues::is_remembered(std::uint32_t property) const {
  const std::lock_guard lock(mutex_);
  return remembered_.contains(property);
}

Setting::Record KeptValues::record_of(const Setting& setting) const {
  Setting::Record record = setting.record();
  if (record.state != Setting::State::copied && !group_.confirms_settings) {
    record.state = Setting::State::reached;
    record.taken = {};
  }
  return record;
}

// A value that has never changed is not stored, so that it goes on following the class.
void KeptValues::keep_setting(std::uint32_t property, bool with_value) {
  const Property& declared = group_.properties()[property];
  Entry& entry = settings_.at(property);
  Setting::Record record = record_of(entry.setting);
  std::string note = readmit(declared, record.value, false) ? "" : kDriversOwn;
  if (record.state == Setting::State::lost) note = kLost;
  if (record.state == Setting::State::copied) note = kCopied;
  if (record.state == Setting::State::tripped) note = kTripped;
  if (std::exchange(entry.note, note) != note) add_unwritten(note_name(declared), note);
  if (std::exchange(entry.taken, record.taken) != record.taken) {
    add_unwritten(goal_name(declared), std::move(record.taken));
  }
  if (with_value) add_unwritten(declared.name, std::move(record.value));
  if (group_.confirms_settings) on_setting_();
}

void KeptValues::change(std::uint32_t property, const std::function<void(Setting&)>& event,
                        bool even_if_unchanged) {
  if (!has_setting(property)) return;
  const std::lock_guard lock(mutex_);
  Setting& setting = settings_.at(property).setting;
  const Setting::Record before = record_of(setting);
  event(setting);
  const Setting::Record after = record_of(setting);
  if (even_if_unchanged || after != before) {
    keep_setting(property, even_if_unchanged || after.value != before.value);
  }
}

std::vector<std::uint32_t> KeptValues::doubtful() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::uint32_t> found;
  for (const auto& [property, entry] : settings_) {
    if (!entry.setting.lets_driver_start()) found.push_back(property);
  }
  return found;
}

bool KeptValues::lets_driver_start() const {
  if (!doubtful().empty()) return false;
  const std::lock_guard lock(mutex_);
  return doubtful_readings_.empty();
}

std::string KeptValues::names_in(Setting::State state) const {
  std::string names;
  for (const auto& [property, entry] : settings_) {
    if (entry.setting.state() == state) add_name(names, group_.properties()[property].name);
  }
  return names;
}

std::string KeptValues::doubts() const {
  const std::lock_guard lock(mutex_);
  if (const std::string lost = names_in(Setting::State::lost);
      !lost.empty() && group_.confirms_settings) {
    return fmt::format(
        "its driver starts once you set these, as their last change did not finish, or their "
        "stored value no longer fits: {:.700}",
        lost);
  }
  std::string tripped;
  for (const auto& [property, entry] : settings_) {
    if (entry.setting.state() != Setting::State::tripped || !group_.confirms_settings) continue;
    tripped +=
        fmt::format("{}{} = {:.100}", tripped.empty() ? "" : ", ",
                    group_.properties()[property].name, to_text(entry.setting.record().value));
  }
  // `reset` confirms all of these, so none may go unnamed.
  std::string doubts;
  if (!tripped.empty()) {
    doubts = fmt::format(
        "its driver showed other values as it failed. Unless you set them first, `reset` gives the "
        "hardware {:.30000}",
        tripped);
  }
  std::string copied = names_in(Setting::State::copied);
  add_name(copied, doubtful_readings_);
  if (copied.empty()) return doubts;
  return fmt::format(
      "{}it has changed servers or classes, or its server's disk was empty or behind, so these are "
      "from a copy that may be old: {:.30000}{}",
      doubts.empty() ? "" : doubts + ". Also, ", copied,
      group_.confirms_settings ? ". Set those that are wrong; `reset` then starts its driver" : "");
}

std::vector<Value> KeptValues::values_to_start_with(std::uint32_t property) const {
  const Property& declared = group_.properties()[property];
  Setting::Record record = settings_.at(property).setting.record();
  // What the driver showed last may be a value that no client can write.
  record.value = readmit(declared, record.value, false).value_or(declared.initial);
  return Setting(std::move(record)).values_to_start_with(declared.initial);
}

std::string KeptValues::objection_to_first(std::uint32_t property, const Value& value) const {
  const std::lock_guard lock(mutex_);
  const std::vector<Value> allowed = values_to_start_with(property);
  const std::string cause =
      "no driver is running that could check this value, as against an interlock; first start it";
  if (allowed.empty()) {
    return settings_.at(property).setting.lets_driver_start() ? cause + " as its status says" : "";
  }
  if (std::ranges::count(allowed, value) != 0) return "";
  std::string choices;
  for (const Value& each : allowed) {
    choices += fmt::format("{}{:.200}", choices.empty() ? "" : " or ", to_text(each));
  }
  return fmt::format("{} by setting {} to {}", cause, group_.properties()[property].name, choices);
}

bool KeptValues::settle_first(std::uint32_t property, const Value& value) {
  const std::lock_guard lock(mutex_);
  const bool is_allowed = std::ranges::count(values_to_start_with(property), value) != 0;
  Setting& setting = settings_.at(property).setting;
  setting.on_settled(is_allowed ? value : setting.record().value);
  keep_setting(property, true);
  return is_allowed;
}

// They are stored anew, so that a disk which comes back cannot overrule them.
void KeptValues::confirm() {
  const std::lock_guard lock(mutex_);
  if (!names_in(Setting::State::lost).empty()) return;
  if (!std::exchange(doubtful_readings_, {}).empty()) add_unwritten(kDoubtfulReadings, false);
  for (auto& [property, entry] : settings_) {
    if (entry.setting.lets_driver_start()) continue;
    entry.setting.on_settled(entry.setting.record().value);
    keep_setting(property, true);
  }
}

std::map<std::uint32_t, Value> KeptValues::for_new_driver() {
  const std::lock_guard lock(mutex_);
  std::map<std::uint32_t, Value> values;
  for (auto& [property, entry] : settings_) {
    entry.setting.on_new_driver();
    values.emplace(property, entry.setting.record().value);
  }
  // What an earlier driver has read may be of any age. A first value would be no truer.
  for (std::uint32_t property = 0; property < group_.find(Common::state); ++property) {
    const Property& declared = group_.properties()[property];
    const bool has_no_first =
        declared.access == Access::read_only && type_of(declared.initial) == Type::unknown;
    if ((has_no_first || group_.is_measured(property)) && !remembered_.contains(property)) {
      values.emplace(property, Value{});
    }
  }
  return values;
}

}  // namespace trainline::devices
