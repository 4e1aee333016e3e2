#include "device_server/hosted_device.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <chrono>
#include <utility>

namespace trainline::devices {

WallTime HostedDevice::wall_clock() { return std::chrono::system_clock::now(); }

std::string HostedDevice::current_exception_text() {
  try {
    throw;
  } catch (const std::exception& error) {
    return fmt::format("{:.1000}", error.what());
  } catch (...) {
    return "its driver threw something that is no std::exception";
  }
}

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
  calling_ = this;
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

}  // namespace trainline::devices
