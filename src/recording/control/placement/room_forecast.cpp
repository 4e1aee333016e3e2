#include "control/placement/room_forecast.h"

#include <algorithm>
#include <array>
#include <limits>
#include <numeric>
#include <ranges>

#include "catalog/layout.h"
#include "catalog/range_size.h"
#include "catalog/tracks.h"
#include "config/addresses.h"
#include "control/placement/last_trains.h"
#include "protocol/closing_room.h"
#include "protocol/piece_padding.h"

namespace trainline {
namespace {

// Typical for detector data, and a little cautious.
constexpr double kRawCompression = 1.2;
constexpr double kCorrectedCompression = 2.0;
constexpr double kPhotonsCompression = 5.0;
constexpr double kFramesPerHit = 4.0;
constexpr double kIndexBytesPerFrame = 48;
constexpr double kBytesPerFile = 16 << 10;
// In the ledger, in the node's copy of the catalog, and in the room that is held to write that
// anew.
constexpr double kCopiesOfValues = 3;
// Of unsealed ranges. Further changes are not recorded (runs/readings_size.h).
constexpr double kMostValueBytes = 2.0 * kMostLargeBytesInRange;
// Trains keep coming while the disks are measured, the reports travel and a decision takes effect.
constexpr Duration kHeedingTime = 1s;
// Fewer nodes have more to carry, so a run goes on without its fullest only for this much more
// beam.
constexpr Duration kWorthFewerNodes = 10s;

double saved_trains(const Run& run) {
  return static_cast<double>(run.tally.complete + run.tally.partial);
}

double measured_train_bytes(const Run& run) {
  return static_cast<double>(run.stored_bytes) / saved_trains(run);
}

double expected_train_bytes(const Catalog& catalog, const RunSettings& settings, const Run* run) {
  if (run != nullptr && saved_trains(*run) > 0) return measured_train_bytes(*run);
  constexpr std::array kCompression{kRawCompression, kCorrectedCompression, kPhotonsCompression};
  const double kept = settings.keep == Keep::none ? settings.audited_percent() / 100
                      : settings.judges_frames()  ? 1.0 / kFramesPerHit
                                                  : 1;
  const double guess = static_cast<double>(settings.fragment_bytes()) * settings.shape.modules /
                           kCompression.at(raw(settings.processing)) * kept +
                       static_cast<double>(settings.curve_bytes());
  for (const Run& earlier : catalog.runs() | std::views::reverse | std::views::values) {
    const RunSettings& its = earlier.settings;
    if (saved_trains(earlier) > 0 && its.shape == settings.shape &&
        its.frames() == settings.frames() && its.processing == settings.processing &&
        its.keep == settings.keep) {
      return std::max(guess, measured_train_bytes(earlier));
    }
  }
  return guess;
}

// On all nodes together, of one train for which the source is due. Each node has its ledger.
double source_footprint(const RunSettings& rule, StorageSet nodes, const SourceSpec& source,
                        const Run* track) {
  auto bytes = static_cast<double>(source.usual_bytes());
  if (track != nullptr && saved_trains(*track) > 0) bytes = measured_train_bytes(*track);
  const unsigned copies = 1 + tolerance_on(rule, nodes).any;
  const unsigned trains_per_file =
      std::max(1U, rule.trains_per_file / trains_per_due(rule, source));
  const double block_trains =
      track != nullptr ? expected_block_trains(track->settings, track)
                       : expected_block_trains(rule, nullptr) / trains_per_due(rule, source);
  return copies * (bytes + padding_per_train(block_trains) +
                   kIndexBytesPerFrame * static_cast<double>(source.arrays.size())) +
         (copies + nodes.size()) * kBytesPerFile / trains_per_file;
}

// Likewise of a further detector, for each train of a run with this rule.
double detector_footprint(const Catalog& catalog, const RunSettings& rule, StorageSet nodes,
                          const RunSettings& detector, const Run* track) {
  return expected_piece_footprint(catalog, detector, track) *
         (detector.shape.modules + parity_rows(catalog.rule_for(detector), nodes)) *
         rule.beat.step / detector.beat.step;
}

// Trains that have been triggered, and that sources may yet hand in.
double bytes_still_owed(const Catalog& catalog, const RunSettings& rule, StorageSet nodes) {
  double bytes = 0;
  for (const RunId id : catalog.open_runs_and_tracks()) {
    const Run& track = *catalog.find(id);
    if (!track.settings.source) continue;
    bytes += trains_owed(catalog, track) *
             source_footprint(rule, nodes, track.settings.source.value(), &track);
  }
  return bytes;
}

// The storage nodes that a run can count on.
std::optional<StorageSet> nodes_in_use(const Config& config, const HallView& view) {
  const StorageSet leaving = view.draining_storage() - view.working_storage();
  StorageSet nodes;
  for (const unsigned index : (StorageSet::first(config.hall.storage) - leaving).members()) {
    if (view.silence(storage_node(index)) > HallView::kGrace) continue;
    const Report& report = view.peer(storage_node(index)).report;
    if (report.storage.device != 0) {
      nodes.insert(index);
    } else if (!report.stalled) {
      return std::nullopt;  // It is starting, or this node is.
    }
  }
  return nodes;
}

// The pieces of the run's open files that lie on other nodes than these, and must be rebuilt.
double pieces_astray(const Run& run, StorageSet nodes) {
  double pieces = 0;
  for (const Verdict& verdict : run.verdicts | std::views::values) {
    const auto is_astray = [nodes](unsigned node) { return !nodes.contains(node); };
    pieces += verdict.trains() *
              static_cast<double>(std::ranges::count_if(verdict.layout.modules, is_astray) +
                                  std::ranges::count_if(verdict.layout.parity, is_astray));
  }
  return pieces;
}

// What a failure group has room for, in pieces.
struct GroupRoom {
  double pieces = 0;
  unsigned node = 0;  // Its roomiest.
  double node_pieces = 0;
};

// The roomiest come first.
std::vector<GroupRoom> rooms_by_group(const std::vector<StorageSet>& groups,
                                      const std::map<unsigned, double>& bytes, double piece_bytes) {
  const auto pieces_of = [&](unsigned node) { return bytes.at(node) / piece_bytes; };
  std::vector<GroupRoom> rooms;
  for (const StorageSet group : groups) {
    const std::vector<unsigned> members = group.members();
    const unsigned roomiest = std::ranges::max(members, {}, pieces_of);
    rooms.push_back({.node = roomiest, .node_pieces = pieces_of(roomiest)});
    for (const unsigned node : members) rooms.back().pieces += pieces_of(node);
  }
  std::ranges::sort(rooms, std::greater{},
                    [](const GroupRoom& room) { return std::pair(room.pieces, room.node); });
  return rooms;
}

// How many trains of `pieces` fit, if no group may have more than `places` of one. `rooms` are in
// pieces, and fall. However many of the roomiest take all they may, the rest must hold the others.
double trains_that_fit(const std::vector<double>& rooms, unsigned pieces, unsigned places) {
  double least = std::numeric_limits<double>::infinity();
  for (std::size_t filled = 0; filled * places < pieces; ++filled) {
    const auto rest = rooms | std::views::drop(filled);
    least = std::min(least, std::accumulate(rest.begin(), rest.end(), 0.0) /
                                static_cast<double>(pieces - filled * places));
  }
  return least;
}

// Several nodes may hold a train, and it counts once.
std::uint64_t trains_on_their_way(const HallView& view, std::uint64_t step) {
  std::vector<TrainSpan> spans;
  for (const auto& [node, peer] : view.peers()) {
    if (!view.is_up(node)) continue;
    std::ranges::copy_if(peer.report.trains, std::back_inserter(spans),
                         [](const TrainSpan& span) { return span.dropped == Reason::none; });
  }
  std::ranges::sort(spans, {}, &TrainSpan::first);
  std::uint64_t trains = 0;
  TrainId uncounted{};
  for (const TrainSpan& span : spans) {
    const TrainId first = std::max(span.first, uncounted);
    if (span.last < first) continue;
    uncounted = span.last + 1;
    trains += (span.last - first) / step + 1;
  }
  return trains;
}

double trains_in(Duration span, const RunSettings& settings) {
  return std::max(1.0, to_seconds(span) / to_seconds(settings.beat.period));
}

// Into these bytes of each node, beside `astray` pieces that are owed already.
RoomForecast fit_trains(const RunSettings& rule, StorageSet nodes,
                        const std::map<unsigned, double>& bytes, double piece_bytes,
                        double astray) {
  const std::vector<GroupRoom> by_room =
      rooms_by_group(failure_groups(rule, nodes), bytes, piece_bytes);
  const auto sizes = by_room | std::views::transform(&GroupRoom::pieces);
  const std::vector<double> rooms(sizes.begin(), sizes.end());
  const unsigned modules = rule.shape.modules;
  const double soon = trains_in(kHeedingTime, rule);
  const unsigned with_room = std::ranges::count_if(rooms, [&](double it) { return it >= soon; });
  std::optional<RoomForecast> best;
  const unsigned losses = tolerance_on(rule, nodes).any;
  for (unsigned count = std::max(with_room, losses + 1); count > losses; --count) {
    const unsigned rows = parity_rows(rule, count);
    const unsigned pieces = modules + rows;
    const unsigned places =
        losses == 0 ? modules : (modules + count - losses - 1) / (count - losses);
    const double trains = std::max(0.0, trains_that_fit(rooms, pieces, places) - astray / pieces);
    if (best && trains < best->trains + trains_in(kWorthFewerNodes, rule)) continue;
    const GroupRoom& group = by_room[(pieces + places - 1) / places - 1];
    const double room = group.node_pieces;
    best = {trains, storage_node(group.node), room * piece_bytes,
            piece_bytes * (trains > 0 && room > 0 ? room / trains : 1.0 * pieces / count)};
  }
  return best.value();
}

}  // namespace

double expected_piece_size(const Catalog& catalog, const RunSettings& settings, const Run* run) {
  return expected_train_bytes(catalog, settings, run) / settings.shape.modules;
}

double expected_piece_footprint(const Catalog& catalog, const RunSettings& settings,
                                const Run* run) {
  return expected_piece_size(catalog, settings, run) +
         padding_per_train(expected_block_trains(settings, run)) +
         kIndexBytesPerFrame * settings.frames() + 2 * kBytesPerFile / settings.trains_per_file;
}

double sources_footprint(const Catalog& catalog, const RunSettings& rule, StorageSet nodes,
                         const Run* run, const std::vector<SourceSpec>& new_sources) {
  double bytes = 0;
  const auto add = [&](const SourceSpec& source, const Run* track) {
    bytes += source_footprint(rule, nodes, source, track) / trains_per_due(rule, source);
  };
  for (const SourceSpec& source : new_sources) add(source, nullptr);
  for (const RunId id : run == nullptr ? std::vector<RunId>{} : track_ids(*run)) {
    const Run& track = *catalog.find(id);
    if (track.settings.source) {
      add(*track.settings.source, &track);
    } else {
      bytes += detector_footprint(catalog, rule, nodes, track.settings, &track);
    }
  }
  return bytes;
}

std::map<unsigned, double> rooms_of(const Config& config, const HallView& view, StorageSet nodes,
                                    double more) {
  std::map<unsigned, double> rooms;
  const std::vector<unsigned> members = nodes.members();
  for (const unsigned index : members) {
    const Report& own = view.peer(storage_node(index)).report;
    std::uint64_t room = 0;
    unsigned sharers = 0;
    for (const unsigned other : members) {
      const Report& report = view.peer(storage_node(other)).report;
      if (report.storage.device != own.storage.device ||
          !same_host(config, storage_node(index), storage_node(other))) {
        continue;
      }
      room = sharers++ == 0 ? report.storage.room_bytes : std::min(room, report.storage.room_bytes);
    }
    rooms[index] = own.storage.full ? 0 : (static_cast<double>(room) + more) / sharers;
  }
  return rooms;
}

double trains_until_heeded(const HallView& view, const RunSettings& settings) {
  return static_cast<double>(trains_on_their_way(view, settings.beat.step)) +
         trains_in(kHeedingTime, settings);
}

std::optional<RoomForecast> forecast_room(const Config& config, const Catalog& catalog,
                                          const HallView& view, const RunSettings& settings,
                                          const Run* run,
                                          const std::vector<SourceSpec>& new_sources,
                                          std::span<const RunSettings> new_detectors) {
  const std::optional<StorageSet> nodes = nodes_in_use(config, view);
  const RunSettings rule = catalog.rule_for(settings);
  if (!nodes || !meets_floor(rule, *nodes)) return std::nullopt;
  const ValueSizes values = value_sizes(catalog, run);
  // Each piece of frames stands for its share of the sources' pieces and the ledgers too.
  double of_sources = sources_footprint(catalog, rule, *nodes, run, new_sources);
  for (const RunSettings& detector : new_detectors) {
    of_sources += detector_footprint(catalog, rule, *nodes, detector, nullptr);
  }
  const double beside_frames = (of_sources + values.usual * nodes->size()) /
                               (settings.shape.modules + parity_rows(rule, *nodes));
  const double usual = expected_piece_size(catalog, settings, run);
  const double grown = run == nullptr ? 0 : std::max(0.0, recent_piece_size(*run) - usual);
  const double overhead = expected_piece_footprint(catalog, settings, run) - usual + beside_frames;
  const double piece_bytes = usual + grown + overhead;
  const double astray = (run == nullptr ? 0 : pieces_astray(*run, *nodes)) +
                        bytes_still_owed(catalog, rule, *nodes) / piece_bytes;

  // The nodes report their room less what they know to be due. They do not know of a new dark run.
  const auto kept = static_cast<double>(bytes_kept_for_closing(config));
  const auto due = static_cast<double>(bytes_for_pending_constants(config, catalog, *nodes));
  const double constants =
      due + (run == nullptr
                 ? static_cast<double>(bytes_for_constants(config, catalog, rule, *nodes))
                 : 0);
  const double unrecorded = values.usual * trains_in(kHeedingTime, settings);
  const std::map<unsigned, double> reported = rooms_of(config, view, *nodes);
  std::map<unsigned, double> rooms = reported;
  for (double& room : rooms | std::views::values) {
    room = std::max(0.0, room - (std::max(kept, constants) - std::max(kept, due)) - unrecorded);
  }
  RoomForecast forecast = fit_trains(rule, *nodes, rooms, piece_bytes, astray);

  // Whatever comes before an end takes effect must fit too, however large. If need be, it gets the
  // room that is kept for moving pieces.
  const double unheeded = trains_until_heeded(view, settings);
  const double on_any_node =
      kCopiesOfValues * std::min(values.most * unheeded, kMostValueBytes) +
      source_bytes_on_one_node(catalog, settings, run, new_sources, unheeded);
  const std::map<unsigned, double> lent =
      rooms_of(config, view, *nodes, std::max(0.0, kept - constants));
  for (auto& [node, room] : rooms) {
    const double loan = lent.at(node) - reported.at(node);
    if (room > 0) room = std::max(0.0, room + loan - on_any_node);
  }
  const double growth = std::max(1.0, (largest_piece_with(settings) + overhead) / piece_bytes);
  const double fitting = fit_trains(rule, *nodes, rooms, piece_bytes, astray).trains;
  const double safe = std::max(fitting - unheeded * (growth - 1), fitting / growth);
  if (safe < forecast.trains) {
    if (safe > 0) forecast.bytes_per_train *= forecast.trains / safe;
    forecast.trains = safe;
  }
  return forecast;
}

bool is_storage_full(const HallView& view, const RunSettings& settings) {
  const StorageSet full = view.full_storage();
  StorageSet up;
  for (const NodeId node : view.up(Role::storage)) up.insert(node.index);
  return !full.empty() && !meets_floor(settings, up - full);
}

}  // namespace trainline
