#pragma once

#include "base/time.h"

namespace trainline {

// How much of a core a thread may use at real-time priority. Time that it saves is kept only up to
// a limit, so a flood of packets soon has to compete like any other work.
class PriorityBudget {
 public:
  // So many threads on this machine have such a budget. Together they get half of the cores.
  PriorityBudget(unsigned threads, unsigned cores);

  // Accounts for the time since the last call. True if the thread may have the priority from now.
  bool allows(Duration elapsed, Duration cpu);

 private:
  double share_;
  Duration credit_;
};

// Gives the calling thread the lowest real-time priority while its budget lasts, if this user may.
class Priority {
 public:
  explicit Priority(unsigned threads);

  // Call it several times a second, with the thread's CPU time.
  void review(Instant now, Duration cpu);
  [[nodiscard]] bool is_raised() const { return is_raised_; }

 private:
  PriorityBudget budget_;
  Instant reviewed_ = std::chrono::steady_clock::now();
  Duration cpu_{};
  bool is_allowed_ = false;
  bool is_raised_ = false;
};

}  // namespace trainline
