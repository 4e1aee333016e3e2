#include "device_server/device_writer.h"

#include <atomic>
#include <memory>
#include <stdexcept>
#include <utility>

#include "device_server/commands/command_checks.h"

namespace trainline::devices {
namespace {

constexpr Duration kPatienceForReadings = 15s;
constexpr const char* kStalled = "its server's disk has stalled";

// The hardware has acted whatever the disk does, so the command stays applied.
Outcome not_stored(const std::string& cause) {
  return {Status::done, "it may not survive a restart: " + cause, Completion::unknown};
}

SettingsCopy::Done on_copy(std::function<void(const Outcome&)> finish) {
  return [finish = std::move(finish)](bool copied) {
    finish(copied ? Outcome{}
                  : Outcome{Status::done, "it is on one disk only, as no control node took a copy",
                            Completion::unknown});
  };
}

}  // namespace

DeviceWriter::DeviceWriter(const Services& services, const Group& group, const std::string& device,
                           Executor::Strand& strand)
    : services_(services),
      group_(group),
      device_(device),
      strand_(strand),
      kept_(
          group, [this] { writes_.post([this] { write_values(); }); },
          [this] { services_.disk_watch.on_change(); }) {}

void DeviceWriter::have_copied(const KeptValues::Values& values) const {
  for (const auto& [name, value] : values) {
    const bool is_property = name.find(' ') == std::string::npos;
    if (!is_property || (group_.find(name) && group_.starts_with_stored_values)) {
      services_.settings_copy.note(device_, name, value);
    }
  }
}

void DeviceWriter::write_values() {
  const KeptValues::Values values = kept_.take_unwritten();
  have_copied(values);
  failure_ = try_write([&] { services_.settings.store(device_, values, std::nullopt); });
}

std::string DeviceWriter::try_write(const std::function<void()>& write) const {
  try {
    write();
  } catch (const std::runtime_error& error) {
    services_.on_disk_failure(error.what());
    return error.what();
  }
  return {};
}

void DeviceWriter::secure() {
  if (writes_.await() || !group_.confirms_settings || !group_.starts_with_stored_values) return;
  services_.settings_copy.overtakers().deposit(
      device_, [this](std::int64_t number) { return kept_.number_unwritten(number); });
}

void DeviceWriter::on_stop_arrived() {
  writes_.on_stop_arrived();
  writes_.post([this] { services_.stop_mark.note_stop(); });
}

void DeviceWriter::refuse(const CommandQueue::Refused& refused) {
  const Outcome& outcome = refused.outcome;
  const Command& command = refused.entry.command;
  const auto answer = [finish = once(refused.entry.ticket), outcome] { finish(outcome); };
  if (outcome.too_close_to_tell) return answer();
  const CommandRecord record{std::chrono::system_clock::now(), command.who, summarise(command),
                             outcome.status, outcome.cause};
  writes_.offer([this, record, answer] {
    try_write([&] { services_.settings.store(device_, {}, record); });
    answer();
  });
  services_.executor.post_after(WriteThread::kPatience, strand_, answer);
}

void DeviceWriter::log(std::string_view event, const CommandGate::Ticket& ticket,
                       const Command& command, WallTime time) {
  if (!group_.applied_log) return;
  writes_.offer([=, this] { services_.applied_log.write(event, ticket, command, time); });
  writes_.await();
}

void DeviceWriter::answer(const CommandGate::Ticket& ticket, CommandRecord record,
                          const Outcome& outcome, Needs needs, std::optional<Duration> due) {
  writes_.offer([this, record = std::move(record)] {
    try_write([&] { services_.settings.store(device_, {}, record); });
  });
  settle_when_kept(ticket, outcome, needs, true, due);
}

void DeviceWriter::end(const CommandGate::Ticket& ticket, CommandRecord record,
                       const Outcome& outcome, Needs needs) {
  writes_.offer([this, outcome, record = std::move(record)] {
    try_write([&] { services_.settings.store_end(device_, record, outcome); });
  });
  settle_when_kept(ticket, outcome, needs, false, std::nullopt);
}

DeviceWriter::Finish DeviceWriter::once(const CommandGate::Ticket& ticket) const {
  return [&settle = services_.settle, ticket,
          called = std::make_shared<std::atomic_flag>()](const Outcome& outcome) {
    if (!called->test_and_set()) settle(ticket, outcome);
  };
}

void DeviceWriter::settle_when_kept(const CommandGate::Ticket& ticket, const Outcome& outcome,
                                    Needs needs, bool is_first, std::optional<Duration> due) {
  const bool finished =
      outcome.status == Status::done && outcome.completion == Completion::finished;
  if (needs == Needs::stop_mark || needs == Needs::stop_mark_and_readings) {
    // The end of a stop goes this way too, so as not to overtake its first answer.
    const bool waits = finished && !is_first && needs == Needs::stop_mark_and_readings;
    return writes_.post(services_.stop_mark.answer_when_kept([this, ticket, outcome, waits] {
      waits ? finish_after_readings(once(ticket), std::nullopt) : services_.settle(ticket, outcome);
    }));
  }
  const auto say_storing = [this, ticket, is_first] {
    if (is_first) services_.settle(ticket, {.completion = Completion::storing});
  };
  if (finished && needs == Needs::value) {
    const bool posted = writes_.offer([this, ticket, say_storing, due] {
      if (!failure_.empty()) return services_.settle(ticket, not_stored(failure_));
      say_storing();
      finish_after_value(once(ticket), due);
    });
    if (!posted) services_.settle(ticket, not_stored(kStalled));
    return;
  }
  writes_.await();
  if (finished && needs == Needs::readings) {
    say_storing();
    return finish_after_readings(once(ticket), due);
  }
  services_.settle(ticket, outcome);
  if (needs == Needs::nothing || outcome.underway()) return;
  // Nobody waits for it, but it is synced and copied at once.
  writes_.offer([this] { finish_after_value([](const Outcome&) {}, std::nullopt); });
}

void DeviceWriter::finish_after_value(const Finish& finish, std::optional<Duration> due) {
  services_.syncer.await([this, finish, due](const std::string& failure) {
    if (!failure.empty()) finish(not_stored(failure));
    services_.settings_copy.await(device_, on_copy(finish));
    if (!due) return;
    services_.executor.post_after(*due - services_.uptime(), strand_, [this, finish] {
      services_.settings_copy.deposit(device_, on_copy(finish));
    });
  });
}

// A script that drives a motor must not wait for ever on a sick disk.
void DeviceWriter::finish_after_readings(const Finish& finish, std::optional<Duration> due) {
  services_.executor.post_after(kPatienceForReadings - services_.write_thread.lag(), strand_,
                                [finish] { finish(not_stored(kStalled)); });
  writes_.offer([this, finish, due] { finish_after_value(finish, due); });
}

}  // namespace trainline::devices
