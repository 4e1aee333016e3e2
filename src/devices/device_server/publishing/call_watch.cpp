#include "device_server/publishing/call_watch.h"

#include <algorithm>
#include <utility>

namespace trainline::devices {
namespace {

constexpr Duration kPeriod = 1min;

}  // namespace

CallWatch::Call::Call(CallWatch& watch, bool is_job) : watch_(watch), is_job_(is_job) {
  if (!watch_.is_watching_) return;
  began_ = std::chrono::steady_clock::now();
  const Duration usual = is_job ? std::max(watch_.slowest_, watch_.slowest_before_) : 0s;
  watch_.publisher_.with([&](Publisher& publisher) {
    publisher.doubt_after(watch_.slot_, std::chrono::system_clock::now() + usual);
  });
  watch_.in_call_ = true;
}

CallWatch::Call::~Call() {
  if (began_ == Instant{}) return;
  watch_.in_call_ = false;
  watch_.publisher_.with([&](Publisher& publisher) {
    publisher.lift_doubt(watch_.slot_, std::chrono::system_clock::now());
  });
  if (!is_job_) return;
  const Instant now = std::chrono::steady_clock::now();
  if (now - watch_.period_began_ > kPeriod) {
    watch_.period_began_ = now;
    watch_.slowest_before_ = std::exchange(watch_.slowest_, {});
  }
  watch_.slowest_ = std::max<Duration>(watch_.slowest_, now - began_);
}

void CallWatch::watch(std::uint32_t state_slot) {
  slot_ = state_slot;
  is_watching_ = true;
}

void CallWatch::on_sign_of_life() {
  if (!in_call_) return;
  publisher_.with([&](Publisher& publisher) {
    publisher.put_off_doubt(slot_, std::chrono::system_clock::now());
  });
}

}  // namespace trainline::devices
