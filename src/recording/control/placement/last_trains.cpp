#include "control/placement/last_trains.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "catalog/tracks.h"
#include "protocol/closing_room.h"

namespace trainline {
namespace {

constexpr int kRecentTrains = 32;

auto recent_verdicts(const Run& run) {
  return run.verdicts | std::views::reverse | std::views::take(kRecentTrains) | std::views::values;
}

// Of its last range that has been placed.
double ledger_bytes_per_train(const Run& run) {
  for (const auto& [index, placement] : run.placements | std::views::reverse) {
    if (index == RangeKey::kConstants || placement.version == 0) continue;
    return 1.0 * placement.ledger.size / run.settings.trains_per_file;
  }
  return 0;
}

// Nothing bounds arrays whose length varies, so they are taken for as large as they have been.
double largest_piece_of(const SourceSpec& source, const Run* track) {
  std::uint64_t bytes = source.usual_bytes();
  if (track != nullptr) {
    for (const Verdict& verdict : recent_verdicts(*track)) {
      bytes = std::max(bytes, stored_bytes(verdict));
    }
    const std::uint64_t saved = std::max<std::uint64_t>(1, track->tally.complete);
    bytes = std::max(bytes, track->stored_bytes / saved);
  }
  return static_cast<double>(bytes + kPiecePaddingBytes);
}

}  // namespace

double recent_piece_size(const Run& run) {
  double bytes = 0;
  double pieces = 0;
  for (const Verdict& verdict : recent_verdicts(run)) {
    if (!verdict.saved()) continue;
    bytes += static_cast<double>(stored_bytes(verdict));
    pieces += 1.0 * run.settings.shape.modules * verdict.trains();
  }
  return bytes / std::max(pieces, 1.0);
}

double largest_piece_with(const RunSettings& settings) {
  return static_cast<double>(largest_piece(settings)) * settings.frames() / settings.shape.frames;
}

// A range begins with all values, and then has those that change.
ValueSizes value_sizes(const Catalog& catalog, const Run* run) {
  const Run* model = run != nullptr ? run : catalog.find(RunId{raw(catalog.next_run()) - 1});
  if (model == nullptr) return {};
  ValueSizes sizes{.usual = ledger_bytes_per_train(*model)};
  if (run == nullptr) return {sizes.usual, sizes.usual};
  for (const auto& [first, readings] : run->readings) {
    const bool begins_range = first == run->range_first(run->range_of(first).index);
    if (!begins_range && first != run->readings.rbegin()->first) continue;
    double all = 0;
    for (const Series& series : readings.series) {
      std::uint64_t largest = 0;
      for (const Series::Step& step : series.steps) {
        largest = std::max(largest, bytes_in_ledger(step));
      }
      all += static_cast<double>(largest);
    }
    sizes.most = std::max(sizes.most, all);
    if (begins_range) continue;
    const auto trains =
        static_cast<double>(run->trains_before(readings.last + 1) - run->trains_before(first));
    sizes.usual = std::max(sizes.usual, static_cast<double>(bytes_in_ledger(readings)) / trains);
  }
  sizes.most = std::max(sizes.most, sizes.usual);
  return sizes;
}

double source_bytes_on_one_node(const Catalog& catalog, const RunSettings& settings, const Run* run,
                                const std::vector<SourceSpec>& new_sources, double unheeded) {
  double bytes = 0;
  const auto add = [&](const SourceSpec& source, const Run* track, double trains) {
    const double in_range =
        std::max(1U, settings.trains_per_file / trains_per_due(settings, source));
    bytes += std::min(trains, in_range) * largest_piece_of(source, track);
  };
  const auto to_come = [&](const SourceSpec& source) {
    return std::ceil(unheeded / trains_per_due(settings, source));
  };
  for (const SourceSpec& source : new_sources) add(source, nullptr, to_come(source));
  for (const RunId id : catalog.open_runs_and_tracks()) {
    const Run& track = *catalog.find(id);
    if (!track.settings.source) continue;
    const SourceSpec& source = *track.settings.source;
    const bool goes_on = run != nullptr && main_of(id) == run->id;
    add(source, &track, trains_owed(catalog, track) + (goes_on ? to_come(source) : 0));
  }
  return bytes;
}

double trains_owed(const Catalog& catalog, const Run& track) {
  const std::uint64_t due =
      track.trains_before(catalog.find(main_of(track.id))->newest_decided + 1);
  return static_cast<double>(due - std::min(due, track.tally.total()));
}

}  // namespace trainline
