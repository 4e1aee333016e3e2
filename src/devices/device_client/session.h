#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <thread>
#include <unordered_map>

#include "device_bus/bus.h"
#include "device_client/feed.h"
#include "device_client/requester.h"
#include "protocol/awake_clock.h"

namespace trainline::devices {

// A subscription's feeds, and the events that its reader has not taken yet.
struct Mailbox {
  std::map<std::uint64_t, Feed> feeds;
  std::vector<Event> events;
  std::size_t weighed = 0;  // How many of the events `bytes` counts.
  std::size_t bytes = 0;
  Instant taken_at{};  // When its reader last asked for events.
  bool closed = false;
  std::condition_variable changed;
  std::function<void()> on_events;
};

// Runs a client's protocol logic on the real brokers and clocks. Any thread may call it.
class Session {
 public:
  // Past this, a mailbox's feeds stop asking for more.
  static constexpr std::size_t kMailboxBytes = 16 << 20;
  // Past this, they ask for no more current values, as long as its reader is at work.
  static constexpr std::size_t kBusyBytes = 256 << 10;

  // True in the child of a process that has had a session. It has nats.c's state but not its
  // threads, so it can neither use nor destroy a session, nor make one.
  static bool forked();
  static void refuse_if_forked();  // Throws Error.

  explicit Session(const Config& config);
  ~Session();

  void submit(std::string server, Query query, Duration timeout, Requester::Done done);

  void open(Mailbox& mailbox, std::vector<Feed::Plan>&& plans);
  void close(Mailbox& mailbox);
  void take(Mailbox& mailbox, std::vector<Event>& events, Duration timeout);
  [[nodiscard]] bool settled(const Mailbox& mailbox);

 private:
  using Effects = Requester::Effects;

  void on_messages(std::vector<Message> messages);
  void tick();
  // Runs `step` on a feed, and tells the reader of what came of it.
  template <class Step>
  void with_feed(std::uint64_t stream, Effects& effects, Step step);
  void perform(std::unique_lock<std::mutex>& lock, Effects effects);
  Instant awake() { return awake_clock_.read(boot_clock()); }

  std::mutex mutex_;
  Requester requester_;
  std::unordered_map<std::uint64_t, std::pair<Mailbox*, Feed*>> streams_;
  std::uint64_t last_stream_ = 0;
  AwakeClock awake_clock_;  // For feeds, so that a pause of this process makes no server stale.
  std::vector<std::function<void()>> calls_;
  bool performing_ = false;
  std::condition_variable_any tick_wait_;
  Bus bus_;
  std::jthread ticker_;
};

}  // namespace trainline::devices
