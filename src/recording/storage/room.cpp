#include "storage/room.h"

#include <algorithm>

#include "catalog/layout.h"
#include "catalog/places.h"
#include "catalog/range_size.h"
#include "config/addresses.h"
#include "processing/piece.h"

namespace trainline {
namespace {

// Generous bounds on what sealing adds to a range's files.
constexpr std::uint64_t kBytesPerFile = 64 << 10;
constexpr std::uint64_t kBytesPerFrame = 64;        // HDF5's chunk index, and the frame's IDs.
constexpr std::uint64_t kBytesPerTrain = 512;       // The file's own index, or a row of the ledger.
constexpr std::uint64_t kResultBytesPerFrame = 16;  // In the ledger, with two regions.
// The range that a run ends in, and the one before it.
constexpr std::uint64_t kRangesToSeal = 2;
// About how long a module stays on one node when all disks are nearly full.
constexpr Duration kLastStays = 1s;
constexpr std::int64_t kFewestToMove = 8;
// So that a node does not change its mind with each piece.
constexpr std::uint64_t kPiecesToReopen = 4;
// A run with no end, or one for which the archive makes room, would otherwise stop repair for good.
constexpr Duration kKeptForEndlessRun = 60s;
constexpr Duration kKeptBeyondTheEnd = 5s;  // A run is cut short some time before its room ends.
constexpr double kTrainsMayGrow = 1.1;

std::uint64_t less(std::uint64_t bytes, std::uint64_t taken) {
  return bytes - std::min(bytes, taken);
}

// On one node, when another is down.
std::uint64_t most_modules(const Config& config) {
  const unsigned nodes = std::max(config.hall.storage, 2U) - 1;
  return (config.detector.shape.modules + nodes - 1) / nodes;
}

std::uint64_t bytes_for_indexes(const Config& config) {
  const std::uint64_t files = most_modules(config) + 2;  // With parity and the ledger.
  const std::uint64_t trains = config.hall.trains_per_file;
  const std::uint64_t frames = config.detector.shape.frames;
  // A run with fewer pulses may have all those trains in a range, but no more frames.
  const std::uint64_t whole_trains = std::min(
      trains,
      most_trains_in_range(frames * FrameResults::kMostBytesPerFrame, config.detector.beat.period) +
          1);
  const std::uint64_t per_frame = most_modules(config) * kBytesPerFrame + kResultBytesPerFrame;
  return kRangesToSeal *
         (files * (kBytesPerFile + trains * kBytesPerTrain) + whole_trains * frames * per_frame);
}

// A module's constants are up to twice the size of its fragment, and are stored on two nodes.
std::uint64_t bytes_for_constants(const Config& config) {
  return 4 * most_modules(config) * config.detector.shape.fragment_bytes();
}

// As the disks fill, a module may be recorded on more nodes than it can have files in a range. The
// nodes that keep a file must then take in the pieces of the others.
std::uint64_t bytes_for_moves(const Config& config) {
  if (config.hall.storage <= kMostSegments) return 0;
  const std::uint64_t pieces = std::max(kFewestToMove, kLastStays / config.detector.beat.period);
  return pieces * (max_piece_bytes(config.detector.shape) + Room::kPaddingBytes);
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
  return kTrainsMayGrow * pieces *
         static_cast<double>(trains * (piece_bytes + Room::kPaddingBytes));
}

Room::Room(const Config& config, NodeId self)
    : not_for_pieces_(config.hall.keep_free_bytes.value_or(0) + bytes_for_indexes(config)),
      only_for_closing_(std::max(bytes_for_constants(config), bytes_for_moves(config))),
      largest_piece_(max_piece_bytes(config.detector.shape)) {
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
  judge();
}

void Room::spend(std::uint64_t bytes) {
  spent_ += bytes + kPaddingBytes;
  judge();
}

std::uint64_t Room::for_trains() const { return less(for_closing(), only_for_closing_); }

std::uint64_t Room::likely_for_trains() const {
  return less(for_pieces(writers_are_known_ ? writers_ : 1), only_for_closing_);
}

std::uint64_t Room::for_closing() const { return for_pieces(writers_); }

std::uint64_t Room::for_repair(double to_come) const {
  const auto room = static_cast<double>(for_trains());
  return writers_ * to_come >= room
             ? 0
             : less(for_trains(), static_cast<std::uint64_t>(writers_ * to_come));
}

std::uint64_t Room::for_pieces(double writers) const {
  const double since = writers * static_cast<double>(spent_ - spent_at_measurement_);
  return less(free_, not_for_pieces_ + static_cast<std::uint64_t>(since));
}

void Room::judge() { full_ = for_trains() < (full_ ? kPiecesToReopen : 1) * largest_piece_; }

}  // namespace trainline
