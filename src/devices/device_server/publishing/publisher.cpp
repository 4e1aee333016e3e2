#include "device_server/publishing/publisher.h"

#include <algorithm>

#include "device_protocol/directory.h"

namespace trainline::devices {
namespace {

constexpr std::size_t kIntroductionsAhead = 2;  // Batches with current values that await an Ack.
constexpr Duration kLongestHiddenStep = 100ms;
// For this long a silent source holds back the time that is vouched for. With a heartbeat on top,
// that must be less than a run waits for its values.
constexpr Duration kDoubtAfter = 350ms;
constexpr Duration kLongestPardonedDoubt = 500ms;

std::size_t footprint(const Change& change) {
  return sizeof change + payload_bytes(change.reading.value);
}

const Change& newer_of(const Change& change, const std::map<std::uint32_t, Change>& marks) {
  const auto mark = marks.find(change.slot);
  return mark != marks.end() && mark->second.number > change.number ? mark->second : change;
}

}  // namespace

std::uint32_t Publisher::add_device(std::string name, const std::vector<Property>& properties,
                                    std::vector<Value> values, WallTime wall) {
  const auto first_slot = static_cast<std::uint32_t>(latest_.size());
  follow_clock(wall);
  time_ = std::max(time_, wall);
  for (Value& value : values) {
    latest_.push_back(
        {0, static_cast<std::uint32_t>(latest_.size()), false, {time_, std::move(value)}});
  }
  by_name_.emplace(name, devices_.size());
  devices_.push_back({std::move(name), &properties, first_slot});
  return first_slot;
}

void Publisher::replace_first_values(std::uint32_t first_slot, std::vector<Value> values) {
  for (std::uint32_t slot = first_slot; Value & value : values)
    latest_[slot++].reading.value = std::move(value);
}

void Publisher::rely_on(std::uint32_t slot, const std::shared_ptr<const LastHeard>& source) {
  for (auto& [other, slots] : slots_by_source_) slots.erase(slot);
  std::erase_if(slots_by_source_, [](const auto& entry) { return entry.second.empty(); });
  source_by_slot_.erase(slot);
  if (source) slots_by_source_[source_by_slot_[slot] = source].insert(slot);
}

void Publisher::put_off_doubt(std::uint32_t slot, WallTime wall) {
  const auto found = vouched_until_.find(slot);
  if (found == vouched_until_.end()) return;
  const WallTime since = std::exchange(found->second, std::max(found->second, wall));
  if (wall - since <= kLongestPardonedDoubt) return;
  follow_clock(wall);
  time_ = std::max(time_ + 1ns, wall);
  const Change& renewal = last_renewals_[slot] = {
      ++head_, slot, /*late=*/true, {time_, latest_[slot].reading.value}, /*is_doubt_mark=*/true};
  log_.push_back(renewal);
  log_bytes_ += footprint(renewal);
  if (past_.keeps(slot)) past_.add(renewal, since);
}

void Publisher::lift_doubt(std::uint32_t slot, WallTime wall) {
  put_off_doubt(slot, wall);
  vouched_until_.erase(slot);
}

void Publisher::on_driver_failed(std::uint32_t state_slot, WallTime wall) {
  follow_clock(wall);
  failed_at_[state_slot] = wall;
  marks_are_due_ = true;
}

void Publisher::on_driver_started(std::uint32_t state_slot) {
  marks_are_due_ |= failed_at_.erase(state_slot) != 0;
}

void Publisher::follow_clock(WallTime wall) {
  if (time_ - wall <= kLongestHiddenStep) return;
  time_ = wall;
  vouched_ = std::min(vouched_, wall);
  past_.begin_again(wall);
  for (auto& [slot, since] : failed_at_) since = std::min(since, wall);
  marks_are_due_ = true;
  std::erase_if(marked_, [&](const auto& entry) { return entry.second > wall; });
  for (const Change& change : latest_) {
    if (latest_or_mark(change.slot).reading.time > wall ||
        latest_or_renewal(change.slot).reading.time > wall) {
      append(change.slot, change.reading.value, wall);
    }
  }
}

void Publisher::publish(std::uint32_t slot, Value value, WallTime wall) {
  follow_clock(wall);
  pauses_.observe(wall);
  append(slot, std::move(value), wall);
}

void Publisher::append(std::uint32_t slot, Value value, WallTime wall) {
  const auto goal = open_goals_.find(slot);
  if (goal != open_goals_.end() && goal->second == latest_[slot].reading.value &&
      goal->second != value && type_of(value) != Type::unknown) {
    open_goals_.erase(goal);
  }
  time_ = std::max(time_ + 1ns, wall);
  latest_[slot] = {++head_, slot, held_up_since(slot).has_value(), {time_, std::move(value)}};
  log_.push_back(latest_[slot]);
  log_bytes_ += footprint(log_.back());
  if (past_.keeps(slot)) past_.add(latest_[slot], doubted_since(slot));
}

std::optional<WallTime> Publisher::held_up_since(std::uint32_t slot) const {
  if (const auto source = source_by_slot_.find(slot); source != source_by_slot_.end()) {
    const WallTime heard = *source->second;
    if (time_ - heard > kLongestSilence) return std::min(heard, vouched_);
  }
  return pauses_.in_doubt() ? std::optional(vouched_) : std::nullopt;
}

std::optional<WallTime> Publisher::doubted_since(std::uint32_t slot) const {
  const auto doubt = std::ranges::find(doubts_, slot, &Doubt::slot);
  if (doubt != doubts_.end()) return std::min(doubt->since, vouched_);
  return held_up_since(slot);
}

void Publisher::copy_since(std::uint64_t number, std::vector<Change>& out) const {
  const auto count = static_cast<std::ptrdiff_t>(head_ - std::max(number, tail()));
  std::copy_if(log_.end() - count, log_.end(), std::back_inserter(out),
               [](const Change& change) { return !change.is_doubt_mark; });
}

void Publisher::trim() {
  while (!log_.empty() &&
         (log_bytes_ > limits_.log_bytes || time_ - log_.front().reading.time > limits_.log_age)) {
    log_bytes_ -= footprint(log_.front());
    log_.pop_front();
  }
}

// Adds the matching devices among those that have come since the last call.
void Publisher::select(Stream& stream) {
  const std::uint32_t first = std::exchange(stream.examined, devices_.size());
  std::vector<std::uint32_t> found;
  std::erase_if(stream.selection.patterns, [&](const std::string& pattern) {
    if (has_wildcard(pattern)) {
      for (std::uint32_t device = first; device < devices_.size(); ++device) {
        if (matches(pattern, devices_[device].name)) found.push_back(device);
      }
      return false;
    }
    const auto named = by_name_.find(pattern);
    if (named != by_name_.end()) found.push_back(named->second);
    return named != by_name_.end();
  });
  stream.selection.patterns.shrink_to_fit();
  std::ranges::sort(found);
  found.erase(std::ranges::unique(found).begin(), found.end());
  if (found.empty()) return;

  stream.selected.resize(latest_.size());
  const auto& wanted = stream.selection.properties;
  for (const std::uint32_t device : found) {
    stream.devices.push_back(device);
    std::uint32_t slot = devices_[device].first_slot;
    for (const Property& property : *devices_[device].properties) {
      stream.selected[slot] = wanted.empty() || std::ranges::count(wanted, property.name) != 0;
      if (stream.selected[slot] && stream.wants_doubts) past_.keep(latest_or_renewal(slot));
      ++slot;
    }
  }
}

void Publisher::on_open(const Peer& from, const Open& open, Instant now) {
  auto found = streams_.find({from.name, open.stream});
  if (found == streams_.end()) {
    if (streams_.size() >= limits_.streams) return;
    found = streams_.emplace(std::pair(from.name, open.stream), Stream{.id = open.stream}).first;
    found->second.selection = open.selection;
    found->second.wants_doubts = open.wants_doubts;
    select(found->second);
  } else if (open.round <= found->second.round) {
    return;
  }
  Stream& stream = found->second;
  stream.peer = from;
  stream.round = open.round;
  stream.begins = open.incarnation != incarnation_ || open.position < tail() ||
                  open.position > head_ || open.known > stream.devices.size();
  stream.sent = stream.scanned = open.position;
  stream.known = open.known;
  stream.introduction_bytes = std::min<std::size_t>(open.introduction_bytes, limits_.batch_bytes);
  stream.introductions.clear();
  stream.unacknowledged.clear();
  stream.window_used = 0;
  stream.heard = stream.beat_due = now;
}

void Publisher::on_ack(const Peer& from, const Ack& ack, Instant now) {
  const auto found = streams_.find({from.name, ack.stream});
  if (found == streams_.end() || ack.incarnation != incarnation_) return;
  Stream& stream = found->second;
  stream.peer = from;
  stream.heard = now;
  std::erase_if(stream.unacknowledged, [&](const Sent& sent) {
    if (sent.through <= ack.position) stream.window_used -= sent.bytes;
    return sent.through <= ack.position;
  });
  std::erase_if(stream.introductions, [&](std::uint32_t known) { return known <= ack.known; });
}

void Publisher::on_close(const Peer& from, const Close& close) {
  streams_.erase({from.name, close.stream});
}

void Publisher::add_changes(Stream& stream, Batch& batch) const {
  const std::size_t first_unknown_slot = stream.known < stream.devices.size()
                                             ? devices_[stream.devices[stream.known]].first_slot
                                             : stream.selected.size();
  std::size_t bytes = 0;
  auto change = log_.end() - static_cast<std::ptrdiff_t>(head_ - stream.scanned);
  for (; change != log_.end() && bytes < limits_.batch_bytes; ++change, ++stream.scanned) {
    if (change->slot >= first_unknown_slot || !stream.selected[change->slot]) continue;
    const bool wants_mark = change->late ? stream.wants_doubts : stream.selection.with_doubt_marks;
    if (change->is_doubt_mark && !wants_mark) continue;
    batch.changes.push_back(*change);
    bytes += weight(*change);
  }
  if (bytes != 0) stream.unacknowledged.push_back({stream.scanned, bytes});
  stream.window_used += bytes;
}

const Change& Publisher::latest_or_mark(std::uint32_t slot) const {
  return newer_of(latest_[slot], last_marks_);
}

const Change& Publisher::latest_or_renewal(std::uint32_t slot) const {
  return newer_of(latest_[slot], last_renewals_);
}

Change Publisher::current(std::uint32_t slot, const Stream& stream) const {
  const Selection& selection = stream.selection;
  Change change = selection.with_doubt_marks ? latest_or_mark(slot)
                  : stream.wants_doubts      ? latest_or_renewal(slot)
                                             : latest_[slot];
  if (!selection.only_reached) return change;
  const auto goal = open_goals_.find(slot);
  const auto mark = unreached_.find(slot);
  if (goal != open_goals_.end() && goal->second == change.reading.value) {
    change.reading.value = {};
  } else if (mark != unreached_.end() && mark->second.time == change.reading.time) {
    change.reading = mark->second;
  }
  return change;
}

void Publisher::introduce(Stream& stream, Batch& batch) const {
  std::size_t bytes = 0;
  while (stream.known < stream.devices.size() && bytes <= stream.introduction_bytes) {
    const Device& device = devices_[stream.devices[stream.known++]];
    DeviceSnapshot& snapshot = batch.introduced.emplace_back(DeviceSnapshot{device.name});
    bytes += device.name.size();
    for (std::uint32_t slot = device.first_slot; const Property& property : *device.properties) {
      if (stream.selected[slot]) {
        snapshot.properties.push_back({property.name, current(slot, stream), property.unit});
        bytes += weight(latest_[slot]);
      }
      ++slot;
    }
  }
  if (!batch.introduced.empty()) stream.introductions.push_back(stream.known);
}

void Publisher::send_batches(Stream& stream, Instant now, Outbox& out) {
  if (std::exchange(stream.begins, false)) {
    stream.sent = stream.scanned = head_;
    stream.known = 0;
    out[stream.peer].emplace_back(Begin{stream.id, stream.round, incarnation_, head_});
  }
  if (stream.scanned < tail()) {
    // The subscriber sees a hole, opens again, and begins afresh.
    stream.sent = stream.scanned = head_;
    stream.beat_due = now;
  }
  for (;;) {
    Batch batch{stream.id, incarnation_, stream.known, stream.sent};
    if (stream.window_used < limits_.window_bytes) add_changes(stream, batch);
    const bool up_to_date = stream.scanned == head_;
    if (up_to_date && stream.introductions.size() < kIntroductionsAhead) introduce(stream, batch);
    if (batch.changes.empty() && batch.introduced.empty() && now < stream.beat_due) return;
    batch.through = stream.sent = stream.scanned;
    if (up_to_date && stream.known == stream.devices.size()) batch.as_of = vouched_;
    if (batch.as_of && stream.wants_doubts) {
      std::ranges::copy_if(doubts_, std::back_inserter(batch.doubts), [&](const Doubt& doubt) {
        return doubt.slot < stream.selected.size() && stream.selected[doubt.slot];
      });
    }
    stream.beat_due = now + limits_.heartbeat;
    out[stream.peer].emplace_back(std::move(batch));
  }
}

void Publisher::vouch() {
  vouched_ = time_;
  const std::vector<Doubt> before = std::exchange(doubts_, {});
  for (const auto& [source, slots] : slots_by_source_) vouch_only_until(*source, slots);
  for (const auto& [slot, until] : vouched_until_) vouch_only_until(until, {slot});
  if (std::exchange(marks_are_due_, false) ||
      !std::ranges::equal(before, doubts_, {}, &Doubt::slot, &Doubt::slot)) {
    mark_doubts();
  }
}

const Publisher::Device& Publisher::device_of(std::uint32_t slot) const {
  return *std::prev(std::ranges::upper_bound(devices_, slot, {}, &Device::first_slot));
}

// A doubt about a driver's state is one about all its readings. Settings are the server's.
std::map<std::uint32_t, Reading> Publisher::doubt_in_readings() const {
  std::map<std::uint32_t, Reading> readings;
  const auto doubt_driver = [&](std::uint32_t state_slot, WallTime since) {
    const Device& device = device_of(state_slot);
    for (std::uint32_t other = device.first_slot; other < state_slot; ++other) {
      const Property& property = (*device.properties)[other - device.first_slot];
      if (property.access == Access::read_only) readings[other] = {since};
    }
  };
  for (const auto& [slot, since] : failed_at_) doubt_driver(slot, since);
  for (const auto& [slot, since] : doubts_) {
    const Device& device = device_of(slot);
    const bool is_state = (*device.properties)[slot - device.first_slot].name == "state";
    readings[slot] = {since, is_state ? Value(std::string(kUnknownState)) : Value{}};
    if (vouched_until_.contains(slot)) doubt_driver(slot, since);
  }
  return readings;
}

void Publisher::mark_doubts() {
  std::map<std::uint32_t, Reading> doubted = doubt_in_readings();
  std::erase_if(marked_, [&](const auto& entry) {
    const auto& [slot, since] = entry;
    const Reading& last = latest_[slot].reading;
    if (last.time >= since) return true;  // That change has ended the mark.
    if (doubted.contains(slot)) return false;
    add_mark(slot, {time_, last.value});
    return true;
  });
  for (auto& [slot, reading] : doubted) {
    const Reading& last = latest_[slot].reading;
    if (last.value == reading.value || marked_.contains(slot)) continue;
    reading.time = std::max(reading.time, latest_or_mark(slot).reading.time) + 1ns;
    if (reading.time > time_) {
      marks_are_due_ = true;  // The next flush tries again.
      continue;
    }
    marked_.emplace(slot, reading.time);
    add_mark(slot, std::move(reading));
  }
}

void Publisher::add_mark(std::uint32_t slot, Reading reading) {
  log_.push_back(last_marks_[slot] = {++head_, slot, false, reading, /*is_doubt_mark=*/true});
  log_bytes_ += footprint(log_.back());
  doubt_marks_.push_back({0, slot, false, std::move(reading)});
}

std::vector<Change> Publisher::latest_in_history() const {
  std::vector<Change> changes = latest_;
  for (const auto& [slot, mark] : last_marks_) changes[slot].reading = latest_or_mark(slot).reading;
  return changes;
}

void Publisher::vouch_only_until(WallTime heard, const std::set<std::uint32_t>& slots) {
  if (time_ - heard < kDoubtAfter) {
    vouched_ = std::min(vouched_, heard);
    return;
  }
  for (const std::uint32_t slot : slots) {
    if (type_of(latest_[slot].reading.value) != Type::unknown) doubts_.push_back({slot, heard});
  }
}

Outbox Publisher::flush(Instant now, WallTime wall) {
  follow_clock(wall);
  time_ = std::max(time_, wall);
  pauses_.observe(wall);
  if (!pauses_.in_doubt()) vouch();
  Outbox out;
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    Stream& stream = entry->second;
    if (stream.examined != devices_.size()) select(stream);
    send_batches(stream, now, out);
    entry = now - stream.heard > limits_.lease ? streams_.erase(entry) : std::next(entry);
  }
  trim();
  return out;
}

}  // namespace trainline::devices
