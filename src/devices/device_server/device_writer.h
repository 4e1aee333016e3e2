#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "device_server/commands/command_queue.h"
#include "device_server/services.h"
#include "device_server/settings/kept_values.h"

namespace trainline::devices {

// Writes one device's values and commands, and sends each answer after what it relies on. A disk
// that has stalled holds up no driver, but no command that has changed what is kept can finish.
class DeviceWriter {
 public:
  // What must be kept before a command is answered.
  enum class Needs : std::uint8_t {
    nothing,
    stop_mark,
    readings,  // What its driver has remembered or shown. Its end is unknown if they take too long.
    value,     // It writes a setting or a lock.
    stop_mark_and_readings,
  };

  DeviceWriter(const Services& services, const Group& group, const std::string& device,
               Executor::Strand& strand);

  KeptValues& kept() { return kept_; }
  void have_copied(const KeptValues::Values& values) const;

  // These two from any thread. They do not wait.
  void on_stop_arrived();
  void refuse(const CommandQueue::Refused& refused);

  // These two from any thread. The second lets the values so far outlive the process, if the device
  // confirms its settings: what the disk is late for goes to the control nodes.
  void await() { writes_.await(); }
  void secure();

  // The rest only on the strand.
  void on_stop_done() { writes_.on_stop_done(); }
  void log(std::string_view event, const CommandGate::Ticket& ticket, const Command& command,
           WallTime time);
  // `due` is an uptime, after which the command no longer waits for etcd alone to take the copy.
  void answer(const CommandGate::Ticket& ticket, CommandRecord record, const Outcome& outcome,
              Needs needs, std::optional<Duration> due);
  // Of a command that was answered as underway.
  void end(const CommandGate::Ticket& ticket, CommandRecord record, const Outcome& outcome,
           Needs needs);

 private:
  using Finish = std::function<void(const Outcome&)>;

  [[nodiscard]] Finish once(const CommandGate::Ticket& ticket) const;
  void settle_when_kept(const CommandGate::Ticket& ticket, const Outcome& outcome, Needs needs,
                        bool is_first, std::optional<Duration> due);
  void finish_after_value(const Finish& finish, std::optional<Duration> due);
  void finish_after_readings(const Finish& finish, std::optional<Duration> due);
  void write_values();
  // Returns why it failed, if it did.
  std::string try_write(const std::function<void()>& write) const;

  const Services& services_;
  const Group& group_;
  const std::string& device_;
  Executor::Strand& strand_;
  KeptValues kept_;
  std::string failure_;  // Of the last write of values. Only in jobs of `writes_`.
  WriteQueue writes_{services_.write_thread};
};

}  // namespace trainline::devices
