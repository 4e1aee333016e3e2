#include "device_server/publishing/publisher_thread.h"

#include "device_bus/bus.h"

namespace trainline::devices {
namespace {

constexpr Duration kBatchEvery = 2ms;
constexpr Duration kIdleFlushEvery = PauseWatch::kShortestPause / 3;
constexpr Duration kRecordAllEvery = 10min;

}  // namespace

void PublisherThread::start(Sinks sinks) {
  const std::lock_guard lock(mutex_);
  sinks_ = std::move(sinks);
  sinks_.record(publisher_.latest());
  thread_ = std::thread([this] { run(); });
}

void PublisherThread::stop() {
  with([this](Publisher&) { stopping_ = true; });
  if (thread_.joinable()) thread_.join();
}

void PublisherThread::publish(std::uint32_t slot, Value value) {
  with([&](Publisher& publisher) {
    publisher.publish(slot, std::move(value), std::chrono::system_clock::now());
  });
}

Reading PublisherThread::read(std::uint32_t slot) {
  const std::lock_guard lock(mutex_);
  return publisher_.latest()[slot].reading;
}

void PublisherThread::record_now() {
  const std::lock_guard lock(mutex_);
  record();
}

void PublisherThread::record_all() {
  const std::lock_guard lock(mutex_);
  record();
  sinks_.record(publisher_.latest_in_history());
}

void PublisherThread::record() {
  std::vector<Change> changes = publisher_.take_doubt_marks();
  publisher_.copy_since(std::exchange(recorded_, publisher_.head()), changes);
  sinks_.record(std::move(changes));
}

void PublisherThread::run() {
  Instant record_all_at = boot_clock() + kRecordAllEvery;
  for (bool last = false; !last; std::this_thread::sleep_for(kBatchEvery)) {
    std::unique_lock lock(mutex_);
    wake_.wait_for(lock, kIdleFlushEvery, [this] { return dirty_; });
    dirty_ = false;
    last = stopping_;
    const Instant now = boot_clock();
    record();
    if (now >= record_all_at) {
      sinks_.record(publisher_.latest_in_history());
      record_all_at = now + kRecordAllEvery;
    }
    Outbox out = publisher_.flush(now, std::chrono::system_clock::now());
    lock.unlock();
    sinks_.send(std::move(out));
  }
}

}  // namespace trainline::devices
