#include "console/standby.h"

#include <spdlog/spdlog.h>

namespace trainline::console {

Standby::Standby(std::function<void(const Wanted&)> work)
    : work_(std::move(work)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Standby::want() {
  const std::lock_guard lock(mutex_);
  until_ = std::chrono::steady_clock::now() + kLinger;
  woken_.notify_one();
}

void Standby::run(const std::stop_token& stop) {
  const Wanted wanted = [&] {
    const std::lock_guard lock(mutex_);
    return is_due() && !stop.stop_requested();
  };
  std::unique_lock lock(mutex_);
  while (woken_.wait(lock, stop, [this] { return is_due(); }) && !stop.stop_requested()) {
    lock.unlock();
    try {
      work_(wanted);
      lock.lock();
    } catch (const std::exception& error) {
      spdlog::error("{}", error.what());
      lock.lock();
      woken_.wait_for(lock, stop, 1s, [] { return false; });
    }
  }
}

}  // namespace trainline::console
