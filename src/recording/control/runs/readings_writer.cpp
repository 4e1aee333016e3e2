#include "control/runs/readings_writer.h"

#include <fmt/core.h>

#include <algorithm>

#include "catalog/trigger_time.h"
#include "control/runs/readings_size.h"

namespace trainline {
namespace {

constexpr Duration kRecordEvery = 500ms;
constexpr Duration kProposeAgainAfter = 300ms;
constexpr Duration kPatiencePerMegabyte = 500ms;  // On top, so that a slow log gets no copies.
constexpr Duration kLongestHold = 30s;            // Without progress, while the log works.
constexpr Duration kWaitForElder = 20s;           // It may be slower to rejoin the log.
constexpr Duration kHearsDevicesAfter = 5s;       // Of a control node's start, at the latest.
constexpr Duration kAgeNoise = 500ms;
constexpr Duration kWaitForStorage = 10s;
constexpr std::size_t kLargeBytes = 256 << 10;
constexpr Duration kWarnFor = 1min;

// A beat that has the very times of these trains, as far as they have verdicts.
Beat times_of(const Run& run, TrainId first, TrainId last) {
  Beat beat{run.settings.beat.period, {}, run.settings.beat.step};
  for (TrainId train = run.train_from(first);
       run.settings.has_own_ids() && train <= std::min(last, run.newest_decided);
       train = train + run.step()) {
    const std::optional<WallTime> time = decided_time(run, train);
    // A beat's times never fall, but measured ones can, by a little.
    const WallTime before = beat.anchors.empty() ? WallTime{} : beat.anchors.back().time;
    if (time) beat.anchors.push_back({train, std::max(before, *time)});
  }
  return beat.anchors.empty() ? run.settings.beat : beat;
}

}  // namespace

void ReadingsWriter::on_tick(bool coordinates) {
  if (!keeper_.writable()) unwritable_at_ = host_.now();
  if (!has_devices()) return holds_.clear();
  if (view_.knows_the_time()) hall_ahead_ = view_.hall_time() - host_.wall();
  const WallTime horizon = source_->advance(host_.wall() + hall_ahead_);
  const WallTime complete_from = source_->catch_up();
  const Catalog& catalog = keeper_.catalog();
  std::erase_if(holds_, [&](const auto& held) {
    const Placement* placement = catalog.placement(held.first);
    return !coordinates || placement == nullptr || placement->version != 0;
  });
  std::erase_if(proposed_, [&](const auto& proposed) {
    return host_.now() - proposed.second.at > kProposeAgainAfter + proposed.second.patience;
  });
  if (!keeper_.writable() || !view_.knows_the_time()) return;
  for (const Run& run : catalog.runs(RunIndex::Group::unread)) {
    if (times_of(run, run.unread, run.unread).trigger_of(run.unread) < complete_from) continue;
    record(run, horizon, coordinates);
  }
}

Duration ReadingsWriter::age_of(NodeId control) const {
  return view_.peer(control).report.uptime + view_.silence(control);
}

// The coordinator writes, unless it started too late for this train and another node is older.
// That one steps in by a wider margin, since two writers do no harm, and none would.
bool ReadingsWriter::is_writer_of(WallTime trigger, bool coordinates) {
  const Duration needed = view_.hall_time() - trigger + kHearsDevicesAfter;
  const Duration own = age_of(host_.self());
  const bool may_wait = own < needed && host_.now() - unwritable_at_ < kWaitForElder;
  bool steps_in = false;
  for (const NodeId other : view_.up(Role::control)) {
    const Duration age = age_of(other);
    if (may_wait && age > own + 2 * kAgeNoise && view_.peer(other).report.duty == Duty::serving) {
      return false;
    }
    steps_in = steps_in || (age < needed + kAgeNoise && own > age + kAgeNoise);
  }
  return coordinates || steps_in;
}

// A command is confirmed only once storage nodes have all that came before it. So values that their
// links cannot carry wait here, and not in front of commands.
bool ReadingsWriter::waits_for_storage() const {
  const std::uint64_t due = std::min(changes_before_large_, keeper_.catalog().changes());
  const std::vector<NodeId> nodes = view_.up(Role::storage);
  const auto behind = std::ranges::count_if(nodes, [&](NodeId node) {
    const std::optional<CatalogPosition>& position = view_.peer(node).report.position;
    return position && position->changes < due;
  });
  return 2 * behind > std::ssize(nodes) && host_.now() - recorded_at_ < kWaitForStorage;
}

void ReadingsWriter::record(const Run& run, WallTime horizon, bool coordinates) {
  TrainId first = run.unread;
  while (run.contains(first) && run.is_placed(run.range_of(first).index)) {
    first = run.range_last(run.range_of(first).index) + run.step();
  }
  if (!run.contains(first)) return;
  const TrainId end = run.range_last(run.range_of(first).index);
  // Where times are measured, a train has none until its verdict.
  const TrainId timed =
      run.settings.has_own_ids() ? std::min(end, run.undecided - run.step()) : end;
  const WallTime begins = times_of(run, first, first).trigger_of(first);
  if (timed < first || (timed < end && horizon - begins < kRecordEvery)) return;
  if (timed < end && host_.now() - recorded_at_ < kRecordEvery) return;
  const Beat beat = times_of(run, first, timed);
  const TrainId last = std::min(timed, beat.train_at(horizon));
  if (last < first || (last < end && horizon - beat.trigger_of(first) < kRecordEvery)) return;
  if (const auto found = proposed_.find(run.id);
      found != proposed_.end() && found->second.first == first) {
    return;
  }
  if (!is_writer_of(beat.trigger_of(first), coordinates) || waits_for_storage()) return;
  Readings readings = source_->sample(beat, first, last);
  drop_repeats(readings, run);
  if (std::string device = drop_excess(readings, run); !device.empty()) {
    too_large_ = std::move(device);
    too_large_at_ = host_.now();
  }
  const std::size_t bytes = large_bytes(readings);
  changes_before_large_ = bytes >= kLargeBytes ? keeper_.catalog().changes() : 0;
  const auto megabytes = static_cast<int>(bytes / 1'000'000);
  proposed_[run.id] = {first, host_.now(), megabytes * kPatiencePerMegabyte};
  recorded_at_ = host_.now();
  keeper_.propose({RecordReadings{run.id, std::move(readings)}});
}

bool ReadingsWriter::holds_back(const Run& run, std::uint32_t range) {
  if (!has_devices() || is_track(run.id) || range == RangeKey::kConstants || run.is_placed(range) ||
      run.unread > run.range_last(range)) {
    return false;
  }
  const Instant now = host_.now();
  Hold& hold = holds_.try_emplace({run.id, range}, Hold{run.unread, now}).first->second;
  if (hold.unread != run.unread) hold = {run.unread, now};
  const auto proposal = proposed_.find(run.id);
  const Duration patience = proposal == proposed_.end() ? 0s : proposal->second.patience;
  return now - hold.since < kLongestHold + patience;
}

void ReadingsWriter::add_warnings(std::vector<std::string>& warnings) const {
  if (!has_devices()) return;
  if (!too_large_.empty() && host_.now() - too_large_at_ < kWarnFor) {
    warnings.push_back(
        fmt::format("recorded arrays change by more than the run has room for, so some values of "
                    "{} are stored as unknown",
                    too_large_));
  }
  const std::vector<std::string> silent = source_->silent();
  if (silent.empty()) return;
  warnings.push_back(fmt::format(
      "the recorded device {} is silent{}, so its values are stored as unknown", silent.front(),
      silent.size() > 1 ? fmt::format(" (and so are {} more)", silent.size() - 1) : ""));
}

}  // namespace trainline
