#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace trainline::console {

// A thread that works only while somebody wants it to, and otherwise sleeps.
class Standby {
 public:
  static constexpr Duration kLinger = 10s;

  // `work` should return soon after `wanted` says no. If it throws, it is begun again.
  using Wanted = std::function<bool()>;
  explicit Standby(std::function<void(const Wanted&)> work);

  // Keeps the work going for kLinger from now.
  void want();

 private:
  void run(const std::stop_token& stop);
  [[nodiscard]] bool is_due() const { return std::chrono::steady_clock::now() < until_; }

  std::function<void(const Wanted&)> work_;
  std::mutex mutex_;
  std::condition_variable_any woken_;
  Instant until_{};
  std::jthread thread_;
};

}  // namespace trainline::console
