#include "device_server/hosted_device.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "device_protocol/first_value.h"
#include "device_protocol/values.h"
#include "device_server/commands/command_checks.h"

namespace trainline::devices {
namespace {

using Verb = Command::Verb;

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

// The device whose driver this thread has called last.
thread_local const HostedDevice* calling = nullptr;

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

}  // namespace

HostedDevice::HostedDevice(const Services& services, const Group& group,
                           const Directory::Entry& entry, const SettingsStore::Values& stored)
    : services_(services),
      group_(group),
      name_(entry.name),
      index_(entry.index),
      unpublished_(group.properties().size()) {
  std::vector<Value> values = take_over(stored);
  first_slot_ = services_.publisher_thread.with([&](Publisher& publisher) {
    return publisher.add_device(name_, group.properties(), std::move(values), wall_clock());
  });
  if (!group.is_simulated) calls_.watch(first_slot_ + group.find(Common::state));
}

void HostedDevice::restore(const SettingsStore::Values& stored) {
  std::vector<Value> values = take_over(stored);
  services_.publisher_thread.with([&](Publisher& publisher) {
    publisher.replace_first_values(first_slot_, std::move(values));
  });
  writer_.have_copied(stored);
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

std::vector<Value> HostedDevice::take_over(const SettingsStore::Values& stored) {
  std::vector<Value> values = kept_.load(name_, stored);
  lock_ = DeviceLock(stored, now());
  values[group_.find(Common::locked_by)] = lock_.holder();
  return values;
}

void HostedDevice::start(std::function<void()> started) {
  kept_.begin();
  services_.executor.post(strand_, [this, started = std::move(started)] {
    started_ = true;
    watch_lock();
    make_driver();
    started();
  });
}

void HostedDevice::adopt(SettingsStore::Values missed) {
  services_.executor.post(strand_, [this, missed = std::move(missed)] { adopt_when_idle(missed); });
}

// A driver that runs in spite of doubts has settings that can do no harm. It starts anew, but not
// during a command, or under somebody's lock.
void HostedDevice::adopt_when_idle(const SettingsStore::Values& missed) {
  if (underway_ || (driver_ && !lock_.holder().empty())) {
    return services_.executor.post_after(1s, strand_, [this, missed] { adopt_when_idle(missed); });
  }
  const std::map<std::uint32_t, Value> shown = kept_.adopt(missed);
  if (shown.empty()) return;
  for (const auto& [property, value] : shown) {
    services_.publisher_thread.publish(first_slot_ + property, value);
  }
  if (held_back_) return hold_back(true);
  if (driver_) reset();
}

void HostedDevice::make_driver() {
  hold_back(group_.confirms_settings && !kept_.lets_driver_start());
  if (held_back_) return;
  for (std::uint32_t property = 0; property < unpublished_.size(); ++property) {
    unpublished_[property] = group_.is_measured(property) && !kept_.is_remembered(property);
  }
  for (auto& [property, value] : kept_.for_new_driver()) {
    const std::uint32_t slot = first_slot_ + property;
    if (read(property).value != value) services_.publisher_thread.publish(slot, std::move(value));
    services_.publisher_thread.with([&](Publisher& publisher) { publisher.mark_reached(slot); });
  }
  try {
    set_state(State::init);
    show(Common::status, shown_doubts_ = kept_.doubts());
    driver_alarm_ = Alarm::none;
    begin_call();
    driver_ = group_.blueprint.make(*this);
    services_.publisher_thread.with([&](Publisher& publisher) {
      publisher.on_driver_started(first_slot_ + group_.find(Common::state));
    });
    if (state_ == State::init) set_state(State::on);
    update_alarm();
  } catch (...) {
    break_down(current_exception_text());
  }
}

void HostedDevice::hold_back(bool held) {
  if (std::exchange(held_back_, held) != held) held ? ++services_.held_back : --services_.held_back;
  if (!held) return;
  for (const std::uint32_t property : kept_.doubtful()) {
    set_reached(group_.properties()[property].name, {});
  }
  show(Common::status, kept_.doubts());
  set_state(State::error);
}

// For a device whose driver has started in spite of them. The driver's own status comes first.
void HostedDevice::show_doubts() {
  if (shown_doubts_.empty() || read(group_.find(Common::status)).value != Value(shown_doubts_))
    return;
  show(Common::status, shown_doubts_ = kept_.doubts());
}

void HostedDevice::retire() {
  const std::lock_guard lock(mutex_);
  retired_ = true;
  show(Common::state, kUnknownState);
}

std::future<void> HostedDevice::close_on(Executor& executor) {
  const auto task = std::make_shared<std::packaged_task<void()>>([this] { close(); });
  std::future<void> closed = task->get_future();
  executor.post(closing_strand_, [task] { (*task)(); });
  return closed;
}

void HostedDevice::close() {
  exiting_ = true;
  driver_.reset();
}

void HostedDevice::begin_call() {
  before_call_.clear();
  has_ended_a_command_ = false;
  calling = this;
}

void HostedDevice::break_down(const std::string& cause, bool in_command) {
  spdlog::error("{}: {}", name_, cause);
  in_command |= underway_ || has_ended_a_command_;  // The job may have been one of its steps.
  const std::map<std::uint32_t, Value> before = before_call_;
  driver_.reset();
  ++generation_;
  services_.publisher_thread.with([&](Publisher& publisher) {
    publisher.on_driver_failed(first_slot_ + group_.find(Common::state), wall_clock());
  });
  const std::uint64_t changes = kept_.changes();
  for (const auto& entry : before) {
    if (!group_.confirms_settings) break;  // Its driver would start with the earlier value unasked.
    kept_.change(entry.first, [&](Setting& it) { it.on_driver_failed(entry.second, in_command); });
  }
  if (kept_.changes() != changes) hold_back(true);
  show(Common::status, held_back_ ? cause + "; " + kept_.doubts() : cause);
  set_state(State::error);
  interrupt("its driver failed: " + cause);
}

void HostedDevice::mark_blocked() {
  if (std::chrono::steady_clock::now() - state_set_at_.load() < kBlockedAfter) return;
  if (blocked_.exchange(true)) return;
  show(Common::state, kUnknownState);
  services_.executor.post(strand_, [this] { set_state(state_); });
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
  if (stops && queued) writer_.on_stop_arrived();
  lock.unlock();
  if (queued) {
    const Executor::Job job = [this] { run_next(); };
    stops&& started_ ? services_.executor.post_first(strand_, job)
                     : services_.executor.post(strand_, job);
  }
  for (const CommandQueue::Refused& each : refused) writer_.refuse(each);
}

// There is one such job for each command that joined the queue, also if a stop has cancelled it.
void HostedDevice::run_next() {
  std::unique_lock lock(mutex_);
  std::optional<CommandQueue::Entry> next = queue_.pop();
  if (!next) return;
  const bool stops = next->kind == CommandQueue::Kind::stop;
  const bool drives = next->command.verb == Verb::set || next->command.verb == Verb::call;
  const bool could_end_a_later_stop =
      underway_ && underway_->is_stop && drives && !stops && queue_.may_precede_a_stop(*next);
  lock.unlock();
  const bool has_waited = std::erase(awaiting_stop_, next->ticket) != 0;
  if (could_end_a_later_stop) return await_end_of_stop(std::move(*next));
  if (drives && !stops && !has_waited) awaiting_stop_.clear();
  if (stops) writer_.await();  // For its mark.
  run(next->ticket, next->command);
  if (stops) writer_.on_stop_done();
}

void HostedDevice::await_end_of_stop(CommandQueue::Entry entry) {
  constexpr Duration kLookEvery = 20ms;
  constexpr Duration kTimeToAnswer = 250ms;
  if (entry.command.deadline - services_.uptime() < kTimeToAnswer) {
    return writer_.refuse({std::move(entry), {Status::refused, "a later stop is still underway"}});
  }
  awaiting_stop_.push_back(entry.ticket);
  services_.executor.post_after(kLookEvery, strand_, [this, entry = std::move(entry)] {
    if (std::ranges::count(awaiting_stop_, entry.ticket) == 0) {
      return writer_.refuse({entry, {Status::refused, "a stop and a later command overtook it"}});
    }
    std::unique_lock lock(mutex_);
    queue_.put_back(entry);
    lock.unlock();
    run_next();
  });
}

std::string HostedDevice::lapse() const {
  const std::lock_guard lock(mutex_);
  return queue_.lapse(services_.uptime());
}

void HostedDevice::require_wanted() {
  if (const std::string cause = lapse(); !cause.empty()) throw Lapsed(cause);
}

void HostedDevice::run(const CommandGate::Ticket& ticket, const Command& command) {
  kept_.keep(lock_.before(command, now()));
  watch_lock();
  Action action{ticket,
                {wall_clock(), command.who, summarise(command)},
                command.is_stop() ? Needs::stop_mark : Needs::nothing,
                kept_.changes()};
  action.is_stop = command.is_stop();
  const auto copy_due = copy_due_for(command, services_.uptime());
  const bool is_first_value = gives_first_value(command);
  Outcome outcome;
  if (std::string cause = is_first_value ? obstacle_to_first_value(command)
                                         : obstacle(group_, command, state_, lock_.holder());
      !cause.empty()) {
    outcome = {Status::refused, std::move(cause)};
  } else if (cause = lapse(); !cause.empty()) {
    outcome = {Status::refused, std::move(cause)};
  } else if (command.verb == Verb::lock || command.verb == Verb::unlock) {
    kept_.keep(lock_.obey(command, now()));
    watch_lock();
    action.needs = Needs::value;
  } else {
    writer_.log("accepted", ticket, command, action.record.time);
    obeying_ = true;
    outcome = is_first_value ? give_first_value(action, command) : drive(action, command);
    obeying_ = false;
  }
  action.record.status = outcome.status;
  action.record.cause = outcome.underway() ? SettingsStore::kUnderway : outcome.cause;
  writer_.answer(ticket, action.record, outcome, needs_of(action), copy_due);
  if (outcome.underway()) underway_ = std::move(action);
}

HostedDevice::Needs HostedDevice::needs_of(const Action& action) const {
  if (kept_.changes() == action.changes_before || action.needs == Needs::value) return action.needs;
  return action.needs == Needs::stop_mark ? Needs::stop_mark_and_readings : Needs::readings;
}

bool HostedDevice::gives_first_value(const Command& command) const {
  return held_back_ && command.verb == Verb::set && kept_.has_setting(require(command.name));
}

std::string HostedDevice::obstacle_to_first_value(const Command& command) const {
  if (std::string cause = lock_obstacle(command, lock_.holder()); !cause.empty()) return cause;
  return kept_.objection_to_first(require(command.name), command.arguments[0]);
}

Outcome HostedDevice::give_first_value(Action& action, const Command& command) {
  const std::uint32_t property = require(command.name);
  const Value& value = command.arguments[0];
  action.needs = Needs::value;
  const bool is_kept = kept_.settle_first(property, value);
  if (is_kept) services_.publisher_thread.publish(first_slot_ + property, value);
  make_driver();
  // A driver need not pass its settings on as it starts, so it is given the write as well.
  std::string cause = driver_ ? obstacle(group_, command, state_, lock_.holder())
                              : std::get<std::string>(read(group_.find(Common::status)).value);
  if (cause.empty()) {
    Outcome outcome = drive(action, command);
    if (outcome.status == Status::done) return outcome;
    cause = std::move(outcome.cause);
  } else {
    writer_.log("unconfirmed", action.ticket, command, wall_clock());
  }
  return {
      Status::unknown,
      (is_kept ? kKeptToStartWith : "its driver is to start with no value for it, and ") + cause};
}

Outcome HostedDevice::reset() {
  driver_.reset();
  ++generation_;
  abandon("its driver was reset");
  if (held_back_) kept_.confirm();
  make_driver();
  if (driver_) return {};
  return {Status::failed, std::get<std::string>(read(group_.find(Common::status)).value)};
}

Progress HostedDevice::call_driver(Action& action, const Command& command) {
  require_wanted();
  if (command.verb == Verb::call) {
    if (!command.is_stop()) in_command_ = std::this_thread::get_id();
    const Progress progress = driver_->call(command.name, command.arguments);
    in_command_ = std::thread::id();
    return progress;
  }
  const std::uint32_t property = require(command.name);
  const Value& goal = command.arguments[0];
  action.write = Write{property, goal, read(property).time};
  if (kept_.has_setting(property)) action.needs = Needs::value;
  kept_.change(property, [&](Setting& it) { it.on_write(goal); });
  if (kept_.changes() != action.changes_before) {
    writer_.secure();
    require_wanted();
  }
  const Progress progress = driver_->write(command.name, goal);
  kept_.change(property, &Setting::on_not_refused);
  return progress;
}

Outcome HostedDevice::drive(Action& action, const Command& command) {
  const auto log = [&](std::string_view event) {
    writer_.log(event, action.ticket, command, wall_clock());
  };
  const CallWatch::Call call(calls_, /*is_job=*/false);
  begin_call();
  if (command.verb == Verb::call && command.name == kResetCommand) {
    Outcome outcome = reset();
    log(driver_ ? "applied" : "refused");
    return outcome;
  }
  if (!driver_) {
    log("refused");
    return {Status::refused, name_ + " is ERROR; its status says why, and reset may help"};
  }
  std::optional<Write>& write = action.write;
  const auto not_applied = [&](std::string_view event) {
    in_command_ = std::thread::id();
    log(event);
    if (!write) return;
    if (event == "refused") return kept_.change(write->property, &Setting::on_refused);
    kept_.change(write->property, &Setting::on_not_refused);
    if (event == "unconfirmed") kept_.change(write->property, &Setting::on_cut_short);
    if (publishes_writes_) set_reached(command.name, {});
    doubt_goal(write->property, write->goal);
  };
  try {
    const Progress progress = call_driver(action, command);
    log("applied");
    if (progress == Progress::underway) {
      interrupt(command.is_stop() ? "it was stopped" : "a later command replaced it");
    }
    if (write) publish_write(*write, progress);
    return {.completion =
                progress == Progress::underway ? Completion::underway : Completion::finished};
  } catch (const Lapsed& lapsed) {
    not_applied("refused");
    return {Status::refused, lapsed.what()};
  } catch (const Refusal& refusal) {
    not_applied("refused");
    return {Status::failed, refusal.what()};
  } catch (const Unconfirmed& doubt) {
    not_applied("unconfirmed");
    return {Status::unknown, doubt.what()};
  } catch (...) {
    not_applied("threw");
    const std::string cause = current_exception_text();
    break_down(cause, /*in_command=*/true);
    return {Status::unknown, "its driver failed part-way: " + cause};
  }
}

DeviceLock::Now HostedDevice::now() const { return {services_.uptime(), wall_clock()}; }

// Ends the lock if it is due, and otherwise keeps one timer running for it.
void HostedDevice::watch_lock() {
  kept_.keep(lock_.end_if_due(services_.uptime()));
  show(Common::locked_by, lock_.holder());
  if (lock_.holder().empty() || std::exchange(watching_lock_, true)) return;
  const Duration left = lock_.until() - services_.uptime();
  services_.executor.post_after(std::min<Duration>(left, 1s), strand_, [this] {
    watching_lock_ = false;
    watch_lock();
  });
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

Value HostedDevice::value(std::string_view property) const {
  const std::uint32_t index = require(property);
  return unpublished_[index] ? group_.properties()[index].initial : read(index).value;
}

void HostedDevice::publish(std::string_view property, Value value) {
  const std::uint32_t index = require(property);
  const Property& declared = group_.properties()[index];
  if (type_of(value) != declared.type && type_of(value) != Type::unknown) {
    throw std::logic_error(fmt::format("{} is of type {}", property, type_name(declared.type)));
  }
  if (payload_bytes(value) > kMaxValueBytes || index >= group_.find(Common::state)) {
    throw std::logic_error(fmt::format("{} is too large, or is the server's to set", property));
  }
  if (kept_.has_setting(index)) {
    const std::uint64_t changes = kept_.changes();
    // Both at once, so that the value which is kept is also the last that was shown.
    kept_.change(index, [&](Setting& setting) {
      tell_setting(setting, index, value);
      services_.publisher_thread.publish(first_slot_ + index, std::move(value));
    });
    // The driver may end the process next, and the old value would then go to its hardware.
    if (group_.confirms_settings && kept_.changes() != changes) writer_.secure();
  } else {
    services_.publisher_thread.publish(first_slot_ + index, std::move(value));
    unpublished_[index] = false;
  }
  calls_.on_sign_of_life();
  if (has_alarm_limits(declared)) update_alarm();
}

void HostedDevice::tell_setting(Setting& setting, std::uint32_t property, const Value& shown) {
  if (exiting_) return setting.on_shown_at_exit(shown);
  if (calling == this && setting.is_at_rest()) {
    before_call_.try_emplace(property, setting.record().value);
  }
  const bool is_commands =
      in_command_ == std::this_thread::get_id() &&
      !(underway_ && underway_->write && underway_->write->property == property);
  is_commands ? setting.on_shown_by_command(shown) : setting.on_shown(shown);
}

void HostedDevice::rely_on(std::string_view property, std::shared_ptr<const LastHeard> source) {
  calls_.stop_watching();  // Its values do not depend on its calls.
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
                                    const CallWatch::Call call(calls_, /*is_job=*/true);
                                    begin_call();
                                    if (generation == generation_) job();
                                  } catch (...) {
                                    const CallWatch::Call closing(calls_, /*is_job=*/false);
                                    break_down(current_exception_text());
                                  }
                                });
}

