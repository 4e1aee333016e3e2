#include "sources/own_drops.h"

#include <algorithm>
#include <utility>

namespace trainline {
namespace {

constexpr std::size_t kMostStretches = 1024;

}  // namespace

void OwnDrops::note_packet(unsigned port, std::uint64_t frame) {
  ports_.at(port).frame = frame;
  if (!std::exchange(ports_.at(port).is_dropping, false)) return;
  for (Stretch& it : stretches_) {
    if (it.port != port || it.frames.last != UINT64_MAX) continue;
    it.frames = BurstExtent{}.with(it.frames.first).with(frame);
  }
}

void OwnDrops::note_drops(unsigned port, Instant now) {
  note_drops_from(ports_.at(port).frame, port, now);
}

void OwnDrops::note_drops_from(std::uint64_t frame, unsigned port, Instant now) {
  ports_.at(port).is_dropping = true;
  if (stretches_.size() == kMostStretches) stretches_.pop_front();
  stretches_.push_back({{frame, UINT64_MAX}, port, now});
}

bool OwnDrops::hit(BurstExtent frames) const {
  return frames.size() != 0 && std::ranges::any_of(stretches_, [&](const Stretch& it) {
           return it.frames.first <= frames.last && frames.first <= it.frames.last;
         });
}

void OwnDrops::forget_before(Instant time) {
  while (!stretches_.empty() && stretches_.front().noted < time) stretches_.pop_front();
}

}  // namespace trainline
