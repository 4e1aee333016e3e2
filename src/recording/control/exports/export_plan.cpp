#include "control/exports/export_plan.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "catalog/dark_runs.h"
#include "catalog/exports.h"
#include "catalog/homes.h"
#include "control/placement/room_forecast.h"

namespace trainline {
namespace {

using Kind = ExportJob::Kind;

constexpr std::size_t kMostJobs = 64;            // For one node.
constexpr std::size_t kMostWritesOfOneRun = 16;  // Likewise, so that a stuck run blocks no other.
constexpr std::size_t kMostRangesAhead = 256;
constexpr std::size_t kMostRangesInAJob = 64;
constexpr std::size_t kMostBegun = 64;
constexpr double kLeastRoomS = 60;
constexpr double kMostRoomS = 3600;

unsigned one_of(StorageSet nodes, std::uint64_t turn) {
  return nodes.members()[turn % nodes.size()];
}

unsigned keeper_of_most(const std::vector<Segment>& segments, std::uint32_t trains) {
  std::pair<std::uint32_t, unsigned> longest;
  for (const Segment& segment : segments | std::views::reverse) {
    longest = std::max(longest, {trains - std::min(trains, segment.first), segment.node});
    trains = segment.first;
  }
  return longest.second;
}

// One node takes all the modules of those that are away, so that each train is rebuilt once. That
// is a job apart, so its own goes on when they come or go.
std::vector<std::pair<unsigned, ModuleSet>> share_out(const Run& run, std::uint32_t range,
                                                      ModuleSet modules, StorageSet able) {
  const Homes homes = homes_of(run.settings, *run.placement(range));
  const std::uint64_t trains = trains_in_range(run, range);
  std::map<unsigned, ModuleSet> own;
  ModuleSet of_absent;
  for (const unsigned module : modules.members()) {
    const unsigned keeper = keeper_of_most(homes[module], trains);
    (able.contains(keeper) ? own[keeper] : of_absent).insert(module);
  }
  std::vector<std::pair<unsigned, ModuleSet>> shares(own.begin(), own.end());
  if (!of_absent.empty()) shares.emplace_back(one_of(able, range), of_absent);
  return shares;
}

class Planner {
 public:
  void add(unsigned node, ExportJob job) {
    if (jobs_[node].size() < kMostJobs) jobs_[node].push_back(std::move(job));
  }

  void plan(const Run& run, const Export& copy, StorageSet able) {
    if (able.empty() || copy.state != Export::State::writing) return;
    const unsigned lister = one_of(able, raw(run.id));
    const ModuleSet all = ModuleSet::first(run.settings.shape.modules);
    ExportJob list{Kind::list, run.id, copy.id};
    std::map<unsigned, std::size_t> writes;
    std::size_t ahead = 0;
    for (const auto& [range, placement] : run.placements) {
      const Export::Range done = copy.range(range);
      // A run that has ended may be waiting for the room to seal it.
      const bool is_ready = placement.version != 0 && (placement.sealed || run.all_decided());
      if (range == RangeKey::kConstants || done.listed || !is_ready) continue;
      if (done.written == all) {
        if (!done.has_gaps && list.ranges.size() < kMostRangesInAJob) list.ranges.push_back(range);
        continue;
      }
      if ((!is_whole_on_storage(run, placement) && copy.archive != ArchiveId{}) ||
          ++ahead > kMostRangesAhead) {
        continue;
      }
      for (const auto& [node, modules] : share_out(run, range, all - done.written, able)) {
        if (++writes[node] <= kMostWritesOfOneRun) {
          add(node, {Kind::write, run.id, copy.id, {range}, modules});
        }
      }
    }
    if (!list.ranges.empty()) {
      jobs_[lister].push_back(std::move(list));
    } else if (has_nothing_to_write(run, copy)) {
      add(lister, {Kind::close, run.id, copy.id});
    }
  }

  // Each range is read back whole, so the nodes take turns, and each has one of a run at a time.
  void plan_freeing(const Run& run, const Export& copy, const std::vector<std::uint32_t>& ranges,
                    StorageSet able) {
    StorageSet busy;
    for (const std::uint32_t range : ranges) {
      const unsigned node = one_of(able, std::uint64_t{raw(run.id)} + range);
      if (busy.contains(node) || !may_be_freed(run, range, copy)) continue;
      busy.insert(node);
      add(node, {Kind::free, run.id, copy.id, {range}});
    }
  }

  JobsByNode take() { return std::move(jobs_); }