void HostedDevice::set_state(State state) {
  state_ = state;
  state_set_at_ = std::chrono::steady_clock::now();
  blocked_ = false;
  calls_.on_sign_of_life();
  const std::lock_guard lock(mutex_);
  if (!retired_) show(Common::state, state_name(state));
}

void HostedDevice::remember(std::string_view property) {
  const std::uint32_t index = require(property);
  if (unpublished_[index]) return;  // The next driver gets the initial value too.
  const Value value = read(index).value;
  if (kept_.has_setting(index)) {
    before_call_.erase(index);
    kept_.change(
        index, [&](Setting& it) { it.on_settled(value); }, /*even_if_unchanged=*/true);
  } else {
    kept_.remember(index, value);
  }
  writer_.secure();
}

void HostedDevice::finish() { end_underway({}); }

void HostedDevice::interrupt(std::string cause) {
  end_underway({Status::done, std::move(cause), Completion::interrupted});
}

void HostedDevice::abandon(std::string cause) {
  end_underway({Status::done, std::move(cause), Completion::unknown});
}

void HostedDevice::publish_write(Write& write, Progress progress) {
  const Property& property = group_.properties()[write.property];
  const Reading shown = read(write.property);
  const bool shows_a_step = progress == Progress::underway && property.access == Access::setting &&
                            shown.time != write.time && shown.value != write.goal &&
                            type_of(shown.value) != Type::unknown;
  write.withheld = publishes_writes_ && shows_a_step;
  if (publishes_writes_ && !shows_a_step) publish_goal(write);
  if (progress == Progress::finished) return finish_write(write);
  kept_.change(write.property, [&](Setting& it) { it.on_taken(write.goal); });
  write.time = read(write.property).time;
  set_reached(property.name, {});
  if (!write.withheld) doubt_goal(write.property, write.goal);
}

