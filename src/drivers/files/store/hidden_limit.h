#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <mutex>
#include <utility>

#include "base/time.h"

namespace trainline {

// A quota does not show in a disk's free bytes. So once a write has been refused for lack of room,
// the folder counts as full until a trial write passes. Thread-safe, and blocks.
class HiddenLimit {
 public:
  explicit HiddenLimit(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Calls `write`, and throws what that throws.
  void watch(const std::function<void()>& write);
  bool is_reached();

 private:
  const std::filesystem::path folder_;
  std::atomic<bool> was_refused_ = false;
  std::mutex mutex_;  // Held during a trial.
  Instant try_at_{};
};

}  // namespace trainline
