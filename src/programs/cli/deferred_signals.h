#pragma once

#include <atomic>
#include <csignal>

namespace trainline::cli {

// Puts off SIGINT and SIGTERM until its end, so that a command can tidy up first.
class DeferredSignals {
 public:
  DeferredSignals() {
    for (const int number : {SIGINT, SIGTERM}) {
      std::signal(number, [](int signal) { caught_signal = signal; });
    }
  }
  DeferredSignals(const DeferredSignals&) = delete;
  ~DeferredSignals() {
    for (const int number : {SIGINT, SIGTERM}) std::signal(number, SIG_DFL);
    if (caught()) std::raise(caught_signal);
  }

  static bool caught() { return caught_signal != 0; }

 private:
  static inline std::atomic<int> caught_signal = 0;
};

}  // namespace trainline::cli
