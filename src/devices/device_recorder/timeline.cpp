#include "device_recorder/timeline.h"

#include <algorithm>
#include <ranges>

#include "control/runs/readings_size.h"
#include "device_protocol/values.h"

namespace trainline::devices {
namespace {

const Reading kUnknown;
constexpr Duration kMostClockLead = 1s;
constexpr std::size_t kFewReadings = 2400;  // Of one property: two minutes at 20 a second.

std::size_t size_if_large(const Reading& reading) {
  const std::size_t bytes = payload_bytes(reading.value);
  return bytes > kShortValueBytes ? bytes : 0;
}

}  // namespace

const Reading& Timeline::Track::at(WallTime time) const {
  if (doubted_since && time > *doubted_since) return kUnknown;
  const auto after = std::ranges::upper_bound(readings, time, {}, &Reading::time);
  return after == readings.begin() ? kUnknown : *std::prev(after);
}

std::size_t Timeline::Track::bytes_to_shed() const {
  return large_bytes + (readings.size() > kFewReadings ? readings.size() * sizeof(Reading) : 0);
}

void Timeline::Track::drop_after(WallTime time) {
  while (!readings.empty() && readings.back().time > time) drop_last();
}

void Timeline::Track::drop_last() {
  large_bytes -= size_if_large(readings.back());
  readings.pop_back();
}

bool Timeline::Track::drop_before(WallTime time) {
  const std::size_t had = readings.size();
  for (; readings.size() > 1 && readings[1].time <= time; readings.pop_front()) {
    large_bytes -= size_if_large(readings.front());
  }
  return readings.size() != had;
}

void Timeline::add_device(const std::string& name, const std::string& server,
                          const std::vector<std::string>& properties) {
  devices_[name] = {server, {{"state", {}}}};
  for (const std::string& property : properties) devices_[name].tracks.try_emplace(property);
  horizons_.try_emplace(server);
}

void Timeline::on_clock(WallTime now) {
  latest_credible_ = now + kMostClockLead;
  for (WallTime& horizon : std::views::values(horizons_)) {
    if (horizon > latest_credible_) horizon = now;
  }
}

void Timeline::append(Track& track, Reading reading) const {
  if (!track.readings.empty()) {
    const WallTime before = track.readings.back().time;
    reading.time = std::max(reading.time, before);
    if (triggers_ && triggers_->train_at(before - 1ns) == triggers_->train_at(reading.time - 1ns)) {
      track.drop_last();
    }
  }
  track.large_bytes += size_if_large(reading);
  track.readings.push_back(std::move(reading));
}

void Timeline::on_event(const Event& event) {
  const bool is_horizon = event.kind == Event::Kind::horizon;
  if (is_horizon && event.property.empty()) return on_horizon(event.device, event.reading.time);
  const auto found = devices_.find(event.device);
  if (found == devices_.end()) return;
  auto& [name, device] = *found;
  if (event.kind == Event::Kind::stale) {
    for (Track& track : std::views::values(device.tracks)) track.confirmed = false;
    unsettled_.insert(name);
  }
  if (event.property.empty()) return;
  Track& track = device.tracks[std::string(event.property)];
  if (!is_horizon) return on_reading(track, event, horizons_.at(device.server));
  track.next_doubt = event.reading.time;
  unsettled_.insert(name);
}

void Timeline::on_horizon(std::string_view server, WallTime time) {
  WallTime& horizon = horizons_[std::string(server)];
  std::erase_if(unsettled_, [&](const std::string& name) {
    Device& device = devices_.at(name);
    if (device.server != server) return false;
    bool settled = true;
    for (Track& track : std::views::values(device.tracks)) {
      review(track, horizon);
      settled = settled && !track.doubted_since;
    }
    return settled;
  });
  if (time <= latest_credible_) horizon = std::max(horizon, time);
}

// A horizon comes only after all the values that the server has.
void Timeline::review(Track& track, WallTime horizon) const {
  if (!track.confirmed && !track.ended) {
    const WallTime end = std::min(horizon, track.doubted_since.value_or(horizon));
    track.drop_after(end);
    append(track, {end + 1ns});
    track.newest = {};
    track.ended = true;
  }
  track.doubted_since = std::exchange(track.next_doubt, std::nullopt);
}

void Timeline::on_reading(Track& track, const Event& event, WallTime horizon) const {
  const bool current = event.kind == Event::Kind::current;
  const WallTime time = event.reading.time;
  track.confirmed = true;
  track.ended = false;
  if (current && track.unit != event.unit) {
    track.unit = event.unit;
    track.drop_after(WallTime::min());
  } else if (current && time == track.newest) {
    return;
  }
  const bool stepped_back = time < track.newest;
  if (current || event.late || stepped_back || track.doubted_since) {
    // It may have had other values since it was last vouched for.
    WallTime vouched = std::min(horizon, track.doubted_since.value_or(horizon));
    vouched = stepped_back ? std::min(vouched, time) : std::max(vouched, track.newest);
    track.drop_after(vouched);
    if (!track.readings.empty() && vouched < time) append(track, {vouched + 1ns});
  }
  track.doubted_since.reset();
  track.newest = time;
  append(track, event.reading);
}

void Timeline::add_past(std::string_view device, std::string_view property, std::string_view unit,
                        std::vector<Reading> past) {
  const auto owner = devices_.find(device);
  if (owner == devices_.end()) return;
  const auto found = owner->second.tracks.find(property);
  if (found == owner->second.tracks.end()) return;
  Track& track = found->second;
  if (track.unit != unit || track.readings.empty()) return;
  std::deque<Reading> later = std::exchange(track.readings, {});
  track.large_bytes = 0;
  for (Reading& reading : past) {
    if (reading.time < later.front().time) append(track, std::move(reading));
  }
  for (Reading& reading : later) append(track, std::move(reading));
}

void Timeline::forget_before(WallTime time) {
  for (Device& device : std::views::values(devices_)) {
    for (Track& track : std::views::values(device.tracks)) track.drop_before(time);
    std::erase_if(device.tracks, [&](const auto& entry) {
      const auto& [property, track] = entry;
      return track.ended && track.readings.back().time <= time && property != "state";
    });
  }
}

void Timeline::shed_large_before(WallTime time) {
  for (Device& device : std::views::values(devices_)) {
    for (Track& track : std::views::values(device.tracks)) {
      if (track.bytes_to_shed() == 0 || !track.drop_before(time)) continue;
      device.shed_until = std::max(device.shed_until, track.readings.front().time);
    }
  }
}

WallTime Timeline::horizon() const {
  WallTime least = WallTime::max();
  for (const WallTime time : std::views::values(horizons_)) least = std::min(least, time);
  for (const std::string& name : unsettled_) {
    for (const Track& track : std::views::values(devices_.at(name).tracks)) {
      least = std::min(least, track.doubted_since.value_or(least));
    }
  }
  return least;
}

bool Timeline::in_view(const Device& device, WallTime time) const {
  return time <= horizons_.at(device.server);
}

bool Timeline::working(const Device& device, WallTime time) const {
  return in_view(device, time) && is_working(device.tracks.at("state").at(time).value);
}

void Timeline::sample(const Beat& beat, Readings& readings) const {
  const TrainId first = readings.first;
  const TrainId last = readings.last;
  for (const auto& [name, device] : devices_) {
    std::vector<bool> works;
    std::uint64_t silent = 0;
    for (TrainId train = first; train <= last; train = train + beat.step) {
      const WallTime trigger = beat.trigger_of(train);
      works.push_back(working(device, trigger));
      if (!works.back() || trigger < device.shed_until) ++silent;
    }
    if (silent != 0) readings.silences.push_back({name, silent});
    for (const auto& [property, track] : device.tracks) {
      Series& series = readings.series.emplace_back(Series{name, property, track.unit});
      const Reading* before = nullptr;
      for (TrainId train = first; train <= last; train = train + beat.step) {
        const WallTime trigger = beat.trigger_of(train);
        const bool known =
            property == "state" ? in_view(device, trigger) : works[(train - first) / beat.step];
        const Reading* reading = known ? &track.at(trigger) : &kUnknown;
        if (std::exchange(before, reading) != reading) series.steps.push_back({train, *reading});
      }
    }
  }
}

std::size_t Timeline::changed_bytes(const Beat& beat, TrainId first, TrainId last) const {
  std::size_t bytes = 0;
  for (const Device& device : std::views::values(devices_)) {
    for (const Track& track : std::views::values(device.tracks)) {
      const Reading* before = &track.at(beat.trigger_of(first));
      for (TrainId train = first + beat.step; train <= last; train = train + beat.step) {
        const Reading* reading = &track.at(beat.trigger_of(train));
        if (std::exchange(before, reading) != reading) bytes += 32 + payload_bytes(reading->value);
      }
    }
  }
  return bytes;
}

std::size_t Timeline::large_bytes() const {
  std::size_t bytes = 0;
  for (const Device& device : std::views::values(devices_)) {
    for (const Track& track : std::views::values(device.tracks)) bytes += track.bytes_to_shed();
  }
  return bytes;
}

std::size_t Timeline::bytes_per_train() const {
  std::size_t bytes = 0;
  for (const Device& device : std::views::values(devices_)) {
    for (const Track& track : std::views::values(device.tracks)) {
      if (track.large_bytes == 0) continue;
      std::size_t largest = 0;
      for (const Reading& reading : track.readings) {
        largest = std::max(largest, size_if_large(reading));
      }
      bytes += largest;
    }
  }
  return bytes;
}

std::vector<std::string> Timeline::silent_at(WallTime time) const {
  std::vector<std::string> silent;
  for (const auto& [name, device] : devices_) {
    if (!working(device, time)) silent.push_back(name);
  }
  return silent;
}

}  // namespace trainline::devices
