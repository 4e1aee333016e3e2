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

std::string_view Feed::intern(std::string name) { return *names_.insert(std::move(name)).first; }

void Feed::open(Instant now, Outbox& out) {
  out[peer(now)].emplace_back(Open{stream_, ++round_, plan_.selection, incarnation_, position_});
  opened_ = now;
}

void Feed::close(Outbox& out) const { out[{plan_.server}].emplace_back(Close{stream_}); }

void Feed::on_snapshot(Snapshot snapshot, Instant now, const Sink& sink) {
  const bool first = incarnation_ == Incarnation{};
  const bool restarted = !first && snapshot.incarnation != incarnation_;
  const bool resumed = !first && !restarted;
  if (snapshot.round <= spent_round_ || (resumed && snapshot.position < position_)) return;
  if (restarted && !stale_) mark_stale(sink.events);
  if (!resumed) slots_.clear();

  devices_.clear();
  const auto is_news = [&](const PropertySnapshot& property) {
    return !resumed || property.latest.number > position_;
  };
  for (DeviceSnapshot& device : snapshot.devices) {
    const std::string_view name = devices_.emplace_back(intern(std::move(device.name)));
    if (!first && std::ranges::any_of(device.properties, is_news)) {
      sink.events.push_back({Event::Kind::gap, name});
    }
    for (PropertySnapshot& property : device.properties) {
      if (!is_news(property)) continue;
      Slot& slot = slots_[property.latest.slot];
      slot = {name, intern(std::move(property.name)), std::move(property.latest.reading)};
      sink.events.push_back({Event::Kind::current, name, slot.property, slot.reading});
    }
  }
  incarnation_ = snapshot.incarnation;
  position_ = acknowledged_ = snapshot.position;
  spent_round_ = round_;
  heard_ = now;
  stale_ = false;
  hole_since_.reset();
  caught_up(snapshot.as_of, sink.events);
}

void Feed::on_batch(Batch batch, Instant now, const Sink& sink) {
  if (batch.incarnation != incarnation_ || batch.through < position_) return;
  if (batch.after > position_) {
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
    slot.reading = change.reading;
    slot.stale = false;
    sink.events.push_back(
        {Event::Kind::change, slot.device, slot.property, std::move(change.reading)});
  }
  if (batch.through > position_) hole_since_.reset();
  position_ = batch.through;
  heard_ = now;
  stale_ = false;
  if (batch.as_of) caught_up(*batch.as_of, sink.events);
  acknowledge(now, sink);
}

void Feed::caught_up(WallTime as_of, std::vector<Event>& events) {
  if (std::exchange(refreshing_, false)) {
    for (auto& [id, slot] : slots_) {
      if (!std::exchange(slot.stale, false)) continue;
      events.push_back({Event::Kind::current, slot.device, slot.property, slot.reading});
    }
  }
  if (plan_.horizons) events.push_back({Event::Kind::horizon, plan_.server, {}, {as_of}});
}

void Feed::mark_stale(std::vector<Event>& events) {
  stale_ = refreshing_ = true;
  for (auto& [id, slot] : slots_) slot.stale = true;
  for (const std::string_view device : devices_) events.push_back({Event::Kind::stale, device});
}

void Feed::acknowledge(Instant now, const Sink& sink) {
  const bool much = !sink.backlogged && unacknowledged_bytes_ >= kAckBytes;
  if (!much && now - acknowledged_at_ < kAckEvery) return;
  if (!sink.backlogged) {
    acknowledged_ = position_;
    unacknowledged_bytes_ = 0;
  }
  acknowledged_at_ = now;
  sink.out[peer(now)].emplace_back(Ack{stream_, incarnation_, acknowledged_});
}

void Feed::on_tick(Instant now, const Sink& sink) {
  if (!stale_ && now - heard_ >= kStaleAfter) mark_stale(sink.events);
  if (incarnation_ != Incarnation{}) acknowledge(now, sink);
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
