#pragma once

#include <atomic>
#include <cstdint>

#include "device_server/publishing/publisher_thread.h"

namespace trainline::devices {

// A driver that sits in a call looks at no hardware, and the call may never return. So its device's
// state, and with it every value in a run, is vouched for only up to its last sign of life. A job
// may take as long as the slowest of the last minute or two, since some instruments are slow.
class CallWatch {
 public:
  // One call or job, on the device's strand.
  class Call {
   public:
    Call(CallWatch& watch, bool is_job);
    ~Call();
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;

   private:
    CallWatch& watch_;
    bool is_job_;
    Instant began_{};
  };

  explicit CallWatch(PublisherThread& publisher) : publisher_(publisher) {}

  // Before the first call. Otherwise it does nothing.
  void watch(std::uint32_t state_slot);
  // These two from any thread.
  void stop_watching() { is_watching_ = false; }
  void on_sign_of_life();

 private:
  PublisherThread& publisher_;
  std::uint32_t slot_ = 0;
  std::atomic<bool> is_watching_ = false;
  std::atomic<bool> in_call_ = false;
  Duration slowest_{};         // Of the jobs since `period_began_`,
  Duration slowest_before_{};  // and in the period before.
  Instant period_began_{};
};

}  // namespace trainline::devices
