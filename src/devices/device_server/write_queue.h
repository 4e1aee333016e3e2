#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/time.h"

namespace trainline::devices {

// The thread that does the writing for all of a server's devices, in order. So a device can stop
// waiting for a disk that has stalled. Jobs must not throw. They are bounded by the devices, and by
// the commands that the server remembers.
class WriteThread {
 public:
  WriteThread();

  void post(std::function<void()> job);
  void drain();  // Waits for the jobs so far.

 private:
  void run(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any posted_;
  std::vector<std::function<void()>> jobs_;
  std::jthread thread_;
};

// One device's jobs on that thread. Any thread may call it.
class WriteQueue {
 public:
  explicit WriteQueue(WriteThread& thread) : thread_(thread) {}
  ~WriteQueue();  // Waits for them all.

  void post(std::function<void()> job);
  // Waits for the jobs so far, but holds up a stop for only a moment.
  void await();

  void on_stop_arrived();
  void on_stop_done();

 private:
  WriteThread& thread_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::uint64_t posted_ = 0;
  std::uint64_t done_ = 0;
  unsigned stops_ = 0;
  Instant patience_ends_{};
};

}  // namespace trainline::devices
