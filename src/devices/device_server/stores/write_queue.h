#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace trainline::devices {

// The thread that does the writing for all of a server's devices, in order. So a device can stop
// waiting for a disk that has stalled. Jobs must not throw.
class WriteThread {
 public:
  // No device waits for a disk that is further behind than this.
  static constexpr Duration kPatience = 500ms;

  WriteThread();

  void post(std::function<void()> job);
  void drain();  // Waits for the jobs so far.
  // The age of the oldest job that has not ended.
  [[nodiscard]] Duration lag();
  // No job should then be posted that each command would add to.
  [[nodiscard]] bool is_full();

 private:
  struct Job {
    Instant posted;
    std::function<void()> run;
  };

  void run(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any posted_;
  std::deque<Job> jobs_;
  std::jthread thread_;
};

// One device's jobs on that thread. Any thread may call it.
class WriteQueue {
 public:
  explicit WriteQueue(WriteThread& thread) : thread_(thread) {}
  ~WriteQueue();  // Waits for them all.

  void post(std::function<void()> job);
  bool offer(std::function<void()> job);  // Drops it if the thread is full.
  // Waits for the jobs so far, unless the disk has stalled. It holds up a stop for only a moment.
  // Returns whether they have ended.
  bool await();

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
