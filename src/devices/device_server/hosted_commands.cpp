// How a hosted device takes a command, passes it to its driver, and sees it to its end.

#include <algorithm>
#include <utility>

#include "device_protocol/first_value.h"
#include "device_protocol/values.h"
#include "device_server/commands/command_checks.h"
#include "device_server/hosted_device.h"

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

}  // namespace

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
