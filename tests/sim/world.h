#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <functional>
#include <queue>
#include <string>
#include <vector>

#include "base/time.h"
#include "sim/random.h"

namespace trainline::sim {

using Action = std::function<void()>;

enum class Trace : std::uint8_t {
  off,
  events,    // Faults, log entries, disk changes and the nodes' own log lines.
  messages,  // Also every message but heartbeats.
  all,
};

// Time, chance and the record of what happened. Everything else in a simulation hangs on these.
class World {
 public:
  World(std::uint64_t seed, Trace trace) : random(seed), trace_(trace) {}

  Random random;

  // Since the simulation began.
  [[nodiscard]] Duration now() const { return now_; }
  // What a perfect clock shows. Train IDs are as large as real ones.
  [[nodiscard]] WallTime wall() const { return WallTime{1'800'000'000s} + now_; }

  // Actions that are due at the same time run in the order of these calls.
  void after(Duration delay, Action action);
  // Runs the next action, unless it is due after `limit`, in which case time moves to `limit`.
  bool step(Duration limit);

  [[nodiscard]] bool traces(Trace level) const { return trace_ >= level; }
  template <class... Args>
  void note(fmt::format_string<Args...> format, Args&&... args) const {
    if (traces(Trace::events)) print(fmt::format(format, std::forward<Args>(args)...));
  }

  // Two simulations that differ in any delivery or log entry differ in their fingerprint.
  void witness(std::uint64_t fact) { fingerprint_ = mix(fingerprint_ + fact + now_.count()); }
  [[nodiscard]] std::uint64_t fingerprint() const { return fingerprint_; }

  // Records a broken promise. Only the first is kept, since the rest usually follow from it.
  template <class... Args>
  void fail(fmt::format_string<Args...> format, Args&&... args) {
    if (failed()) return;
    failure_ = fmt::format(format, std::forward<Args>(args)...);
    note("FAILED: {}", failure_);
  }
  [[nodiscard]] bool failed() const { return !failure_.empty(); }
  [[nodiscard]] const std::string& failure() const { return failure_; }

 private:
  struct Due {
    Duration time;
    std::uint32_t order;
    std::uint32_t slot;
    bool operator<(const Due& other) const {
      return time != other.time ? time > other.time : order > other.order;
    }
  };
  void print(const std::string& line) const;

  Trace trace_;
  Duration now_{};
  std::priority_queue<Due> due_;
  std::vector<Action> actions_;
  std::vector<std::uint32_t> free_slots_;
  std::uint32_t scheduled_ = 0;
  std::uint64_t fingerprint_ = 0;
  std::string failure_;
};

}  // namespace trainline::sim
