#include "storage/room.h"

#include <algorithm>
#include <utility>

#include "catalog/layout.h"
#include "catalog/places.h"
#include "catalog/range_size.h"
#include "catalog/tracks.h"
#include "catalog/trigger_time.h"
#include "config/addresses.h"
#include "processing/piece.h"
#include "protocol/closing_room.h"
#include "protocol/piece_padding.h"
#include "storage/labels.h"

namespace trainline {
namespace {

// Generous bounds on what sealing adds to a range's files.
constexpr std::uint64_t kBytesPerFile = 64 << 10;
constexpr std::uint64_t kBytesPerFrame = 64;        // HDF5's chunk index, and the frame's IDs.
constexpr std::uint64_t kBytesPerTrain = 512;       // The file's own index, or a row of the ledger.
constexpr std::uint64_t kResultBytesPerFrame = 16;  // In the ledger, with two regions.
// The range that a run ends in, and the one before it.
constexpr std::uint64_t kRangesToSeal = 2;
// Over many files, the bound would end a run with most of the room unused.
constexpr std::uint64_t kUsualBytesPerFile = 16 << 10;
// So that a node does not change its mind with each piece.
constexpr std::uint64_t kPiecesToReopen = 4;
// A run with no end, or one for which the archive makes room, would otherwise stop repair for good.
constexpr Duration kKeptForEndlessRun = 60s;
constexpr Duration kKeptBeyondTheEnd = 5s;  // A run is cut short some time before its room ends.
constexpr double kTrainsMayGrow = 1.1;

std::uint64_t less(std::uint64_t bytes, std::uint64_t taken) {
  return bytes - std::min(bytes, taken);
}

std::uint64_t bytes_to_seal_one(const Config& config, std::uint64_t per_file) {
  const std::uint64_t files = most_modules_on_a_node(config) + 2;  // With parity and the ledger.
  const std::uint64_t trains = config.hall.trains_per_file;
  const std::uint64_t frames = config.detector.shape.frames;
  // A run with fewer pulses may have all those trains in a range, but no more frames.
  const std::uint64_t whole_trains = std::min(
      trains,
      most_trains_in_range(frames * FrameResults::kMostBytesPerFrame, config.detector.beat.period) +
          1);
  const std::uint64_t per_frame =
      most_modules_on_a_node(config) * kBytesPerFrame + kResultBytesPerFrame;
  return files * (per_file + trains * kBytesPerTrain) + whole_trains * frames * per_frame;
}

std::uint64_t bytes_to_seal_a_range(const Config& config, std::uint64_t per_file) {
  return sum_over_detectors(config,
                            [&](const Config& view) { return bytes_to_seal_one(view, per_file); });
}

RunId oldest_open(const Catalog& catalog) {
  const std::set<RunId>& open = catalog.open_runs_of_all_detectors();
  return open.empty() ? catalog.next_run() : main_of(*open.begin());
}

// A range keeps its verdicts in the catalog until it is sealed.
std::uint64_t ranges_to_seal(const Run& run, unsigned node) {
  std::uint64_t count = 0;
  for (auto it = run.verdicts.begin(); it != run.verdicts.end();) {
    const std::uint32_t range = run.range_of(it->first).index;
    const Placement* placement = run.placement(range);
    if (!run.is_placed(range) || (!placement->sealed && placement->nodes.contains(node) &&
                                  !placement->holding.contains(node))) {
      ++count;
    }
    it = run.verdicts.lower_bound(run.range_first(range + 1));
  }
  return count;
}

// Sealing falls behind if files are short, or if it has to wait for a node.
std::uint64_t ranges_behind(const Catalog& catalog, unsigned node) {
  std::uint64_t count = 0;
  for (auto id = raw(catalog.next_run()) - 1; id > 0; --id) {
    const Run* run = catalog.find(RunId{id});
    if (RunId{id} < oldest_open(catalog) && (run == nullptr || run->verdicts.empty())) break;
    if (run == nullptr || run->deleted) continue;
    count += ranges_to_seal(*run, node);
    for (const RunId track : track_ids(*run)) {
      count += less(ranges_to_seal(*catalog.find(track), node), kRangesToSeal);
    }
  }
  return less(count, kRangesToSeal);
}

}  // namespace

double bytes_to_come(const Config& config, const Run& run, unsigned node, unsigned nodes) {
  const RunSettings& settings = run.settings;
  std::uint64_t trains = kKeptForEndlessRun / settings.beat.period;
  if (run.last) {
    const std::uint64_t left = less(run.trains_before(*run.last + 1), run.tally.total());
    trains = config.archive.exists() ? std::min(trains, left) : left;
  }
  trains += kKeptBeyondTheEnd / settings.beat.period + 1;

  const unsigned modules = settings.shape.modules;
  double pieces = 1.0 * (modules + parity_rows(settings, nodes)) / std::max(nodes, 1U);
  if (!run.tables.empty() && node < run.tables.back().parity_turns.size()) {
    const StorageTable& table = run.tables.back();
    pieces = std::max(pieces, static_cast<double>(std::ranges::count(table.modules, node)) +
                                  1.0 * table.parity_turns[node] / StorageTable::kTurns);
  }
  const std::uint64_t saved = run.tally.complete + run.tally.partial;
  const std::uint64_t piece_bytes =
      saved == 0 ? settings.fragment_bytes() : run.stored_bytes / saved / modules;
  return kTrainsMayGrow * pieces * static_cast<double>(trains) *
         (static_cast<double>(piece_bytes) +
          padding_per_train(expected_block_trains(settings, &run)));
}

RoomUse use_of(const Catalog& catalog, const PieceKey& key, bool is_salvaged) {
  if (key.part.kind == Part::Kind::ledger) return RoomUse::ledger;
  if (is_salvaged) return RoomUse::parity;
  const Placement* placement = catalog.placement(key.range);
  if (placement != nullptr && !placement->sealed) return RoomUse::closing;
  if (placement == nullptr || !is_of_train(key.part)) return RoomUse::recording;
  return placement->is_moving() && placement->former && !placement->degraded ? RoomUse::move
                                                                             : RoomUse::repair;
}

Forecast forecast_of(const Config& config, const Catalog& catalog, unsigned node, unsigned nodes) {
  Forecast forecast;
  for (const RunId id : catalog.open_runs_of_all_detectors()) {
    const Run& run = *catalog.find(id);
    forecast.bytes += bytes_to_come(config, run, node, nodes);
    if (!run.last && !config.archive.exists()) forecast.endless = main_of(id);
  }
  return forecast;
}

Dues dues_of(const Config& config, const Catalog& catalog, unsigned node, StorageSet nodes,
             WallTime now) {
  nodes.insert(node);
  Dues dues{
      .constants = bytes_for_pending_constants(config, catalog, nodes, node),
      .indexes = ranges_behind(catalog, node) * bytes_to_seal_a_range(config, kUsualBytesPerFile)};
  for (auto id = raw(catalog.next_run()) - 1; id > 0; --id) {
    const Run* run = catalog.find(RunId{id});
    if (run == nullptr || run->readings.empty()) {
      if (RunId{id} < oldest_open(catalog)) break;
      continue;
    }
    for (const auto& [first, readings] : run->readings) {
      const Placement* placement = run->placement(run->range_of(first).index);
      if (placement != nullptr && (placement->sealed || placement->holding.contains(node)))
        continue;
      dues.values += bytes_in_ledger(readings);
    }
  }
  const std::set<RunId>& open = catalog.open_runs_and_tracks();
  dues.are_last_trains = !open.empty() && std::ranges::all_of(open, [&](RunId id) {
    const Run& run = *catalog.find(main_of(id));
    return run.end_cause != EndCause::none || !has_triggers_left(run, now);
  });
  return dues;
}

Room::Room(const Config& config, NodeId self)
    : for_others_(config.hall.keep_free_bytes.value_or(0)),
      for_indexes_(kRangesToSeal * bytes_to_seal_a_range(config, kBytesPerFile)),
      only_for_closing_(bytes_kept_for_closing(config)),
      largest_piece_(max_piece_bytes(config.detector.shape) * config.hall.block_trains) {
  for (const FurtherDetector& it : config.further) {
    largest_piece_ = std::max<std::uint64_t>(largest_piece_,
                                             max_piece_bytes(it.detector.shape) * it.block_trains);
  }
  for (unsigned index = 0; index < config.hall.storage; ++index) {
    neighbours_ += same_host(config, self, storage_node(index)) ? 1 : 0;
  }
  neighbours_ = std::max(neighbours_, 1U);
  writers_ = neighbours_;
}

void Room::measured(std::uint64_t free_bytes, std::uint64_t spent_before) {
  if (spent_before > spent_at_measurement_ && free_bytes < free_) {
    const double ratio = static_cast<double>(free_ - free_bytes) /
                         static_cast<double>(spent_before - spent_at_measurement_);
    writers_ = std::clamp<double>(ratio, 1, neighbours_);
    writers_are_known_ = ratio <= 2.0 * neighbours_;  // Or else another program has written.
  }
  free_ = free_bytes;
  spent_at_measurement_ = spent_before;
  if (look_at_dues_) dues_ = look_at_dues_();
  if (dues_.constants == 0) spent_on_constants_ = 0;
  judge();
}

bool Room::take(RoomUse use, std::uint64_t bytes, const Forecast& to_come) {
  if (use == RoomUse::move && std::exchange(endless_, to_come.endless) != to_come.endless) {
    moved_in_ = 0;
  }
  if (bytes > left_for(use, to_come)) return false;
  if (use == RoomUse::move && endless_ != RunId{}) moved_in_ += bytes + kPiecePaddingBytes;
  if (use == RoomUse::closing && dues_.constants != 0) spent_on_constants_ += bytes;
  spend(bytes);
  return true;
}

std::uint64_t Room::left_for(RoomUse use, const Forecast& to_come) const {
  switch (use) {
    case RoomUse::ledger:
      return UINT64_MAX;
    case RoomUse::parity:  // Files can be sealed later, but a verdict is for good.
      return for_anything(writers_);
    case RoomUse::closing:
      return for_closing();
    case RoomUse::recording:
      return for_recording();
    case RoomUse::repair:
      return for_repair(to_come.bytes);
    case RoomUse::move:
      break;
  }
  // Whatever moves in shortens a run with no end, so that keeps at least as much.
  return for_repair(std::max(to_come.bytes, static_cast<double>(moved_in_)));
}

void Room::spend(std::uint64_t bytes) {
  spent_ += bytes + kPiecePaddingBytes;
  judge();
}

std::uint64_t Room::for_trains() const { return less(for_closing(), kept_from_trains()); }

// Files can be sealed later, but a train that is lost stays so.
std::uint64_t Room::for_recording() const {
  return dues_.are_last_trains ? less(for_closing(), kept(0)) : for_trains();
}

// Neighbours on this disk have their dues too.
std::uint64_t Room::kept(std::uint64_t at_least) const {
  const auto for_all = [this](std::uint64_t bytes) {
    return static_cast<std::uint64_t>(likely_writers() * static_cast<double>(bytes));
  };
  return for_all(dues_.values) +
         std::max(at_least, for_all(less(dues_.constants, spent_on_constants_)));
}

std::uint64_t Room::kept_from_trains() const {
  return kept(only_for_closing_) +
         static_cast<std::uint64_t>(likely_writers() * static_cast<double>(dues_.indexes));
}

std::uint64_t Room::likely_for_trains() const {
  return less(for_pieces(likely_writers()), kept_from_trains());
}

std::uint64_t Room::for_closing() const { return for_pieces(writers_); }

std::uint64_t Room::for_repair(double to_come) const {
  const auto room = static_cast<double>(for_trains());
  return writers_ * to_come >= room
             ? 0
             : less(for_trains(), static_cast<std::uint64_t>(writers_ * to_come));
}

std::uint64_t Room::for_pieces(double writers) const {
  return less(for_anything(writers), for_indexes_);
}

std::uint64_t Room::for_anything(double writers) const {
  const double since = writers * static_cast<double>(spent_ - spent_at_measurement_);
  return less(free_, for_others_ + static_cast<std::uint64_t>(since));
}

void Room::judge() { full_ = for_recording() < (full_ ? kPiecesToReopen : 1) * largest_piece_; }

}  // namespace trainline
