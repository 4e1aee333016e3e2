#include "device_server/stores/syncer.h"

#include <system_error>
#include <utility>

#include "base/time.h"

namespace trainline::devices {

Syncer::Syncer(std::function<void()> sync)
    : sync_(std::move(sync)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Syncer::await(Done done) {
  const std::lock_guard lock(mutex_);
  waiting_.push_back(std::move(done));
  wake_.notify_one();
}

std::string Syncer::failure() {
  const std::lock_guard lock(mutex_);
  return failure_;
}

void Syncer::run(const std::stop_token& stop) {
  // Never cleared: the kernel drops pages that it failed to write, and a later sync then succeeds.
  std::string lasting;
  std::unique_lock lock(mutex_);
  for (bool last = false; !last;) {
    wake_.wait_for(lock, stop, 1s, [this] { return !waiting_.empty(); });
    last = stop.stop_requested();
    const std::vector<Done> served = std::exchange(waiting_, {});
    lock.unlock();
    std::string failure = lasting;
    try {
      sync_();
    } catch (const std::system_error& error) {
      failure = lasting = error.what();
    } catch (const std::runtime_error& error) {
      failure = error.what();
    }
    for (const Done& done : served) done(failure);
    lock.lock();
    failure_ = failure;
  }
}

}  // namespace trainline::devices
