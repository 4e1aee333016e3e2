#include "device_server/publishing/recent_past.h"

#include <algorithm>

namespace trainline::devices {
namespace {

constexpr Duration kLongest = 2min;
constexpr std::size_t kMostBytes = 128 << 20;
constexpr std::size_t kAnswerBytes = 128 << 10;

std::size_t footprint(const Reading& reading) {
  return sizeof reading + payload_bytes(reading.value);
}

}  // namespace

void RecentPast::keep(const Change& latest) {
  readings_.try_emplace(latest.slot, 1, latest.reading);
}

void RecentPast::append(std::uint32_t slot, Reading reading) {
  std::deque<Reading>& readings = readings_.at(slot);
  bytes_ += footprint(readings.back());
  replacements_.emplace_back(reading.time, slot);
  readings.push_back(std::move(reading));
}

void RecentPast::add(const Change& change, std::optional<WallTime> vouched) {
  const WallTime now = change.reading.time;
  if (vouched) {
    const WallTime unknown_from = std::max(*vouched, readings_.at(change.slot).back().time) + 1ns;
    if (unknown_from < now) append(change.slot, {unknown_from});
  }
  append(change.slot, change.reading);
  while (bytes_ > kMostBytes || now - replacements_.front().first > kLongest) {
    std::deque<Reading>& readings = readings_.at(replacements_.front().second);
    bytes_ -= footprint(readings.front());
    readings.pop_front();
    replacements_.pop_front();
  }
}

void RecentPast::begin_again(WallTime now) {
  for (auto& [slot, readings] : readings_) {
    readings.erase(readings.begin(), readings.end() - 1);
    readings.back().time = std::min(readings.back().time, now);
  }
  replacements_.clear();
  bytes_ = 0;
}

History RecentPast::read(std::uint32_t slot, WallTime from, WallTime to) const {
  History history;
  if (!keeps(slot)) return history;
  const std::deque<Reading>& readings = readings_.at(slot);
  auto next = std::ranges::upper_bound(readings, from, {}, &Reading::time);
  if (next != readings.begin()) --next;
  for (std::size_t bytes = 0; next != readings.end() && next->time <= to; ++next) {
    history.truncated = bytes >= kAnswerBytes;
    if (history.truncated) break;
    bytes += footprint(*next);
    history.readings.push_back(*next);
  }
  return history;
}

}  // namespace trainline::devices
