#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "device_server/publishing/publisher.h"

namespace trainline::devices {

// The publisher with a lock, the real clocks, and the one thread that sends its streams, in order.
// A change goes out at once after a lull, and otherwise in a batch within two milliseconds.
class PublisherThread {
 public:
  struct Sinks {
    std::function<void(Outbox)> send;
    std::function<void(std::vector<Change>)> record;  // Every change, and now and then all values.
  };

  explicit PublisherThread(Incarnation incarnation) : publisher_(incarnation, {}) {}
  ~PublisherThread() { stop(); }

  void start(Sinks sinks);
  void stop();  // Sends and records what is left.

  void publish(std::uint32_t slot, Value value);
  Reading read(std::uint32_t slot);
  // Hands the changes so far to `record` without waiting for the next batch.
  void record_now();
  void record_all();  // The current values.

  // Runs `action` on the publisher, and then has it flushed.
  template <class Action>
  auto with(Action action) {
    const std::lock_guard lock(mutex_);
    if (!std::exchange(dirty_, true)) wake_.notify_one();
    return action(publisher_);
  }

 private:
  void run();
  void record();

  std::mutex mutex_;
  std::condition_variable wake_;
  Publisher publisher_;
  Sinks sinks_;
  std::uint64_t recorded_ = 0;
  bool dirty_ = false;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace trainline::devices
