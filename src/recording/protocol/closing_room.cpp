#include "protocol/closing_room.h"

#include <algorithm>
#include <array>

#include "catalog/layout.h"
#include "processing/calibration/constants.h"
#include "processing/calibration/stage_renewal.h"
#include "processing/piece.h"
#include "processing/spots/frame_notes.h"

namespace trainline {
namespace {

// Of trains that wait for a silent node, and of those that come until a run's end takes effect.
constexpr Duration kUnforeseen = 2s;
constexpr std::int64_t kFewestToMove = 8;
// The range that a run ends in, and the one before it.
constexpr std::uint64_t kRangesToMove = 2;
constexpr std::uint64_t kBytesPerStep = 32;
constexpr std::uint64_t kBytesPerSeries = 32;

// The coordinator ends a run while the pieces that it knows of can still be moved into their files
// (control/placement/room_watch.cpp). This is for the last ones, which it does not know of.
std::uint64_t bytes_for_moves(const Config& config) {
  if (config.hall.storage == 1) return 0;
  const auto pieces = std::min<std::uint64_t>(
      std::max(kFewestToMove * config.hall.block_trains, kUnforeseen / config.detector.beat.period),
      kRangesToMove * config.hall.trains_per_file);
  return pieces * (max_piece_bytes(config.detector.shape) + kPiecePaddingBytes);
}

// One module's. A dark run measures one gain mode, and keeps all else that it renews.
std::uint64_t most_constants_bytes(const Config& config, const RunSettings& dark,
                                   const Run* renewed) {
  const Shape& shape = dark.shape;
  std::uint64_t bytes = constants_bytes(shape);
  if (shape.stages() > 1 || renewed != nullptr) {
    // A real detector may name any cell, and what an import gave for all is spread over them.
    const bool has_all = shape.detector != DetectorId{} ||
                         config.detector.source != DetectorConfig::Source::synthetic ||
                         (renewed != nullptr && renewed->settings.imported);
    FloatPlanes planes{.cells = has_all ? 1U : 0U};
    unsigned last_cell = 0;
    for (const Pulse& pulse : dark.pulses) last_cell = std::max<unsigned>(last_cell, pulse.cell);
    widen_to_cell(shape, planes, last_cell, 0.0F);
    const std::uint64_t by_stage = shape.stages() * sizeof(float);
    // An AGIPD has two thresholds and three levels, and bad thresholds give each cell its gains.
    const std::uint64_t by_cell = shape.gain_stages == GainStages::agipd
                                      ? 2 * by_stage + 5 * sizeof(std::uint16_t)
                                      : by_stage;
    bytes += (by_stage + 1) * shape.frame_pixels();
    if (renewed != nullptr) {
      for (const ModuleConstants& module : renewed->constants) {
        bytes = std::max<std::uint64_t>(bytes, module.digest.size);
      }
    }
    bytes += planes.cells * by_cell * shape.frame_pixels();
  }
  return bytes + bytes / 8 + 2 * kPiecePaddingBytes;  // With the lists of what is bad.
}

}  // namespace

std::size_t largest_piece(const RunSettings& settings) {
  return max_piece_bytes(settings.shape) * (settings.keeps_originals() ? 2 : 1) +
         (settings.has_frame_notes() || settings.integration ? max_annex_bytes(settings.shape)
                                                             : 0) +
         settings.curve_bytes();
}

std::uint64_t most_modules_on_a_node(const Config& config) {
  const unsigned nodes = std::max(config.hall.storage, 2U) - 1;
  return (config.detector.shape.modules + nodes - 1) / nodes;
}

// Plain constants are up to twice the size of a fragment, and are stored on two nodes.
std::uint64_t bytes_kept_for_closing(const Config& config) {
  return sum_over_detectors(config, [](const Config& view) {
    return std::max(4 * most_modules_on_a_node(view) * view.detector.shape.fragment_bytes(),
                    bytes_for_moves(view));
  });
}

std::uint64_t bytes_for_constants(const Config& config, const Catalog& catalog,
                                  const RunSettings& rule, StorageSet nodes) {
  if (!rule.dark || nodes.empty()) return 0;
  const RunSettings spare = with_spare_constants(rule);
  std::array<unsigned, StorageSet::kCapacity> modules{};
  for (unsigned module = 0; module < rule.shape.modules; ++module) {
    for (const unsigned node : constants_holders(spare, nodes, module).members()) {
      ++modules.at(node);
    }
  }
  return std::ranges::max(modules) *
         most_constants_bytes(config, rule, catalog.find(rule.dark_run));
}

std::uint64_t bytes_for_pending_constants(const Config& config, const Catalog& catalog,
                                          StorageSet nodes, std::optional<unsigned> node) {
  std::uint64_t bytes = 0;
  for (const Run& dark : catalog.runs(RunIndex::Group::dark)) {
    if (dark.has_constants() || dark.deleted || dark.settings.imported || dark.finished()) continue;
    StorageSet keepers = nodes;
    if (dark.is_placed(RangeKey::kConstants)) {
      const Placement& placement = *dark.placement(RangeKey::kConstants);
      if (node && placement.holding.contains(*node)) continue;
      keepers = placement.nodes;
    }
    bytes += bytes_for_constants(config, catalog, catalog.rule_for(dark.settings), keepers);
  }
  return bytes;
}

std::uint64_t bytes_in_ledger(const Series::Step& step) {
  return kBytesPerStep + devices::payload_bytes(step.reading.value);
}

std::uint64_t bytes_in_ledger(const Readings& readings) {
  std::uint64_t bytes = 0;
  for (const Series& series : readings.series) {
    bytes += kBytesPerSeries + series.device.size() + series.property.size() + series.unit.size();
    for (const Series::Step& step : series.steps) bytes += bytes_in_ledger(step);
  }
  return bytes;
}

}  // namespace trainline