 private:
  JobsByNode jobs_;
};

double range_bytes(const Catalog& catalog, const Run& run) {
  const std::uint64_t saved = run.tally.complete + run.tally.partial;
  if (saved == 0) return 0;
  const auto trains = std::min<std::uint64_t>(run.settings.trains_per_file, run.tally.total());
  return expected_piece_footprint(catalog, run.settings, &run) * run.settings.shape.modules *
         static_cast<double>(trains * saved) / static_cast<double>(run.tally.total());
}

bool is_on_the_hall(const std::pair<const std::uint32_t, Placement>& entry) {
  return entry.first != RangeKey::kConstants && !entry.second.is_freed();
}

StorageSet writers_of(const Run& run, const Export& copy, StorageSet able,
                      const OutOfReach& out_of_reach) {
  const Export* archived = export_to(run, out_of_reach.archive);
  return archived != nullptr && archived->folder == copy.folder ? able - out_of_reach.nodes : able;
}

std::vector<RangeKey> oldest_ranges(const Catalog& catalog, ArchiveId archive, const Shape& shape,
                                    double bytes, const std::set<ExportId>& left_out) {
  // Should every copy of its constants be lost, they are computed from its frames again.
  const auto is_in_use = [&](const Run& run) {
    const Shape& its = run.settings.shape;
    return run.settings.dark && (its == shape || its.detector != DetectorId{}) &&
           dark_in_use(catalog, its) == &run;
  };
  std::vector<RangeKey> ranges;
  for (const auto& [id, run] : catalog.runs()) {
    const Export* copy = export_to(run, archive);
    if (copy == nullptr || left_out.contains(copy->id) || is_in_use(run)) continue;
    for (const std::uint32_t range : copy->ranges | std::views::keys) {
      if (ranges.size() == kMostRangesInAJob || bytes <= 0) return ranges;
      if (!may_be_freed(run, range, *copy) || run.placement(range)->is_freed()) continue;
      ranges.push_back({id, range});
      bytes -= range_bytes(catalog, run);
    }
  }
  return ranges;
}

// The archive may lack some for good, so they take turns.
std::vector<RangeKey> ranges_with_leftovers(const Catalog& catalog, ArchiveId archive,
                                            std::uint64_t turn) {
  const StorageSet in_service = catalog.roster().storage();
  std::vector<RangeKey> ranges;
  for (const auto& [id, run] : catalog.runs()) {
    const Export* copy = export_to(run, archive);
    if (copy == nullptr) continue;
    for (const auto& [range, placement] : run.placements) {
      if (!(placement.leftovers & in_service).empty() && may_be_freed(run, range, *copy)) {
        ranges.push_back({id, range});
      }
    }
  }
  if (ranges.empty()) return ranges;
  std::ranges::rotate(ranges, ranges.begin() + static_cast<std::ptrdiff_t>(turn % ranges.size()));
  ranges.resize(std::min(ranges.size(), kMostRangesInAJob));
  return ranges;
}

}  // namespace

JobsByNode plan_exports(const Catalog& catalog, ArchiveId archive, StorageSet able,
                        const std::vector<RangeKey>& to_free, const std::set<ExportId>& stuck,
                        const OutOfReach& out_of_reach) {
  Planner planner;
  std::map<RunId, std::vector<std::uint32_t>> freeing;
  for (const RangeKey range : to_free) freeing[range.run].push_back(range.index);
  for (const bool are_stuck : {false, true}) {
    for (const auto& [id, ranges] : freeing) {
      const Run* run = catalog.find(id);
      const Export* copy = run == nullptr ? nullptr : export_to(*run, archive);
      if (copy == nullptr || stuck.contains(copy->id) != are_stuck) continue;
      planner.plan_freeing(*run, *copy, ranges, able);
    }
    for (const Run& run : catalog.runs(RunIndex::Group::exporting)) {
      for (const Export& copy : run.exports) {
        const bool is_ours =
            archive == ArchiveId{} ? copy.archive == archive : &copy == export_to(run, archive);
        if (!is_ours || stuck.contains(copy.id) != are_stuck) continue;
        planner.plan(run, copy, writers_of(run, copy, able, out_of_reach));
      }
    }
  }
  return planner.take();
}

std::vector<Command> exports_to_begin(const Catalog& catalog, ArchiveId archive,
                                      const std::string& dir, std::uint64_t random) {
  std::vector<Command> commands;
  for (const auto& [id, run] : catalog.runs()) {
    if (run.deleted || run.settings.imported || commands.size() == kMostBegun) continue;
    const std::string folder = fmt::format("{}/r{:04}", dir, run_number(id));
    const Export* copy = export_to(run, archive);
    const auto can_be_written = [&run = run](const auto& entry) {
      return entry.first != RangeKey::kConstants && is_whole_on_storage(run, entry.second);
    };
    const bool is_elsewhere = !run.exports.empty() && run.all_decided() &&
                              std::ranges::none_of(run.placements, can_be_written);
    if (copy == nullptr ? !is_elsewhere : copy->folder != folder) {
      commands.emplace_back(BeginExport{id, ExportId{(random + 2 * raw(id)) | 1U}, folder, archive,
                                        /*reads_all=*/true});
    }
  }
  return commands;
}

double wanted_room_s(double room_s, double held_s) {
  return std::clamp((room_s + held_s) / 2, kLeastRoomS, kMostRoomS);
}

double held_bytes(const Catalog& catalog) {
  double bytes = 0;
  for (const Run& run : catalog.runs() | std::views::values) {
    const auto ranges = std::ranges::count_if(run.placements, is_on_the_hall);
    if (ranges != 0) bytes += range_bytes(catalog, run) * static_cast<double>(ranges);
  }
  return bytes;
}

std::vector<RangeKey> ranges_to_free(const Catalog& catalog, ArchiveId archive, const Shape& shape,
                                     double bytes, const std::set<ExportId>& stuck,
                                     std::uint64_t turn) {
  std::vector<RangeKey> ranges;
  std::ranges::set_union(oldest_ranges(catalog, archive, shape, bytes, {}),
                         oldest_ranges(catalog, archive, shape, bytes, stuck),
                         std::back_inserter(ranges));
  std::ranges::copy(ranges_with_leftovers(catalog, archive, turn), std::back_inserter(ranges));
  return ranges;
}

}  // namespace trainline
