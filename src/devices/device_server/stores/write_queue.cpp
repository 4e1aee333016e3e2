#include "device_server/stores/write_queue.h"

#include <algorithm>
#include <future>
#include <memory>
#include <utility>

namespace trainline::devices {
namespace {

constexpr Duration kPatienceOfAStop = 100ms;
constexpr std::size_t kMostJobs = 200'000;

}  // namespace

WriteThread::WriteThread() : thread_([this](const std::stop_token& stop) { run(stop); }) {}

void WriteThread::post(std::function<void()> job) {
  const std::lock_guard lock(mutex_);
  jobs_.push_back({std::chrono::steady_clock::now(), std::move(job)});
  posted_.notify_one();
}

void WriteThread::drain() {
  const auto reached = std::make_shared<std::promise<void>>();
  const std::future<void> drained = reached->get_future();
  post([reached] { reached->set_value(); });
  drained.wait();
}

Duration WriteThread::lag() {
  const std::lock_guard lock(mutex_);
  return jobs_.empty() ? Duration{} : std::chrono::steady_clock::now() - jobs_.front().posted;
}

bool WriteThread::is_full() {
  const std::lock_guard lock(mutex_);
  return jobs_.size() >= kMostJobs;
}

void WriteThread::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (posted_.wait(lock, stop, [this] { return !jobs_.empty(); })) {
    const std::function<void()> job = std::move(jobs_.front().run);
    lock.unlock();
    job();
    lock.lock();
    jobs_.pop_front();
  }
}

WriteQueue::~WriteQueue() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return done_ == posted_; });
}

void WriteQueue::post(std::function<void()> job) {
  const std::lock_guard lock(mutex_);
  ++posted_;
  thread_.post([this, job = std::move(job)] {
    job();
    const std::lock_guard relock(mutex_);
    ++done_;
    changed_.notify_all();
  });
}

bool WriteQueue::offer(std::function<void()> job) {
  if (thread_.is_full()) return false;
  post(std::move(job));
  return true;
}

bool WriteQueue::await() {
  const Instant stalled = std::chrono::steady_clock::now() + WriteThread::kPatience - thread_.lag();
  std::unique_lock lock(mutex_);
  const auto written = [this, wanted = posted_] { return done_ >= wanted; };
  changed_.wait_until(lock, stalled, [&] { return written() || stops_ != 0; });
  return changed_.wait_until(lock, std::min(stalled, patience_ends_), written);
}

void WriteQueue::on_stop_arrived() {
  const std::lock_guard lock(mutex_);
  if (stops_++ == 0) patience_ends_ = std::chrono::steady_clock::now() + kPatienceOfAStop;
  changed_.notify_all();
}

void WriteQueue::on_stop_done() {
  const std::lock_guard lock(mutex_);
  --stops_;
}

}  // namespace trainline::devices