void HostedDevice::publish_goal(const Write& write) {
  services_.publisher_thread.publish(first_slot_ + write.property, write.goal);
  if (has_alarm_limits(group_.properties()[write.property])) update_alarm();
}

void HostedDevice::doubt_goal(std::uint32_t property, const Value& goal) {
  services_.publisher_thread.with(
      [&](Publisher& publisher) { publisher.mark_goal(first_slot_ + property, goal); });
}

void HostedDevice::finish_write(const Write& write) {
  if (write.withheld && read(write.property).time == write.time) publish_goal(write);
  const auto finished = [&](Setting& setting) {
    const Reading shown = read(write.property);
    setting.on_finished(write.goal, shown.time == write.time ? Value{} : shown.value);
  };
  kept_.change(write.property, finished, /*even_if_unchanged=*/true);
  services_.publisher_thread.with(
      [&](Publisher& publisher) { publisher.mark_reached(first_slot_ + write.property); });
  show_doubts();
}

void HostedDevice::end_underway(const Outcome& end) {
  if (!underway_) return;
  Action action = *std::exchange(underway_, std::nullopt);
  has_ended_a_command_ = true;
  if (action.write && end.completion == Completion::finished) {
    finish_write(*action.write);
  } else if (action.write) {
    if (!obeying_) kept_.change(action.write->property, &Setting::on_given_up);
    if (driver_) kept_.change(action.write->property, &Setting::on_cut_short);
  }
  writer_.end(action.ticket, action.record, end, needs_of(action));
}

}  // namespace trainline::devices
