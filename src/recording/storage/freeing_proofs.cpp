#include "storage/freeing_proofs.h"

#include <algorithm>

namespace trainline {
namespace {

constexpr Duration kArrivesWithin = 10s;
constexpr Duration kLasts = 60s;

}  // namespace

void FreeingProofs::on_beat(const ControlBeat& beat) {
  if (beat.hall_time && beat.asked_at != WallTime{}) {
    told_ = {*beat.hall_time, beat.asked_at, host_.steady()};
  }
}

void FreeingProofs::on_order(const FreeRange& order) {
  if (!told_) return;
  const WallTime now = latest_hall_time();
  if (order.proved_at >= now - kArrivesWithin) {
    proved_at_[order.range] = std::min(order.proved_at, now);
  }
}

Duration FreeingProofs::age(RangeKey range) const {
  const auto found = proved_at_.find(range);
  return found == proved_at_.end() ? Duration::max() : abs(latest_hall_time() - found->second);
}

bool FreeingProofs::may_free(RangeKey range) const { return age(range) <= kLasts; }

// The wall clock may have been set back since, and the steady one stops while a machine sleeps.
WallTime FreeingProofs::latest_hall_time() const {
  return told_->hall_time +
         std::max<Duration>(host_.wall() - told_->asked, host_.steady() - told_->heard);
}

}  // namespace trainline
