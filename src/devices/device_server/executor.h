#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/time.h"

namespace trainline::devices {

// Runs each device's jobs in order, on shared threads. Unlike an Asio pool, it adds threads when
// jobs block, so no number of stuck drivers up to kMaxWorkers holds up another device.
class Executor {
 public:
  using Job = std::function<void()>;  // Must not throw.

  struct Strand {
    const std::string* name = nullptr;
    std::list<Job> jobs;
    bool scheduled = false;
  };

  static constexpr std::size_t kMaxWorkers = 4096;

  Executor();
  ~Executor();  // Waits for the jobs that are running.

  void post(Strand& strand, Job job);
  // Ahead of the strand's waiting jobs and, if it had none, of the other strands.
  void post_first(Strand& strand, Job job);
  // Timers fire in rounds, a millisecond apart.
  void post_after(Duration delay, Strand& strand, Job job);

  // Begins no more jobs. False if some still run after `patience`.
  bool stop(Duration patience);
  // The strands whose present job has run for this long, sorted.
  [[nodiscard]] std::vector<std::string> blocked_for(Duration span);

 private:
  struct Ready {
    Strand* strand;
    Instant since;
  };
  struct Worker {
    Strand* strand = nullptr;
    Instant since{};
  };

  void enqueue(Strand& strand, Job job, Instant now);
  void add_workers(std::size_t count);
  void work(std::list<Worker>::iterator self);
  void keep_time();
  void relieve(Instant now);

  // Shared with the workers, which are detached and unlock it as their last act.
  std::shared_ptr<std::mutex> mutex_ = std::make_shared<std::mutex>();
  std::condition_variable work_ready_;
  std::condition_variable clock_changed_;
  std::condition_variable worker_left_;
  std::deque<Ready> ready_;
  std::multimap<Instant, std::pair<Strand*, Job>> timers_;
  std::list<Worker> workers_;
  std::size_t idle_ = 0;
  Instant alarm_{};  // When the timekeeper will wake.
  bool stopping_ = false;
  std::thread timekeeper_;
};

}  // namespace trainline::devices
