#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "device_protocol/directory.h"
#include "device_server/applied_log.h"
#include "device_server/command_queue.h"
#include "device_server/executor.h"
#include "device_server/groups.h"
#include "device_server/publisher_thread.h"
#include "device_server/settings_copy.h"
#include "device_server/stop_mark.h"
#include "device_server/syncer.h"
#include "device_server/write_queue.h"

namespace trainline::devices {

// What a server lends its devices.
struct Services {
  PublisherThread& publisher_thread;
  Executor& executor;
  SettingsStore& settings;
  SettingsCopy& settings_copy;
  Syncer& syncer;  // Of the settings.
  StopMark& stop_mark;
  AppliedLog& applied_log;
  WriteThread& write_thread;
  std::function<Duration()> uptime;
  std::function<void(const CommandGate::Ticket&, Outcome)> settle;
  std::function<void(const std::string&)> on_disk_failure;
};

// One device in its server. It owns the driver, checks each command before the driver sees it, and
// publishes and stores what comes of it.
class HostedDevice final : public Context {
 public:
  HostedDevice(const Services& services, const Group& group, const Directory::Entry& entry,
               const SettingsStore::Values& stored);
  ~HostedDevice() override { close(); }

  // Replaces the stored values that it was made with, before the server has published any.
  void restore(const SettingsStore::Values& stored);
  // Makes the driver, on the executor, and then calls `started`.
  void start(std::function<void()> started);
  // Settles the ticket, now or later.
  void submit(const CommandGate::Ticket& ticket, Command command);

  // Ends the driver, none of whose calls may be running or run later.
  void close();

  // Shows the state UNKNOWN until the driver's present call has returned.
  void mark_blocked();

  [[nodiscard]] const Group& group() const { return group_; }
  [[nodiscard]] Reading read(std::uint32_t property) const;
  [[nodiscard]] History recall(const Recall& query) const;
  [[nodiscard]] std::shared_ptr<const Image> image() const;

  [[nodiscard]] const std::string& name() const override { return name_; }
  [[nodiscard]] unsigned index() const override { return index_; }
  [[nodiscard]] Value value(std::string_view property) const override;
  void publish(std::string_view property, Value value) override;
  void publish_image(Image image) override;
  void after(Duration delay, std::function<void()> job) override;
  [[nodiscard]] State state() const override { return state_; }
  void set_state(State state) override;
  void remember(std::string_view property) override;
  void finish() override;
  void interrupt(std::string cause) override;
  void abandon(std::string cause) override;
  void set_status(std::string_view status) override;
  void set_alarm(Alarm alarm) override;
  void publish_writes_myself() override { publishes_writes_ = false; }
  void require_wanted() override;
  void rely_on(std::string_view property, std::shared_ptr<const LastHeard> source) override;
  void set_reached(std::string_view property, Value value) override;

 private:
  struct Write {
    std::uint32_t property = 0;
    WallTime time;                  // The property has another once its driver has published it.
    std::optional<Value> withheld;  // Its goal, if the driver showed a step towards that instead.
  };

  // Returns its first values.
  std::vector<Value> take_over(const SettingsStore::Values& stored);
  void have_copied(const SettingsStore::Values& values) const;
  void make_driver();
  void run_next();
  void run(const CommandGate::Ticket& ticket, const Command& command);
  Outcome drive(const CommandGate::Ticket& ticket, const Command& command,
                SettingsStore::Values& to_store);
  void hold_lock(const std::string& name, Duration life);
  void watch_lock();
  void settle_doubtful_lock();
  void break_down(const std::string& cause);
  void cut_short(Completion completion, std::string cause);
  void publish_write(Write write, const Value& goal, Progress progress);
  void doubt_goal(std::uint32_t property, const Value& goal);
  void finish_write(const Write& write);
  // `halted` says that the hardware is not meant to reach its goal.
  void leave_write(const Write& write, bool halted);
  void forget_overtaken_ramps();
  void end_underway(const Outcome& end);
  [[nodiscard]] std::string lapse() const;
  void log(std::string_view event, const CommandGate::Ticket& ticket, const Command& command,
           WallTime time);

  // These three only in a job of `writes_`. The first returns why it failed, if it did.
  std::string store(const SettingsStore::Values& values,
                    const std::optional<CommandRecord>& command);
  void store_end(const Outcome& end);
  void finish_when_stored(const CommandGate::Ticket& ticket, const std::string& failure,
                          std::optional<Duration> copy_due = {});

  void finish_after_readings(const CommandGate::Ticket& ticket, std::optional<Duration> due = {});
  // Has what it has stored synced and copied at once. `copy_due` is an uptime, after which `done`
  // waits only for the disk.
  void secure(const Syncer::Done& done, std::optional<Duration> copy_due = {});

  void show(Common property, std::string_view text);
  void update_alarm();
  [[nodiscard]] std::uint32_t require(std::string_view property) const;

  const Services& services_;
  const Group& group_;
  std::string name_;
  unsigned index_;
  std::uint32_t first_slot_ = 0;
  Executor::Strand strand_{&name_};
  std::atomic<bool> started_ = false;
  std::atomic<bool> blocked_ = false;
  std::atomic<unsigned> generation_ = 0;  // Jobs of a driver that has thrown do not run.
  std::atomic<Alarm> driver_alarm_ = Alarm::none;

  mutable std::mutex mutex_;  // For the queue and the image, and for working out the alarm.
  CommandQueue queue_{services_.stop_mark.before_start()};
  std::shared_ptr<const Image> image_;

  // Only on the strand.
  std::unique_ptr<Driver> driver_;
  State state_ = State::init;
  bool publishes_writes_ = true;
  std::optional<CommandGate::Ticket> underway_;
  std::optional<Write> underway_write_;
  std::optional<Write> beginning_write_;  // While drive() runs.
  // By property, for settings whose last write is underway or was halted: their values from before.
  std::map<std::uint32_t, Value> before_ramp_;
  std::map<std::uint32_t, Value> halted_goals_;  // Of those among them that were halted.
  std::uint64_t remembered_ = 0;                 // Counts the driver's calls of remember().
  std::uint64_t remembered_before_underway_ = 0;
  std::string lock_;
  Duration lock_until_{};  // Uptime.
  // A stored lock that had ended by the clock as the server started, which may have been wrong.
  std::optional<std::pair<std::string, double>> doubtful_lock_;  // With its end in Unix seconds.
  bool watching_lock_ = false;

  // Only in jobs of `writes_`. They also send the answers, each after what it relies on is written.
  CommandRecord underway_record_;
  std::optional<std::string> underway_stored_;  // If it wrote a setting: what store() said.
  WriteQueue writes_{services_.write_thread};
};

}  // namespace trainline::devices
