#include "device_server/hosted_device.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <array>
#include <cmath>

#include "device_protocol/values.h"
#include "device_server/command_checks.h"

namespace trainline::devices {
namespace {

using Verb = Command::Verb;

// Stored beside the settings, under names that no property can have.
constexpr const char* kStoredLock = "lock name";
constexpr const char* kStoredLockEnd = "lock end";

// Python's drivers give this cause too.
constexpr const char* kReplaced = "a later command replaced it";

// For this long, a command's end waits for a disk that does not take its driver's readings.
constexpr Duration kPatienceForReadings = 2s;

// The failure of a control node must not outlast a client's short timeout, which it waits once more
// for a setting to finish.
std::optional<Duration> copy_due_for(const Command& command, Duration uptime) {
  const Duration left = std::max(command.deadline, uptime) - uptime;
  return left < 4s ? std::optional(uptime + left * 3 / 4) : std::nullopt;
}

// The refusal is the server's, though it passes through the driver.
class Lapsed : public Refusal {
 public:
  using Refusal::Refusal;
};

WallTime wall_clock() { return std::chrono::system_clock::now(); }

std::string current_exception_text() {
  try {
    throw;
  } catch (const std::exception& error) {
    return fmt::format("{:.1000}", error.what());
  } catch (...) {
    return "its driver threw something that is no std::exception";
  }
}

bool has_alarm_limits(const Property& property) {
  return property.warning != Range{} || property.alarm != Range{};
}

Value first_value(const std::string& device, const Property& property,
                  const SettingsStore::Values& stored) {
  const auto found = stored.find(property.name);
  if (found == stored.end()) return property.initial;
  const Value& value = found->second;
  // A driver may remember what no client could write.
  const bool unwritable = property.access == Access::read_only || !is_finite(value);
  if (type_of(value) == Type::unknown || (unwritable && type_of(value) == property.type))
    return value;
  try {
    return admit_value(property, value, false);
  } catch (const std::invalid_argument& error) {
    spdlog::warn("{} starts without a stored value: {}", device, error.what());
  }
  return property.initial;
}

}  // namespace

HostedDevice::HostedDevice(const Services& services, const Group& group,
                           const Directory::Entry& entry, const SettingsStore::Values& stored)
    : services_(services), group_(group), name_(entry.name), index_(entry.index) {
  first_slot_ = services_.publisher_thread.with([&](Publisher& publisher) {
    return publisher.add_device(name_, group.properties(), take_over(stored), wall_clock());
  });
}

void HostedDevice::restore(const SettingsStore::Values& stored) {
  services_.publisher_thread.with([&](Publisher& publisher) {
    publisher.replace_first_values(first_slot_, take_over(stored));
  });
  have_copied(stored);
  for (const auto& [name, value] : stored) {
    const auto property = group_.find(name);
    if (!property || group_.properties()[*property].access != Access::target) continue;
    try {
      if (services_.settings.was_left_unreached(name_, name, value)) doubt_goal(*property, value);
    } catch (const std::runtime_error&) {
      doubt_goal(*property, value);
    }
  }
  const std::lock_guard lock(mutex_);
  queue_ = CommandQueue(services_.stop_mark.before_start());
}

void HostedDevice::have_copied(const SettingsStore::Values& values) const {
  for (const auto& [name, value] : values) {
    if (name == kStoredLock || name == kStoredLockEnd ||
        (group_.find(name) && group_.starts_with_stored_values)) {
      services_.settings_copy.note(name_, name, value);
    }
  }
}

std::vector<Value> HostedDevice::take_over(const SettingsStore::Values& stored) {
  std::vector<Value> values;
  for (const Property& property : group_.properties()) {
    values.push_back(group_.starts_with_stored_values ? first_value(name_, property, stored)
                                                      : property.initial);
  }
  if (stored.contains(kStoredLock) && stored.contains(kStoredLockEnd)) {
    const double end = as_number(stored.at(kStoredLockEnd)).value_or(0);
    const double left = end - to_seconds(wall_clock());
    const auto* holder = std::get_if<std::string>(&stored.at(kStoredLock));
    lock_ = left > 0 && holder != nullptr ? *holder : "";
    lock_until_ = services_.uptime() + from_seconds(left);
    if (holder != nullptr && *holder != lock_) doubtful_lock_.emplace(*holder, end);
    values[group_.find(Common::locked_by)] = lock_;
  }
  return values;
}

void HostedDevice::start(std::function<void()> started) {
  services_.executor.post(strand_, [this, started = std::move(started)] {
    started_ = true;
    watch_lock();
    make_driver();
    started();
  });
}

void HostedDevice::make_driver() {
  try {
    set_state(State::init);
    show(Common::status, "");
    driver_alarm_ = Alarm::none;
    driver_ = group_.blueprint.make(*this);
    if (state_ == State::init) set_state(State::on);
    update_alarm();
  } catch (...) {
    break_down(current_exception_text());
  }
}

void HostedDevice::close() {
  driver_.reset();
  if (const auto write = std::exchange(underway_write_, std::nullopt)) leave_write(*write, false);
}

void HostedDevice::break_down(const std::string& cause) {
  spdlog::error("{}: {}", name_, cause);
  driver_.reset();
  ++generation_;
  show(Common::status, cause);
  set_state(State::error);
  interrupt("its driver failed: " + cause);
}

void HostedDevice::mark_blocked() {
  if (blocked_.exchange(true)) return;
  show(Common::state, kUnknownState);
  services_.executor.post(strand_, [this] {
    set_state(state_);
    blocked_ = false;
  });
}

void HostedDevice::submit(const CommandGate::Ticket& ticket, Command command) {
  try {
    check_form(group_, command);
  } catch (const std::invalid_argument& error) {
    return services_.settle(ticket, {Status::invalid, error.what()});
  }
  const CommandQueue::Kind kind = kind_of(group_, command);
  const bool stops = kind == CommandQueue::Kind::stop;
  std::unique_lock lock(mutex_);
  const auto refused = queue_.push({ticket, std::move(command), kind}, services_.uptime());
  const bool queued = refused.empty() || refused.back().entry.ticket != ticket;
  if (stops && queued) {
    writes_.on_stop_arrived();
    writes_.post([this] { services_.stop_mark.note_stop(); });
  }
  lock.unlock();
  if (queued) {
    const Executor::Job job = [this] { run_next(); };
    stops&& started_ ? services_.executor.post_first(strand_, job)
                     : services_.executor.post(strand_, job);
  }
  for (const CommandQueue::Refused& each : refused) {
    writes_.post([this, each, time = wall_clock()] {
      const auto& [entry, outcome] = each;
      if (!outcome.too_close_to_tell) {
        store({}, CommandRecord{time, entry.command.who, summarise(entry.command), outcome.status,
                                outcome.cause});
      }
      services_.settle(entry.ticket, outcome);
    });
  }
}

// There is one such job for each command that joined the queue, also if a stop has cancelled it.
void HostedDevice::run_next() {
  std::unique_lock lock(mutex_);
  const std::optional<CommandQueue::Entry> next = queue_.pop();
  lock.unlock();
  if (!next) return;
  const bool stops = next->kind == CommandQueue::Kind::stop;
  if (stops) writes_.await();  // For its mark.
  run(next->ticket, next->command);
  stops ? writes_.on_stop_done() : writes_.await();
}

std::string HostedDevice::lapse() const {
  const std::lock_guard lock(mutex_);
  return queue_.lapse(services_.uptime());
}

void HostedDevice::require_wanted() {
  if (const std::string cause = lapse(); !cause.empty()) throw Lapsed(cause);
}

void HostedDevice::log(std::string_view event, const CommandGate::Ticket& ticket,
                       const Command& command, WallTime time) {
  if (!group_.applied_log) return;
  writes_.post([=, this] { services_.applied_log.write(event, ticket, command, time); });
  writes_.await();
}

void HostedDevice::run(const CommandGate::Ticket& ticket, const Command& command) {
  if (doubtful_lock_ && !command.is_stop()) settle_doubtful_lock();
  watch_lock();
  const WallTime time = wall_clock();
  SettingsStore::Values to_store;
  const std::uint64_t remembered_before = remembered_;
  const auto copy_due = copy_due_for(command, services_.uptime());
  Outcome outcome;
  if (std::string cause = obstacle(group_, command, state_, lock_); !cause.empty()) {
    outcome = {Status::refused, std::move(cause)};
  } else if (cause = lapse(); !cause.empty()) {
    outcome = {Status::refused, std::move(cause)};
  } else if (command.verb == Verb::lock || command.verb == Verb::unlock) {
    const double life = command.verb == Verb::lock ? std::get<double>(command.arguments[0]) : 0;
    hold_lock(command.lock, from_seconds(life));
    to_store = {{kStoredLock, lock_}, {kStoredLockEnd, to_seconds(time) + life}};
  } else {
    log("accepted", ticket, command, time);
    outcome = drive(ticket, command, to_store);
    beginning_write_.reset();
  }
  CommandRecord record{time, command.who, summarise(command), outcome.status, outcome.cause};
  if (outcome.underway()) record.cause = SettingsStore::kUnderway;
  if (outcome.underway()) {
    underway_ = ticket;
    remembered_before_underway_ = remembered_before;
  }
  const bool has_readings =
      remembered_ != remembered_before && outcome.status == Status::done && !command.is_stop();
  std::function<void()> answer = [this, ticket, outcome] { services_.settle(ticket, outcome); };
  if (command.is_stop()) answer = services_.stop_mark.answer_when_kept(std::move(answer));
  writes_.post([this, ticket, outcome, answer, has_readings, copy_due,
                to_store = std::move(to_store), record = std::move(record)] {
    const std::string failure = store(to_store, record);
    if (outcome.underway()) {
      underway_record_ = record;
      underway_stored_ = to_store.empty() ? std::nullopt : std::optional(failure);
    } else if (!to_store.empty()) {
      if (failure.empty()) services_.settle(ticket, {.completion = Completion::storing});
      return finish_when_stored(ticket, failure, copy_due);
    } else if (has_readings) {
      services_.settle(ticket, {.completion = Completion::storing});
      return finish_after_readings(ticket, copy_due);
    }
    answer();
  });
}

// The hardware has acted whatever the disk does, so the command stays applied.
void HostedDevice::finish_when_stored(const CommandGate::Ticket& ticket, const std::string& failure,
                                      std::optional<Duration> copy_due) {
  const auto settle = [&settle = services_.settle, ticket](const std::string& cause) {
    if (cause.empty()) return settle(ticket, {});
    settle(ticket, {Status::done, "it may not survive a restart: " + cause, Completion::unknown});
  };
  failure.empty() ? secure(settle, copy_due) : settle(failure);
}

// A sick disk must not keep a motor from being driven.
void HostedDevice::finish_after_readings(const CommandGate::Ticket& ticket,
                                         std::optional<Duration> due) {
  const auto finish = [&settle = services_.settle, ticket,
                       called = std::make_shared<std::atomic_flag>()] {
    if (!called->test_and_set()) settle(ticket, {});
  };
  if (due) services_.executor.post_after(*due - services_.uptime(), strand_, finish);
  const auto past_the_disk = std::make_shared<std::atomic_flag>();
  services_.executor.post_after(kPatienceForReadings, strand_, [this, finish, past_the_disk] {
    if (past_the_disk->test_and_set()) return;
    spdlog::warn("{}: the disk is slow, so a command ends before its readings are stored", name_);
    finish();
  });
  services_.syncer.await([this, finish, past_the_disk](const std::string& /*failure*/) {
    if (!past_the_disk->test_and_set()) services_.settings_copy.await(name_, finish);
  });
}

void HostedDevice::secure(const Syncer::Done& done, std::optional<Duration> copy_due) {
  services_.syncer.await([this, done, copy_due](const std::string& failure) {
    const auto once = [done, failure, called = std::make_shared<std::atomic_flag>()] {
      if (!called->test_and_set()) done(failure);
    };
    services_.settings_copy.await(name_, once);
    if (copy_due) services_.executor.post_after(*copy_due - services_.uptime(), strand_, once);
  });
}

Outcome HostedDevice::drive(const CommandGate::Ticket& ticket, const Command& command,
                            SettingsStore::Values& to_store) {
  const auto log = [&](std::string_view event) { this->log(event, ticket, command, wall_clock()); };
  forget_overtaken_ramps();
  if (command.verb == Verb::call && command.name == kResetCommand) {
    driver_.reset();
    ++generation_;
    abandon("its driver was reset");
    for (const auto& [halted, stored] : std::exchange(before_ramp_, {})) {
      if (group_.starts_with_stored_values) publish(group_.properties()[halted].name, stored);
    }
    make_driver();
    log(driver_ ? "applied" : "refused");
    if (driver_) return {};
    return {Status::failed, std::get<std::string>(read(group_.find(Common::status)).value)};
  }
  if (!driver_) {
    log("refused");
    return {Status::refused, name_ + " is ERROR; its status says why, and reset may help"};
  }
  const bool set = command.verb == Verb::set;
  const std::uint32_t property = set ? require(command.name) : 0;
  const bool is_setting = set && group_.properties()[property].access == Access::setting;
  Value before = is_setting ? read(property).value : Value{};
  if (set) beginning_write_ = {property, read(property).time, std::nullopt};
  const auto doubt_value = [&] {
    if (set && publishes_writes_) set_reached(command.name, {});
    if (set) doubt_goal(property, command.arguments[0]);
  };
  try {
    require_wanted();
    const Progress progress = set ? driver_->write(command.name, command.arguments[0])
                                  : driver_->call(command.name, command.arguments);
    log("applied");
    if (progress == Progress::underway) interrupt(command.is_stop() ? "it was stopped" : kReplaced);
    if (beginning_write_) publish_write(*beginning_write_, command.arguments[0], progress);
    if (is_setting) to_store[command.name] = command.arguments[0];
    if (is_setting && progress == Progress::underway) {
      before_ramp_.try_emplace(property, std::move(before));
    }
    return {.completion =
                progress == Progress::underway ? Completion::underway : Completion::finished};
  } catch (const Lapsed& lapsed) {
    log("refused");
    return {Status::refused, lapsed.what()};
  } catch (const Refusal& refusal) {
    log("refused");
    return {Status::failed, refusal.what()};
  } catch (const Unconfirmed& doubt) {
    log("unconfirmed");
    doubt_value();
    return {Status::unknown, doubt.what()};
  } catch (...) {
    log("threw");
    doubt_value();
    const std::string cause = current_exception_text();
    break_down(cause);
    return {Status::unknown, "its driver failed part-way: " + cause};
  }
}

void HostedDevice::hold_lock(const std::string& name, Duration life) {
  lock_ = name;
  lock_until_ = services_.uptime() + life;
  watch_lock();
  show(Common::locked_by, lock_);
}

// Once a command has passed it, it must never come back.
void HostedDevice::settle_doubtful_lock() {
  const auto [name, end] = *std::exchange(doubtful_lock_, std::nullopt);
  const double left = end - to_seconds(wall_clock());
  if (left > 0) return hold_lock(name, from_seconds(std::min<double>(left, kLongestLockSeconds)));
  writes_.post([this] { store({{kStoredLock, std::string()}}, std::nullopt); });
}

// Ends the lock if it is due, and otherwise keeps one timer running for it.
void HostedDevice::watch_lock() {
  if (lock_.empty()) return;
  const Duration left = lock_until_ - services_.uptime();
  if (left <= 0s) {
    lock_.clear();
    show(Common::locked_by, lock_);
  } else if (!std::exchange(watching_lock_, true)) {
    services_.executor.post_after(std::min<Duration>(left, 1s), strand_, [this] {
      watching_lock_ = false;
      watch_lock();
    });
  }
}

std::string HostedDevice::store(const SettingsStore::Values& values,
                                const std::optional<CommandRecord>& command) {
  have_copied(values);
  try {
    services_.settings.store(name_, values, command);
  } catch (const std::runtime_error& error) {
    services_.on_disk_failure(error.what());
    return error.what();
  }
  return {};
}

void HostedDevice::store_end(const Outcome& end) {
  try {
    services_.settings.store_end(name_, underway_record_, end);
  } catch (const std::runtime_error& error) {
    services_.on_disk_failure(error.what());
  }
}

std::uint32_t HostedDevice::require(std::string_view property) const {
  const auto index = group_.find(property);
  if (!index) throw std::logic_error(fmt::format("the schema has no property {}", property));
  return *index;
}

Reading HostedDevice::read(std::uint32_t property) const {
  return services_.publisher_thread.read(first_slot_ + property);
}

History HostedDevice::recall(const Recall& query) const {
  const std::uint32_t slot = first_slot_ + require_property(group_, name_, query.property);
  return services_.publisher_thread.with([&](const Publisher& publisher) {
    return publisher.past().read(slot, query.from, query.to);
  });
}

Value HostedDevice::value(std::string_view property) const { return read(require(property)).value; }

void HostedDevice::publish(std::string_view property, Value value) {
  const std::uint32_t index = require(property);
  const Property& declared = group_.properties()[index];
  if (type_of(value) != declared.type && type_of(value) != Type::unknown) {
    throw std::logic_error(fmt::format("{} is of type {}", property, type_name(declared.type)));
  }
  if (payload_bytes(value) > kMaxValueBytes || index >= group_.find(Common::state)) {
    throw std::logic_error(fmt::format("{} is too large, or is the server's to set", property));
  }
  services_.publisher_thread.publish(first_slot_ + index, std::move(value));
  if (has_alarm_limits(declared)) update_alarm();
}

void HostedDevice::rely_on(std::string_view property, std::shared_ptr<const LastHeard> source) {
  const std::uint32_t slot = first_slot_ + require(property);
  services_.publisher_thread.with([&](Publisher& publisher) { publisher.rely_on(slot, source); });
}

void HostedDevice::set_reached(std::string_view property, Value value) {
  const std::uint32_t slot = first_slot_ + require(property);
  services_.publisher_thread.with([&](Publisher& publisher) {
    publisher.mark_unreached(slot, publisher.latest()[slot].reading.time, std::move(value));
  });
}

void HostedDevice::update_alarm() {
  const std::lock_guard lock(mutex_);
  Alarm level = driver_alarm_;
  for (std::uint32_t index = 0; index < group_.properties().size(); ++index) {
    const Property& property = group_.properties()[index];
    if (!has_alarm_limits(property)) continue;
    for (const double number : numbers_in(read(index).value)) {
      if (std::isnan(number) || property.alarm.excludes(number)) level = Alarm::alarm;
      if (property.warning.excludes(number)) level = std::max(level, Alarm::warning);
    }
  }
  constexpr std::array kNames = {"none", "warning", "alarm"};
  show(Common::alarm, kNames.at(static_cast<std::size_t>(level)));
}

void HostedDevice::set_alarm(Alarm alarm) {
  driver_alarm_ = alarm;
  update_alarm();
}

void HostedDevice::set_status(std::string_view status) {
  show(Common::status, fmt::format("{:.1000}", status));
}

void HostedDevice::show(Common property, std::string_view text) {
  const std::uint32_t index = group_.find(property);
  if (std::get<std::string>(read(index).value) != text) {
    services_.publisher_thread.publish(first_slot_ + index, std::string(text));
  }
}

void HostedDevice::publish_image(Image image) {
  if (image.pixels.size() != std::size_t{image.rows} * image.cols) {
    throw std::logic_error("an image has rows times cols pixels");
  }
  auto shared = std::make_shared<const Image>(std::move(image));
  const std::lock_guard lock(mutex_);
  image_ = std::move(shared);
}

std::shared_ptr<const Image> HostedDevice::image() const {
  const std::lock_guard lock(mutex_);
  return image_;
}

void HostedDevice::after(Duration delay, std::function<void()> job) {
  services_.executor.post_after(delay, strand_,
                                [this, job = std::move(job), generation = generation_.load()] {
                                  try {
                                    if (generation == generation_) job();
                                  } catch (...) {
                                    break_down(current_exception_text());
                                  }
                                });
}

void HostedDevice::set_state(State state) {
  state_ = state;
  show(Common::state, state_name(state));
}

void HostedDevice::remember(std::string_view property) {
  const SettingsStore::Values values{{std::string(property), value(property)}};
  ++remembered_;
  const auto before = before_ramp_.find(require(property));
  if (before != before_ramp_.end()) before->second = values.begin()->second;
  writes_.post([this, values] { store(values, std::nullopt); });
  writes_.await();
}

void HostedDevice::finish() { end_underway({}); }

void HostedDevice::interrupt(std::string cause) {
  cut_short(Completion::interrupted, std::move(cause));
}

void HostedDevice::abandon(std::string cause) { cut_short(Completion::unknown, std::move(cause)); }

void HostedDevice::cut_short(Completion completion, std::string cause) {
  end_underway({Status::done, std::move(cause), completion});
}

void HostedDevice::publish_write(Write write, const Value& goal, Progress progress) {
  const Property& property = group_.properties()[write.property];
  const Reading shown = read(write.property);
  const bool shows_a_step = progress == Progress::underway && property.access == Access::setting &&
                            shown.time != write.time && shown.value != goal &&
                            type_of(shown.value) != Type::unknown;
  halted_goals_.erase(write.property);
  if (publishes_writes_ && shows_a_step) write.withheld = goal;
  if (publishes_writes_ && !shows_a_step) publish(property.name, goal);
  if (progress == Progress::finished) return finish_write(write);
  write.time = read(write.property).time;
  set_reached(property.name, {});
  if (!write.withheld) doubt_goal(write.property, goal);
  underway_write_ = std::move(write);
}

void HostedDevice::doubt_goal(std::uint32_t property, const Value& goal) {
  services_.publisher_thread.with(
      [&](Publisher& publisher) { publisher.mark_goal(first_slot_ + property, goal); });
}

void HostedDevice::finish_write(const Write& write) {
  if (write.withheld && read(write.property).time == write.time) {
    publish(group_.properties()[write.property].name, *write.withheld);
  }
  before_ramp_.erase(write.property);
  services_.publisher_thread.with(
      [&](Publisher& publisher) { publisher.mark_reached(first_slot_ + write.property); });
}

// A restart must not complete a ramp that was halted, nor undo a setting that was merely followed
// by something else while it settled.
void HostedDevice::leave_write(const Write& write, bool halted) {
  const auto before = before_ramp_.find(write.property);
  if (before == before_ramp_.end()) return;
  const auto keep = [&](const Value& value) {
    const SettingsStore::Values values{{group_.properties()[write.property].name, value}};
    writes_.post([this, values] { store(values, std::nullopt); });
  };
  const Reading shown = read(write.property);
  const bool is_drivers = write.withheld || shown.time != write.time;
  if (halted && !is_drivers) {
    halted_goals_[write.property] = shown.value;
    return keep(before->second);
  }
  before_ramp_.erase(before);
  if (is_drivers && (halted || type_of(shown.value) != Type::unknown)) keep(shown.value);
}

// What a driver has published since a ramp was halted is newer than the value from before it.
void HostedDevice::forget_overtaken_ramps() {
  for (const auto& [property, goal] : halted_goals_) {
    const Value shown = read(property).value;
    if (shown != goal && type_of(shown) != Type::unknown) before_ramp_.erase(property);
  }
}

void HostedDevice::end_underway(const Outcome& end) {
  if (!underway_) return;
  if (const auto write = std::exchange(underway_write_, std::nullopt)) {
    const bool rewritten = beginning_write_ && beginning_write_->property == write->property;
    const bool halted =
        end.completion == Completion::interrupted && (end.cause != kReplaced || rewritten);
    end.completion == Completion::finished ? finish_write(*write) : leave_write(*write, halted);
  }
  const bool has_readings = remembered_ != remembered_before_underway_;
  writes_.post([this, end, has_readings, ticket = *underway_] {
    store_end(end);
    if (end.completion == Completion::finished && underway_stored_) {
      return finish_when_stored(ticket, *underway_stored_);
    }
    if (end.completion == Completion::finished && has_readings)
      return finish_after_readings(ticket);
    if (has_readings || underway_stored_) secure([](const std::string&) {});
    services_.settle(ticket, end);
  });
  underway_.reset();
}

}  // namespace trainline::devices
