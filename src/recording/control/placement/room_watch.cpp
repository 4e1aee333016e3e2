#include "control/placement/room_watch.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <cmath>

#include "base/time_text.h"
#include "catalog/homes.h"
#include "catalog/layout.h"
#include "catalog/run_queue.h"
#include "catalog/trigger_time.h"
#include "control/runs/admission.h"

namespace trainline {
namespace {

constexpr Duration kLookEvery = 200ms;
// The last trains may be larger than the run's mean.
constexpr double kSafetyFactor = 1.5;
constexpr Duration kWarnDuringRun = 30min;
constexpr Duration kWarnBetweenRuns = 1min;

// With many more nodes than modules, there is still room in sum when no node has enough to be given
// a module. Once a module's node is nearly full then, its pieces would be scattered, and the files
// could not be put together.
bool has_stranded_module(const Config& config, const Catalog& catalog, const HallView& view,
                         const Run& run) {
  if (run.tables.empty()) return false;
  const double bytes = trains_until_heeded(view, run.settings) *
                       expected_piece_footprint(catalog, run.settings, &run);
  double places = 0;
  bool is_any_nearly_full = false;
  for (const auto& [node, room] : rooms_of(config, view, view.working_storage())) {
    const auto modules = static_cast<double>(std::ranges::count(run.tables.back().modules, node));
    places += std::floor(room / bytes);
    is_any_nearly_full = is_any_nearly_full || room < modules * bytes / 2;
  }
  return is_any_nearly_full && places < run.settings.shape.modules;
}

// A module can have only so many files in a range. The reserve on the disks is enough to move what
// one further node has got of it, but no more.
bool has_outrun_its_files(const Run& run) {
  if (run.tables.empty()) return false;
  const std::uint32_t range = run.range_of(std::max(run.first, run.newest_decided)).index;
  for (unsigned module = 0; module < run.settings.shape.modules; ++module) {
    StorageSet nodes;
    nodes.insert(run.tables.back().modules[module]);
    for (auto it = run.verdicts.lower_bound(run.range_first(range)); it != run.verdicts.end();
         ++it) {
      if (it->second.present().contains(module))
        nodes.insert(landed_layout(run.settings, it->second).modules[module]);
    }
    if (nodes.size() > kMostSegments) return true;
  }
  return false;
}

// The trains until an end takes effect bring a node pieces, and may need as many moved to it. The
// reserve on the disks is for one module's only.
double pieces_unforeseen(const HallView& view, const Run& run) {
  if (run.tables.empty()) return 0;
  const NodeList& nodes = run.tables.back().modules;
  std::ptrdiff_t most = 1;
  for (const unsigned node : nodes) most = std::max(most, std::ranges::count(nodes, node));
  return 2 * trains_until_heeded(view, run.settings) * static_cast<double>(most - 1);
}

// A node has one file of a module in a range. So the pieces of a module that keeps changing nodes
// must be moved before the files are sealed, and with them the parity that is in their way.
bool lacks_room_for_moves(const Config& config, const Catalog& catalog, const HallView& view,
                          const Run& run) {
  const RangeKey range = run.range_of(std::max(run.first, run.newest_decided));
  Offers offers{.nodes = (view.working_storage() | landed_on(run, range.index)) &
                         StorageSet::first(config.hall.storage)};
  if (offers.nodes.empty()) return false;
  const double piece_bytes = expected_piece_footprint(catalog, run.settings, &run);
  for (const auto& [node, bytes] : rooms_of(config, view, offers.nodes)) {
    offers.room[node] = static_cast<std::uint64_t>(bytes / piece_bytes);
  }
  auto left = offers.room;
  const auto unforeseen = static_cast<std::uint64_t>(pieces_unforeseen(view, run));
  for (std::uint64_t& room : left) room -= std::min(room, unforeseen);
  Placement trial;
  trial.nodes = offers.nodes;
  trial.takers = offers.takers();
  trial.protection = catalog.rule_for(range).protection;
  trial.homes = choose_homes(run, range.index, offers);
  for (auto it = run.verdicts.lower_bound(run.range_first(range.index)); it != run.verdicts.end();
       ++it) {
    const Verdict& verdict = it->second;
    if (!verdict.saved()) continue;
    const Layout landed = landed_layout(run.settings, verdict);
    for (const auto& [part, node] : layout_in(run, trial, verdict).parts(verdict.present())) {
      if (landed.node_of(part) == node) continue;
      if (left[node] < verdict.trains()) return true;
      left[node] -= verdict.trains();
    }
  }
  return false;
}

}  // namespace

void RoomWatch::on_tick() {
  if (host_.now() - looked_ < kLookEvery || keeper_.catalog().open_runs().empty()) return;
  looked_ = host_.now();
  const std::optional<Outlook> ahead = outlook();
  if (!ahead || !ahead->will_be_cut || ahead->trains_left >= 1 || !view_.knows_the_time()) return;
  const TrainId newest = newest_train(*ahead->run, view_.hall_time());
  keeper_.propose(
      stops_of(run_queue(keeper_.catalog(), view_.hall_time()), newest, EndCause::storage_full));
}

void RoomWatch::describe(nlohmann::json& status, bool warns) const {
  status["full_storage"] = view_.full_storage().members();
  const std::optional<Outlook> ahead = outlook();
  if (!ahead) return;
  const double seconds = ahead->trains_left * to_seconds(ahead->period);
  status["recording_left_s"] = seconds;
  if (!warns) return;
  if (ahead->will_be_cut && seconds < to_seconds(kWarnDuringRun)) {
    status["warnings"].push_back(fmt::format(
        "the storage disks will be full in about {}, and run {} will then end by itself; fetch "
        "and delete runs to make room",
        rough_time_text(seconds), raw(ahead->run->id)));
  } else if (ahead->run == nullptr && seconds < to_seconds(kWarnBetweenRuns)) {
    status["warnings"].push_back(
        fmt::format("the storage disks are nearly full, with room for about {} of recording; "
                    "fetch and delete runs to make room",
                    rough_time_text(seconds)));
  }
}

std::optional<RoomWatch::Outlook> RoomWatch::outlook() const {
  const Catalog& catalog = keeper_.catalog();
  const std::vector<const Run*> queue = run_queue(catalog, view_.hall_time());
  const Run* run = queue.empty() ? nullptr : queue.front();
  if (run != nullptr && run->all_decided()) run = nullptr;  // The clocks have stepped back.
  const RunSettings settings = run != nullptr ? run->settings : settings_for(config_, catalog, {});
  const std::optional<RoomForecast> room =
      forecast_room(config_, catalog, view_, settings, run,
                    run != nullptr ? std::vector<SourceSpec>{} : config_.sources);
  if (!room) return std::nullopt;

  const double reserved = kSafetyFactor * trains_until_heeded(view_, settings);
  Outlook ahead{run, std::max(0.0, room->trains - reserved), settings.beat.period,
                expected_piece_footprint(catalog, settings, run) * settings.shape.modules};
  if (run != nullptr) {
    const bool has_used_half = static_cast<double>(run->tally.total()) >= room->trains;
    const bool is_last_range = room->trains < settings.trains_per_file;
    if (config_.hall.storage > kMostSegments && has_used_half &&
        (has_stranded_module(config_, catalog, view_, *run) ||
         (is_last_range && has_outrun_its_files(*run)))) {
      ahead.trains_left = 0;
    }
    if (has_used_half && is_last_range && lacks_room_for_moves(config_, catalog, view_, *run)) {
      ahead.trains_left = 0;
    }
    const std::optional<TrainId> last = queue.back()->last;
    ahead.will_be_cut = !last || static_cast<double>(run->trains_before(*last + 1) -
                                                     run->tally.total()) > room->trains;
  }
  return ahead;
}

}  // namespace trainline
