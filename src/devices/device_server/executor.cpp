#include "device_server/executor.h"

#include <algorithm>
#include <system_error>

namespace trainline::devices {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kMinWorkers = 2;
constexpr Duration kRound = 1ms;
constexpr Duration kIdleRound = 10ms;
constexpr Duration kSpareWorkerLife = 10s;

}  // namespace

Executor::Executor() {
  const std::lock_guard lock(*mutex_);
  add_workers(kMinWorkers);
  timekeeper_ = std::thread([this] { keep_time(); });
}

Executor::~Executor() { stop(24h); }

bool Executor::stop(Duration patience) {
  std::unique_lock lock(*mutex_);
  stopping_ = true;
  work_ready_.notify_all();
  clock_changed_.notify_all();
  const bool idle = worker_left_.wait_for(lock, patience, [this] { return workers_.empty(); });
  lock.unlock();
  if (timekeeper_.joinable()) timekeeper_.join();
  return idle;
}

void Executor::enqueue(Strand& strand, Job job, Instant now) {
  strand.jobs.push_back(std::move(job));
  if (!std::exchange(strand.scheduled, true)) ready_.push_back({&strand, now});
}

void Executor::post(Strand& strand, Job job) {
  {
    const std::lock_guard lock(*mutex_);
    enqueue(strand, std::move(job), Clock::now());
  }
  work_ready_.notify_one();
}

void Executor::post_first(Strand& strand, Job job) {
  {
    const std::lock_guard lock(*mutex_);
    strand.jobs.push_front(std::move(job));
    if (!std::exchange(strand.scheduled, true)) ready_.push_front({&strand, Clock::now()});
  }
  work_ready_.notify_one();
}

void Executor::post_after(Duration delay, Strand& strand, Job job) {
  const Instant due = Clock::now() + delay;
  const std::lock_guard lock(*mutex_);
  timers_.emplace(due, std::pair(&strand, std::move(job)));
  if (due + kRound < alarm_) clock_changed_.notify_one();
}

void Executor::add_workers(std::size_t count) {
  for (; count > 0 && workers_.size() < kMaxWorkers; --count) {
    const auto worker = workers_.emplace(workers_.end(), Worker{.since = Clock::now()});
    try {
      std::thread([this, worker, keep = mutex_] { work(worker); }).detach();
    } catch (const std::system_error&) {
      workers_.erase(worker);  // The system's limit on threads. Jobs wait for those that there are.
      return;
    }
  }
}

void Executor::work(std::list<Worker>::iterator self) {
  std::unique_lock lock(*mutex_);
  while (!stopping_) {
    if (ready_.empty()) {
      ++idle_;
      work_ready_.wait_for(lock, kSpareWorkerLife);
      --idle_;
      if (ready_.empty() && idle_ >= kMinWorkers && Clock::now() - self->since > kSpareWorkerLife) {
        break;
      }
      continue;
    }
    Strand& strand = *ready_.front().strand;
    ready_.pop_front();
    *self = {&strand, Clock::now()};
    {
      const Job job = std::move(strand.jobs.front());
      strand.jobs.pop_front();
      lock.unlock();
      job();
    }
    lock.lock();
    self->strand = nullptr;
    strand.scheduled = !strand.jobs.empty();
    if (strand.scheduled) ready_.push_back({&strand, Clock::now()});
  }
  workers_.erase(self);
  worker_left_.notify_all();
}

// More threads help only if those that there are sit in long jobs, not if they lack CPU time.
void Executor::relieve(Instant now) {
  if (ready_.empty()) return;
  if (idle_ > 0) {
    const bool late = now - ready_.front().since >= 2 * kRound;
    late ? work_ready_.notify_all() : work_ready_.notify_one();
  } else if (std::ranges::all_of(workers_, [&](const Worker& worker) {
               return worker.strand != nullptr && now - worker.since >= kRound;
             })) {
    add_workers(std::min(ready_.size(), workers_.size() / 2 + 1));
  }
}

void Executor::keep_time() {
  std::unique_lock lock(*mutex_);
  while (!stopping_) {
    const Instant now = Clock::now();
    while (!timers_.empty() && timers_.begin()->first <= now) {
      auto timer = timers_.extract(timers_.begin());
      enqueue(*timer.mapped().first, std::move(timer.mapped().second), now);
    }
    relieve(now);
    alarm_ = now + (ready_.empty() ? kIdleRound : kRound);
    if (!timers_.empty()) alarm_ = std::clamp(timers_.begin()->first, now + kRound, alarm_);
    clock_changed_.wait_until(lock, alarm_);
  }
}

std::vector<std::string> Executor::blocked_for(Duration span) {
  const std::lock_guard lock(*mutex_);
  std::vector<std::string> names;
  for (const Worker& worker : workers_) {
    if (worker.strand != nullptr && Clock::now() - worker.since >= span) {
      names.push_back(*worker.strand->name);
    }
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace trainline::devices
