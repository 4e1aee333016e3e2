#include "udp/priority.h"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <utility>

namespace trainline {
namespace {

constexpr double kMostOfOneCore = 0.75;
constexpr Duration kMostCredit = 200ms;
// The kernel ends a real-time thread that runs so long without sleeping, which only a bug could.
constexpr rlim_t kRunawayMicroseconds = 2'000'000;

unsigned usable_cores() {
  cpu_set_t cores{};
  return ::sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

bool set_real_time(bool is_on) {
  const sched_param lowest{.sched_priority = is_on ? 1 : 0};
  return ::sched_setscheduler(0, is_on ? SCHED_RR : SCHED_OTHER, &lowest) == 0;
}

bool limit_runaway() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_RTTIME, &limit) != 0) return false;
  limit.rlim_cur = limit.rlim_max = std::min(limit.rlim_cur, kRunawayMicroseconds);
  return ::setrlimit(RLIMIT_RTTIME, &limit) == 0;
}

}  // namespace

PriorityBudget::PriorityBudget(unsigned threads, unsigned cores)
    : share_(std::min(kMostOfOneCore, cores / 2.0 / std::max(threads, 1U))), credit_(kMostCredit) {}

bool PriorityBudget::allows(Duration elapsed, Duration cpu) {
  const Duration spent = credit_ > 0ns ? cpu : 0ns;
  credit_ = std::min(kMostCredit, credit_ + from_seconds(share_ * to_seconds(elapsed)) - spent);
  return credit_ > 0ns;
}

// A policy that the operator has chosen stays.
Priority::Priority(unsigned threads)
    : budget_(threads, usable_cores()),
      is_allowed_(::sched_getscheduler(0) == SCHED_OTHER && limit_runaway() && set_real_time(true)),
      is_raised_(is_allowed_) {}

void Priority::review(Instant now, Duration cpu) {
  const bool is_due =
      budget_.allows(now - std::exchange(reviewed_, now), cpu - std::exchange(cpu_, cpu));
  if (is_allowed_ && is_due != is_raised_ && set_real_time(is_due)) is_raised_ = is_due;
}

}  // namespace trainline
