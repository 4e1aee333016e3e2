#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

namespace trainline::devices {

// Syncs a file on a thread of its own: once a second, at the end, and as soon as anyone waits. One
// sync serves all who were waiting when it began. Any thread may call it.
class Syncer {
 public:
  // The failure is empty if all that was written before the call of await() is on the disk.
  using Done = std::function<void(const std::string& failure)>;

  // `sync` throws std::system_error if data may be lost, and any other std::runtime_error if its
  // next call may make up for it.
  explicit Syncer(std::function<void()> sync);

  // Those who wait are bounded by the commands that the server remembers.
  void await(Done done);
  [[nodiscard]] std::string failure();
  void stop() { thread_ = {}; }

 private:
  void run(const std::stop_token& stop);

  std::function<void()> sync_;
  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::vector<Done> waiting_;
  std::string failure_;
  std::jthread thread_;
};

}  // namespace trainline::devices
