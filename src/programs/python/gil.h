#pragma once

#include <pybind11/pybind11.h>
#include <unistd.h>

namespace trainline::python {

// Once Python is finalising, it ends any other thread that asks for the GIL, by unwinding it. C++
// aborts if that passes a destructor, so such a thread sleeps instead, until the process is gone.
[[noreturn]] inline void sleep_for_ever() {
  for (;;) ::pause();
}

class WithoutGil {
 public:
  WithoutGil() = default;
  WithoutGil(const WithoutGil&) = delete;
  WithoutGil& operator=(const WithoutGil&) = delete;
  ~WithoutGil() {
    try {
      PyEval_RestoreThread(state_);
    } catch (...) {
      sleep_for_ever();
    }
    innermost = outer_;
  }

  // For a callback from within the scope of a WithoutGil, on the same thread.
  class Interlude {
   public:
    Interlude() {
      try {
        PyEval_RestoreThread(innermost);
      } catch (...) {
        sleep_for_ever();
      }
    }
    Interlude(const Interlude&) = delete;
    Interlude& operator=(const Interlude&) = delete;
    ~Interlude() { PyEval_SaveThread(); }
  };

 private:
  static inline thread_local PyThreadState* innermost = nullptr;
  PyThreadState* outer_ = innermost;
  PyThreadState* state_ = innermost = PyEval_SaveThread();
};

}  // namespace trainline::python
