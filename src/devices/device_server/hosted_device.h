#pragma once

#include <atomic>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "device_protocol/directory.h"
#include "device_server/commands/device_lock.h"
#include "device_server/device_writer.h"
#include "device_server/publishing/call_watch.h"

namespace trainline::devices {

// One device in its server. It owns the driver, checks each command before the driver sees it, and
// publishes and stores what comes of it.
//
// The driver's life is in hosted_device.cpp, and the rest in hosted_commands.cpp and
// hosted_values.cpp.
class HostedDevice final : public Context {
 public:
  static constexpr Duration kBlockedAfter = 3s;

  HostedDevice(const Services& services, const Group& group, const Directory::Entry& entry,
               const SettingsStore::Values& stored);
  ~HostedDevice() override { close(); }

  // Replaces the stored values that it was made with, before the server has published any.
  void restore(const SettingsStore::Values& stored);
  // Takes stored values that have come to light since, as far as it still doubts its own.
  void adopt(SettingsStore::Values missed);
  // Makes the driver, on the executor, and then calls `started`.
  void start(std::function<void()> started);
  // Settles the ticket, now or later.
  void submit(const CommandGate::Ticket& ticket, Command command);

  // Shows the state UNKNOWN for good, as the driver is about to stop looking at its hardware.
  void retire();
  // Ends the driver, none of whose calls may be running or run later.
  void close();
  // Likewise, but as a job of another executor than its calls had.
  std::future<void> close_on(Executor& executor);

  // Shows the state UNKNOWN until the driver's present call has returned, unless that call has
  // itself set the state lately.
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
  using Needs = DeviceWriter::Needs;

  // How a write is shown to clients. What a restart makes of it is its Setting's business.
  struct Write {
    std::uint32_t property = 0;
    Value goal;
    WallTime time;          // The property has another once its driver has published it.
    bool withheld = false;  // The driver showed a step towards the goal, so that is not shown yet.
  };
  // A command that has reached its turn.
  struct Action {
    CommandGate::Ticket ticket;
    CommandRecord record;
    Needs needs = Needs::nothing;
    std::uint64_t changes_before = 0;  // Of the kept values.
    std::optional<Write> write;
    bool is_stop = false;
  };

  static WallTime wall_clock();
  static std::string current_exception_text();
  static bool has_alarm_limits(const Property& property);

  // Returns its first values.
  std::vector<Value> take_over(const SettingsStore::Values& stored);
  void adopt_when_idle(const SettingsStore::Values& missed);
  void make_driver();
  void hold_back(bool held);
  void show_doubts();
  void begin_call();
  void break_down(const std::string& cause, bool in_command = false);

  void run_next();
  void await_end_of_stop(CommandQueue::Entry entry);
  void run(const CommandGate::Ticket& ticket, const Command& command);
  [[nodiscard]] bool gives_first_value(const Command& command) const;
  [[nodiscard]] std::string obstacle_to_first_value(const Command& command) const;
  Outcome give_first_value(Action& action, const Command& command);
  Outcome reset();
  Outcome drive(Action& action, const Command& command);
  Progress call_driver(Action& action, const Command& command);
  [[nodiscard]] Needs needs_of(const Action& action) const;
  [[nodiscard]] std::string lapse() const;

  void publish_write(Write& write, Progress progress);
  void publish_goal(const Write& write);
  void doubt_goal(std::uint32_t property, const Value& goal);
  void finish_write(const Write& write);
  void end_underway(const Outcome& end);
  void tell_setting(Setting& setting, std::uint32_t property, const Value& shown);

  [[nodiscard]] DeviceLock::Now now() const;
  void watch_lock();

  void show(Common property, std::string_view text);
  void update_alarm();
  [[nodiscard]] std::uint32_t require(std::string_view property) const;

  // The device whose driver this thread has called last.
  static inline thread_local const HostedDevice* calling_ = nullptr;

  const Services& services_;
  const Group& group_;
  std::string name_;
  unsigned index_;
  std::uint32_t first_slot_ = 0;
  Executor::Strand strand_{&name_};
  Executor::Strand closing_strand_{&name_};
  std::atomic<bool> started_ = false;
  std::atomic<bool> blocked_ = false;
  std::atomic<Instant> state_set_at_{};
  std::atomic<bool> exiting_ = false;
  std::atomic<std::thread::id> in_command_{};  // Runs the driver's call(), for any but a stop.
  std::atomic<unsigned> generation_ = 0;       // Jobs of a driver that has thrown do not run.
  std::atomic<Alarm> driver_alarm_ = Alarm::none;
  // By property: readings that the present driver has yet to publish.
  std::vector<std::atomic<bool>> unpublished_;
  CallWatch calls_{services_.publisher_thread};

  mutable std::mutex mutex_;  // For what follows, and for working out the alarm.
  CommandQueue queue_{services_.stop_mark.before_start()};
  std::shared_ptr<const Image> image_;
  bool retired_ = false;

  // Only on the strand.
  std::unique_ptr<Driver> driver_;
  State state_ = State::init;
  bool publishes_writes_ = true;
  bool obeying_ = false;    // A client's command is being applied.
  bool held_back_ = false;  // It gets no driver until its settings are confirmed.
  std::string shown_doubts_;
  std::map<std::uint32_t, Value> before_call_;  // Settings that the present call has shown.
  bool has_ended_a_command_ = false;            // Likewise of that call.
  std::optional<Action> underway_;
  std::vector<CommandGate::Ticket> awaiting_stop_;  // Until a later command has overtaken them.
  DeviceLock lock_;
  bool watching_lock_ = false;

  DeviceWriter writer_{services_, group_, name_, strand_};
  KeptValues& kept_ = writer_.kept();
};

}  // namespace trainline::devices
