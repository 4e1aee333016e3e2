#include "control/room_forecast.h"

#include <algorithm>
#include <array>
#include <limits>
#include <ranges>

#include "catalog/layout.h"
#include "config/addresses.h"

namespace trainline {
namespace {

// Typical for detector data, and a little cautious.
constexpr double kRawCompression = 1.2;
constexpr double kCorrectedCompression = 2.0;
constexpr double kPhotonsCompression = 5.0;
constexpr double kFramesPerHit = 4.0;
constexpr double kPaddingBytes = 4096;  // Each piece is written as whole pages.
constexpr double kIndexBytesPerFrame = 48;
constexpr double kBytesPerFile = 16 << 10;
// While the end is this far off, it is not worth trying every smaller set of nodes.
constexpr double kFarOffTrains = 10'000;

double saved_trains(const Run& run) {
  return static_cast<double>(run.tally.complete + run.tally.partial);
}

double measured_train_bytes(const Run& run) {
  return static_cast<double>(run.stored_bytes) / saved_trains(run);
}

// Its saved trains whose files are not sealed yet.
double unsealed_trains(const Run& run) {
  return static_cast<double>(
      std::ranges::count_if(run.verdicts | std::views::values, &Verdict::saved));
}

double expected_train_bytes(const Catalog& catalog, const RunSettings& settings, const Run* run) {
  if (run != nullptr && saved_trains(*run) > 0) return measured_train_bytes(*run);
  constexpr std::array kCompression{kRawCompression, kCorrectedCompression, kPhotonsCompression};
  const double guess = static_cast<double>(settings.shape.fragment_bytes()) *
                       settings.shape.modules / kCompression.at(raw(settings.processing)) /
                       (settings.keep == Keep::hits ? kFramesPerHit : 1);
  for (const Run& earlier : catalog.runs() | std::views::reverse | std::views::values) {
    const RunSettings& its = earlier.settings;
    if (saved_trains(earlier) > 0 && its.shape == settings.shape &&
        its.processing == settings.processing && its.keep == settings.keep) {
      return std::max(guess, measured_train_bytes(earlier));
    }
  }
  return guess;
}

// The storage nodes that a run can count on.
std::optional<StorageSet> nodes_in_use(const Config& config, const HallView& view) {
  const StorageSet leaving = view.draining_storage() - view.working_storage();
  StorageSet nodes;
  for (const unsigned index : (StorageSet::first(config.hall.storage) - leaving).members()) {
    if (view.silence(storage_node(index)) > HallView::kGrace) continue;
    const Report& report = view.peer(storage_node(index)).report;
    if (report.device != 0) {
      nodes.insert(index);
    } else if (!report.stalled) {
      return std::nullopt;  // It is starting, or this node is.
    }
  }
  return nodes;
}

// Until the first of these nodes is full. They first need room for `to_move` trains.
RoomForecast forecast_on(const Config& config, const HallView& view,
                         const std::map<unsigned, NodeCost>& costs, double to_move) {
  RoomForecast least{.trains = std::numeric_limits<double>::infinity()};
  for (const unsigned index : costs | std::views::keys) {
    const NodeId node = storage_node(index);
    const Report& report = view.peer(node).report;
    double per_train = 0;  // Of all that share its disk.
    for (const auto& [other, cost] : costs) {
      if (view.peer(storage_node(other)).report.device == report.device &&
          same_host(config, node, storage_node(other))) {
        per_train += cost.stored;
      }
    }
    const double room = report.full ? 0 : static_cast<double>(report.room_bytes);
    const double trains = std::max(0.0, room / per_train - to_move);
    // Of those with no room to spare, a full one is the first to be left out.
    if (std::pair(trains, room) < std::pair(least.trains, least.room_bytes)) {
      least = {trains, node, room, per_train};
    }
  }
  return least;
}

}  // namespace

std::map<unsigned, NodeCost> train_costs(const Catalog& catalog, const RunSettings& settings,
                                         const Run* run, StorageSet nodes) {
  const Shape& shape = settings.shape;
  const double file_bytes = kBytesPerFile / settings.trains_per_file;
  const double piece_bytes = expected_train_bytes(catalog, settings, run) / shape.modules +
                             kPaddingBytes + kIndexBytesPerFrame * shape.frames + file_bytes;
  std::map<unsigned, NodeCost> costs;
  for (const unsigned node : nodes.members()) costs[node].stored = file_bytes;  // The ledger.
  // Parity goes round the nodes, so the layout repeats after so many trains.
  const unsigned cycle = settings.storage;
  const ModuleSet modules = ModuleSet::first(shape.modules);
  for (TrainId train{}; raw(train) < cycle; ++train) {
    const auto usual = lay_out(settings, StorageSet::first(settings.storage), train).parts(modules);
    for (const auto& [part, node] : lay_out(settings, nodes, train).parts(modules)) {
      costs[node].stored += piece_bytes / cycle;
      const auto home = usual.find(part);
      if (home == usual.end() || home->second != node)
        costs[node].taken_over += piece_bytes / cycle;
    }
  }
  return costs;
}

std::optional<RoomForecast> forecast_room(const Config& config, const Catalog& catalog,
                                          const HallView& view, const RunSettings& settings,
                                          const Run* run) {
  std::optional<StorageSet> nodes = nodes_in_use(config, view);
  const double unsealed = run == nullptr ? 0 : unsealed_trains(*run);
  std::optional<RoomForecast> best;
  while (nodes && nodes->size() >= fewest_nodes(settings)) {
    // Without one of the run's nodes, the open files are laid out anew before they are sealed.
    // Nodes drop out one by one, so in the worst case every piece moves.
    const double to_move = (StorageSet::first(settings.storage) - *nodes).empty() ? 0 : unsealed;
    const RoomForecast next =
        forecast_on(config, view, train_costs(catalog, settings, run, *nodes), to_move);
    if (!best || next.trains > best->trains) {
      best = next;
    } else if (best->trains > kFarOffTrains) {
      break;
    }
    nodes->erase(next.node.index);
  }
  return best;
}

StorageSet nodes_with_room(const Config& config, const Catalog& catalog, const HallView& view,
                           const Run& run, StorageSet nodes) {
  while (nodes.size() >= fewest_nodes(run.settings)) {
    const RoomForecast room = forecast_on(
        config, view, train_costs(catalog, run.settings, &run, nodes), unsealed_trains(run));
    if (room.trains > 0) return nodes;
    nodes.erase(room.node.index);
  }
  return {};
}

bool is_storage_full(const HallView& view, const RunSettings& settings) {
  const StorageSet full = view.full_storage();
  const auto up = static_cast<unsigned>(view.up(Role::storage).size());
  return !full.empty() && up - full.size() < fewest_nodes(settings);
}

}  // namespace trainline
