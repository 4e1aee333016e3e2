#include "console/timeline.h"

#include <ranges>

#include "catalog/phase_names.h"
#include "client/runs/run_facts.h"

namespace trainline::console {
namespace {

constexpr Duration kShortestCell = 100ms;
constexpr std::string_view kBestToWorst = ".?CwSPL";

std::int64_t second_of(WallTime time) { return time.time_since_epoch() / 1s; }

}  // namespace

void Timeline::add(std::size_t fragment_bytes, const LedgerRow& row, RunId run) {
  const Decision decision{row.outcome, row.decided_at};
  if (!decisions_.emplace(std::pair(run, row.train), decision).second) return;
  Second& second = seconds_[second_of(row.decided_at)];
  second.raw_bytes += row.present().size() * fragment_bytes;
  second.stored_bytes += stored_bytes(row);
}

void Timeline::add_missing_source(RunId run, TrainId train) {
  const auto decided = decisions_.find({run, train});
  if (decided != decisions_.end()) decided->second.lacks_source = true;
}

void Timeline::add(WallTime decided_at, const TrainWaits& waits) {
  constexpr auto kSaved = raw(TrainPhase::saved);
  std::optional<TrainWaits>& slowest = seconds_[second_of(decided_at)].slowest;
  if (!slowest || (*slowest)[kSaved].time < waits[kSaved].time) slowest = waits;
}

void Timeline::add(TrainId train, const TrainResult& result) {
  Second& second = seconds_[second_of(beat_.trigger_of(train))];
  second.frames += result.frames;
  second.hits += result.hits;
  filling_ = std::max(filling_, second_of(beat_.trigger_of(train + 1)));
}

void Timeline::forget_old(WallTime now) {
  const std::int64_t ended = second_of(now) - 1;
  if (ended > second_of(began_)) seconds_[ended].counted = true;
  seconds_.erase(seconds_.begin(), seconds_.lower_bound(ended - kSeconds));
  const WallTime oldest =
      now - beat_.period * static_cast<std::int64_t>((kCells + 1) * trains_per_cell());
  std::erase_if(decisions_, [&](const auto& it) { return it.second.at < oldest; });
}

std::uint64_t Timeline::trains_per_cell() const {
  return (kShortestCell + beat_.period - 1ns) / beat_.period;
}

// IDs can go back. A run that the present beat does not fit is placed by the time of its end.
std::pair<TrainId, std::uint64_t> Timeline::newest_of(const Run& run, WallTime now) const {
  const TrainId newest = beat_.train_at(now);
  if (run.last) {
    const WallTime ended = run.settings.beat.trigger_of(*run.last);
    if (ended < now &&
        abs(ended - beat_.trigger_of(*run.last)) > std::max(beat_.period, kShortestCell)) {
      return {*run.last, (now - ended) / beat_.period * beat_.step};
    }
  }
  const TrainId last = std::min(newest, run.last.value_or(newest));
  return {last, newest - last};
}

Json Timeline::strip(const Catalog& catalog, WallTime now) const {
  const std::uint64_t width = trains_per_cell() * beat_.step;  // In IDs.
  const TrainId newest = beat_.train_at(now);
  const TrainId first{(raw(newest) / width + 1 - kCells) * width};
  const std::uint64_t length = raw(newest) - raw(first);
  std::string cells(kCells, '.');
  for (const Run& run : catalog.runs() | std::views::values) {
    if (is_track(run.id)) continue;
    const auto [last, age] = newest_of(run, now);
    if (age > length) continue;
    const std::uint64_t place = length - age;
    for (TrainId train = run.train_from(last - std::min(raw(last), place)); train <= last;
         train = train + run.step()) {
      char letter = run.has_verdict(train) ? '?' : 'w';
      if (letter == '?' && run.tally.total() == run.tally.complete) letter = 'C';
      if (const auto seen = decisions_.find({run.id, train}); seen != decisions_.end()) {
        letter = std::string_view("CPL").at(raw(seen->second.outcome));
        if (letter == 'C' && seen->second.lacks_source) letter = 'S';
      }
      char& cell = cells[(place - (last - train)) / width];
      if (kBestToWorst.find(letter) > kBestToWorst.find(cell)) cell = letter;
    }
  }
  return {{"first_train", raw(first)},
          {"trains_per_cell", trains_per_cell()},
          {"seconds", to_seconds(beat_.period * trains_per_cell() * kCells)},
          {"cells", cells}};
}

Json Timeline::series(WallTime now) const {
  const std::int64_t first = second_of(now) - kSeconds + 1;
  Json hit_rate;
  Json raw_rate;
  Json stored_rate;
  Json phases;
  for (std::int64_t at = first; at < first + kSeconds; ++at) {
    const auto found = seconds_.find(at);
    const Second second = found == seconds_.end() ? Second{} : found->second;
    const bool measured = second.frames != 0 && at != filling_;
    hit_rate.push_back(measured ? Json(1.0 * second.hits / second.frames) : Json());
    raw_rate.push_back(second.counted ? Json(second.raw_bytes) : Json());
    stored_rate.push_back(second.counted ? Json(second.stored_bytes) : Json());
    for (unsigned phase = 0; phase <= raw(TrainPhase::saved); ++phase) {
      phases[std::string(name_of(static_cast<TrainPhase>(phase)))].push_back(
          second.slowest ? Json((*second.slowest)[phase].time / 1ms) : Json());
    }
  }
  return {{"first_second", first},
          {"hit_rate", hit_rate},
          {"raw_bytes", raw_rate},
          {"stored_bytes", stored_rate},
          {"phases_ms", phases}};
}

}  // namespace trainline::console
