#include "control/room_forecast.h"

#include <algorithm>
#include <array>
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

struct Disk {
  NodeId node;
  double room_bytes = 0;
  double sharers = 1;  // Storage nodes that write to it.
};

// Those of the storage nodes that a run can count on, the fullest first.
std::optional<std::vector<Disk>> disks_in_use(const Config& config, const HallView& view) {
  const StorageSet leaving = view.draining_storage() - view.working_storage();
  std::vector<Disk> disks;
  for (const unsigned index : (StorageSet::first(config.hall.storage) - leaving).members()) {
    const NodeId node = storage_node(index);
    if (view.silence(node) > HallView::kGrace) continue;
    const Report& report = view.peer(node).report;
    if (report.device != 0) {
      disks.push_back({node, report.full ? 0 : static_cast<double>(report.room_bytes)});
    } else if (!report.stalled) {
      return std::nullopt;  // It is starting, or this node is.
    }
  }
  for (Disk& disk : disks) {
    disk.sharers = static_cast<double>(std::ranges::count_if(disks, [&](const Disk& other) {
      return view.peer(other.node).report.device == view.peer(disk.node).report.device &&
             same_host(config, disk.node, other.node);
    }));
  }
  std::ranges::stable_sort(disks, {}, [](const Disk& it) { return it.room_bytes / it.sharers; });
  return disks;
}

}  // namespace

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

double share_of_node(const RunSettings& settings, unsigned nodes, double bytes) {
  const unsigned modules = settings.shape.modules;
  const unsigned most_modules = (modules + nodes - 1) / nodes;
  const double mean_pieces = static_cast<double>(modules + parity_rows(settings, nodes)) / nodes;
  return std::max<double>(most_modules, mean_pieces) * bytes / modules;
}

std::optional<RoomForecast> forecast_room(const Config& config, const Catalog& catalog,
                                          const HallView& view, const RunSettings& settings,
                                          const Run* run) {
  const std::optional<std::vector<Disk>> disks = disks_in_use(config, view);
  if (!disks) return std::nullopt;
  const double train_bytes =
      expected_train_bytes(catalog, settings, run) + kPaddingBytes * settings.shape.modules;
  const double unsealed = run == nullptr ? 0 : unsealed_trains(*run);

  std::optional<RoomForecast> best;
  for (auto disk = disks->begin(); disks->end() - disk >= fewest_nodes(settings); ++disk) {
    const auto nodes = static_cast<unsigned>(disks->end() - disk);
    const double share = share_of_node(settings, nodes, train_bytes);
    // Files are sealed on the nodes that are left, which must first take over the others' pieces.
    const double takeover =
        unsealed * std::max(0.0, share - share_of_node(settings, settings.storage, train_bytes));
    const double trains = std::max(0.0, disk->room_bytes / disk->sharers - takeover) / share;
    if (!best || trains > best->trains) {
      best = {trains, disk->node, disk->room_bytes, share * disk->sharers};
    }
  }
  return best;
}

bool is_storage_full(const HallView& view, const RunSettings& settings) {
  const StorageSet full = view.full_storage();
  const auto up = static_cast<unsigned>(view.up(Role::storage).size());
  return !full.empty() && up - full.size() < fewest_nodes(settings);
}

}  // namespace trainline
