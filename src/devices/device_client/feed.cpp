#include "device_client/feed.h"

#include <algorithm>

namespace trainline::devices {
namespace {

constexpr Duration kSilence = 500ms;      // Over two heartbeats.
constexpr Duration kHolePatience = 30ms;  // For the other broker to bring what is missing.
constexpr Duration kRepairEvery = 100ms;
constexpr Duration kAckEvery = 1s;
constexpr Duration kWideFor = 30s;
constexpr std::size_t kAckBytes = 128 << 10;

}  // namespace

Feed::Feed(std::uint64_t stream, Plan plan, Instant now, Outbox& out)
    : stream_(stream), plan_(std::move(plan)), heard_(now) {
  devices_.assign(plan_.devices.begin(), plan_.devices.end());
  open(now, out);
}

// After a silence all brokers are used, as the server may reach none of the usual two.
Peer Feed::peer(Instant now) const {
  return {plan_.server, now < wide_until_ ? kAllRoutes : kAnyTwoRoutes};
}

void Feed::open(Instant now, Outbox& out) {
  out[peer(now)].emplace_back(Open{stream_, ++round_, plan_.selection, incarnation_, position_,
                                   static_cast<std::uint32_t>(known_.size()),
                                   plan_.introduction_bytes, plan_.horizons});
  opened_ = now;
}

void Feed::close(Outbox& out) const { out[{plan_.server}].emplace_back(Close{stream_}); }

void Feed::on_begin(const Begin& begin, Instant now, const Sink& sink) {
  const bool first = incarnation_ == Incarnation{};
  const bool resumed = begin.incarnation == incarnation_;
  if (begin.round <= spent_round_ || (resumed && begin.position < position_)) return;
  if (!first && !resumed && !stale_) mark_stale(sink.events);
  if (!resumed) slots_.clear();
  known_.clear();
  introducing_ = true;
  incarnation_ = begin.incarnation;
  position_ = acknowledged_ = begin.position;
  acknowledged_known_ = 0;
  spent_round_ = round_;
  heard_ = now;
  hole_since_.reset();
}

// Tells only what is new, if the device was known before.
void Feed::introduce(DeviceSnapshot device, std::vector<Event>& events) {
  const auto [interned, is_new] = device_names_.insert(std::move(device.name));
  const std::string_view name = known_.emplace_back(*interned);
  introducing_ = true;
  bool owes_gap = !is_new;
  for (PropertySnapshot& property : device.properties) {
    const auto [found, added] = slots_.try_emplace(property.latest.slot);
    Slot& slot = found->second;
    if (!added && slot.number == property.latest.number) continue;
    if (std::exchange(owes_gap, false)) events.push_back({Event::Kind::gap, name});
    slot = {name,
            *property_names_.insert(std::move(property.name)).first,
            property.latest.number,
            std::move(property.latest.reading),
            *units_.insert(std::move(property.unit)).first,
            property.latest.is_doubt_mark};
    events.push_back(slot.current());
  }
}

void Feed::on_batch(Batch batch, Instant now, const Sink& sink) {
  if (batch.incarnation != incarnation_ || batch.through < position_ ||
      batch.known < known_.size()) {
    return;
  }
  if (batch.after > position_ || batch.known > known_.size()) {
    if (!hole_since_) hole_since_ = now;
    if (sink.backlogged) heard_ = now;
    return;
  }
  for (Change& change : batch.changes) {
    if (change.number <= position_) continue;
    const auto found = slots_.find(change.slot);
    if (found == slots_.end()) continue;
    unacknowledged_bytes_ += weight(change);
    Slot& slot = found->second;
    slot.number = change.number;
    slot.reading = change.reading;
    slot.is_doubt_mark = change.is_doubt_mark;
    slot.stale = false;
    sink.events.push_back({.kind = Event::Kind::change,
                           .device = slot.device,
                           .property = slot.property,
                           .reading = std::move(change.reading),
                           .late = change.late,
                           .is_doubt_mark = change.is_doubt_mark});
  }
  for (DeviceSnapshot& device : batch.introduced) introduce(std::move(device), sink.events);
  if (batch.through > position_ || !batch.introduced.empty()) hole_since_.reset();
  position_ = batch.through;
  heard_ = now;
  stale_ = false;
  if (batch.as_of) caught_up(*batch.as_of, batch.doubts, sink.events);
  acknowledge(now, sink);
}

void Feed::caught_up(WallTime as_of, const std::vector<Doubt>& doubts, std::vector<Event>& events) {
  settled_ = true;
  if (std::exchange(introducing_, false)) devices_ = known_;
  if (std::exchange(refreshing_, false)) {
    for (auto& [id, slot] : slots_) {
      if (!std::exchange(slot.stale, false)) continue;
      events.push_back(slot.current());
    }
  }
  if (!plan_.horizons) return;
  for (const Doubt& doubt : doubts) {
    const auto slot = slots_.find(doubt.slot);
    if (slot == slots_.end()) continue;
    events.push_back(
        {Event::Kind::horizon, slot->second.device, slot->second.property, {doubt.since}});
  }
  events.push_back({Event::Kind::horizon, plan_.server, {}, {as_of}});
}

void Feed::mark_stale(std::vector<Event>& events) {
  stale_ = refreshing_ = settled_ = true;
  for (auto& [id, slot] : slots_) slot.stale = true;
  for (const std::string_view device : devices_) events.push_back({Event::Kind::stale, device});
}

void Feed::acknowledge(Instant now, const Sink& sink) {
  if (incarnation_ == Incarnation{}) return;
  const bool wants_changes = !sink.backlogged && unacknowledged_bytes_ >= kAckBytes;
  const bool wants_devices =
      introducing_ && !sink.backlogged && !sink.busy && acknowledged_known_ != known_.size();
  if (!wants_changes && !wants_devices && now - acknowledged_at_ < kAckEvery) return;
  if (!sink.backlogged) {
    acknowledged_ = position_;
    unacknowledged_bytes_ = 0;
    if (!sink.busy) acknowledged_known_ = static_cast<std::uint32_t>(known_.size());
  }
  acknowledged_at_ = now;
  sink.out[peer(now)].emplace_back(Ack{stream_, incarnation_, acknowledged_, acknowledged_known_});
}

void Feed::on_tick(Instant now, const Sink& sink) {
  if (!stale_ && now - heard_ >= kStaleAfter) mark_stale(sink.events);
  acknowledge(now, sink);
  if (sink.backlogged) return;
  if (now - std::max(heard_, opened_) >= kSilence) {
    wide_until_ = now + kWideFor;
    open(now, sink.out);
  } else if (hole_since_ && now - *hole_since_ >= kHolePatience && now - opened_ >= kRepairEvery) {
    hole_since_.reset();
    open(now, sink.out);
  }
}

}  // namespace trainline::devices
