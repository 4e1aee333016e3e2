#include "control/runs/orphans.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <string>
#include <utility>

#include "catalog/module_causes.h"
#include "control/placement/room_forecast.h"
#include "control/runs/beam.h"

namespace trainline {
namespace {

constexpr Duration kLongestReadout = 15s;  // A front-end with a slow clock is not waited for more.
constexpr std::size_t kMostOrphans = 10'000;  // In one sweep of one run,
constexpr std::size_t kMostCells = 64;        // or so many cells if those have more.

// What a front-end says became of its module of the train. A later span overrules an earlier one.
Reason reason_in(const Report& report, TrainId train) {
  for (const TrainSpan& span : report.trains | std::views::reverse) {
    if (span.first <= train && train <= span.last && span.dropped != Reason::none)
      return span.dropped;
  }
  return Reason::none;
}

std::string detail_in(const Report& report, TrainId train) {
  const auto next = report.frontend.details.upper_bound(train);
  return next == report.frontend.details.begin() ? std::string() : std::prev(next)->second;
}

// A train that some node still holds is no orphan. Any other gets the reason that most front-ends
// give, since one that is cut off can be mistaken.
void heed_reports(const std::vector<const Report*>& reports, std::map<TrainId, Reason>& orphans) {
  std::map<std::pair<TrainId, Reason>, unsigned> votes;
  for (const Report* report : reports) {
    std::map<TrainId, Reason> given;  // A later span overrules an earlier one.
    for (const TrainSpan& span : report->trains) {
      const auto begin = orphans.lower_bound(span.first);
      const auto end = span.last < span.first ? begin : orphans.upper_bound(span.last);
      if (span.dropped == Reason::none) {
        orphans.erase(begin, end);
      } else if (span.dropped != Reason::not_read_out) {
        for (auto it = begin; it != end; ++it) given[it->first] = span.dropped;
      }
    }
    for (const auto& [train, reason] : given) {
      const auto orphan = orphans.find(train);
      if (orphan == orphans.end() || orphan->second == Reason::hall_down) continue;
      const unsigned count = ++votes[{train, reason}];
      // To one that is cut off, a builder that gave the train up seems to have died.
      const unsigned handicap = reason == Reason::builder_died ? 1 : 0;
      if (count >= votes[{train, orphan->second}] + handicap) orphan->second = reason;
    }
  }
}

}  // namespace

ReportEdges::ReportEdges(const HallView& view) {
  for (const auto& [node, peer] : view.peers()) {
    for (const TrainSpan& span : peer.report.trains) {
      edges_.insert(edges_.end(), {span.first, span.last + 1});
    }
    for (const TrainId train : peer.report.frontend.lost_packets | std::views::keys) {
      edges_.insert(edges_.end(), {train, train + 1});
    }
    for (const auto& [train, detail] : peer.report.frontend.details) edges_.push_back(train);
  }
  std::ranges::sort(edges_);
}

bool ReportEdges::part(TrainId earlier, TrainId later) const {
  const auto next = std::ranges::upper_bound(edges_, earlier);
  return next != edges_.end() && *next <= later;
}

// A control node that hears no front-end either is more likely to be the one that is cut off.
void Orphans::watch_storage() {
  const auto serving = std::ranges::count_if(view_.up(Role::storage), [&](NodeId node) {
    return !view_.peer(node).report.storage.failing;
  });
  const bool is_out = serving < (config_.hall.redundancy ? 2 : 1) &&
                      !view_.up(Role::frontend).empty() && view_.knows_the_time();
  if (std::exchange(is_storage_out_, is_out) && is_out) storage_out_at_ = view_.hall_time();
}

std::vector<Orphan> Orphans::find(const Run& run, const Run& whole) const {
  const Beat& beat = run.settings.beat;
  const WallTime now = view_.hall_time();
  TrainId newest = beat.train_at(now - config_.detector.buffer);
  if (run.last) newest = std::min(newest, *run.last);
  Duration longest_uptime{};
  std::vector<const Report*> reports;
  for (const auto& [node, peer] : view_.peers()) {
    if (!peer.reported || view_.silence(node) > HallView::kGrace) continue;
    reports.push_back(&peer.report);
    if (!view_.is_up(node)) continue;
    longest_uptime = std::max(longest_uptime, peer.report.uptime);
    if (node.role == Role::frontend) {
      newest = std::min(newest, std::max(peer.report.frontend.read_through,
                                         beat.train_at(now - kLongestReadout)));
    }
  }

  if (run.settings.has_own_ids()) {
    const TrainId long_ago = std::min(run.newest_decided, beat.train_at(now - kLongestReadout));
    const Beam beam(config_, view_);
    TrainId before_start = beat.train_at(now - longest_uptime);
    // It may be the clocks that have moved.
    if (const auto reached = beam.reached(run); reached && *reached >= run.first) {
      before_start = std::min(before_start, *reached);
    }
    if (run.settings.is_armed()) before_start = {};  // No clock tells how many images were taken.
    // A further detector that sends nothing is not waited for once its run has gone on without it.
    TrainId left_behind{};
    if (is_track(run.id)) {
      const Duration wait = run.settings.is_armed() ? config_.recovery.patience
                                                    : config_.detector.buffer + HallView::kGrace;
      left_behind = std::min(whole.newest_decided, whole.settings.beat.train_at(now - wait));
    }
    newest = std::min(run.last.value_or(kNoHorizon),
                      std::max({beam.passed(run), long_ago, before_start, left_behind}));
  }
  const Reason unreported =
      view_.up(Role::frontend).empty() ? Reason::frontend_silent : Reason::not_read_out;
  std::optional<TrainId> next = run.first_open(run.undecided, newest);
  if (!next) return {};
  // Each builder in turn would wait for room for the whole patience, so the limit is applied here.
  const bool full = is_storage_full(view_, run.settings);
  const TrainId last_overdue = full ? beat.train_at(now - config_.recovery.patience) : TrainId{};
  const std::size_t most = std::max(kMostOrphans, kMostCells * run.settings.cell_trains());
  const ReportEdges edges(view_);
  std::map<TrainId, Reason> orphans;              // Only the first of those that share their fate.
  std::vector<std::pair<TrainId, TrainId>> open;  // Each train, and that first one.
  for (; next && open.size() < most; next = run.first_open(*next + run.step(), newest)) {
    const bool in_the_dark = beat.trigger_of(*next) < now - longest_uptime;
    const Orphan own{*next, in_the_dark ? Reason::hall_down : unreported};
    const auto first = orphans.rbegin();
    if (orphans.empty() || first->second != own.reason || edges.part(first->first, own.train) ||
        (first->first <= last_overdue) != (own.train <= last_overdue)) {
      orphans.emplace(own.train, own.reason);
    }
    open.emplace_back(own.train, orphans.rbegin()->first);
  }
  const std::map<TrainId, Reason> overdue(orphans.begin(), orphans.upper_bound(last_overdue));
  heed_reports(reports, orphans);
  for (const auto& [train, reason] : overdue) {
    orphans[train] = reason == Reason::hall_down ? reason : Reason::storage_full;
  }

  const bool fills_up =
      !view_.full_storage().empty() && view_.up(Role::storage).size() == config_.hall.storage;
  std::vector<Orphan> found;
  for (const auto& [train, first] : open) {
    const auto fate = orphans.find(first);
    if (fate == orphans.end()) continue;
    const Reason reason = fate->second;
    Orphan& orphan = found.emplace_back(Orphan{train, reason});
    // A buffer that overflowed because there was nowhere to send its trains is not overload.
    if (reason == Reason::overload && beat.trigger_of(train) <= storage_out_at_) {
      orphan.reason = Reason::no_storage;
    }
    // Builders that cannot store their trains give them up, and decline new ones.
    if (full && (reason == Reason::overload || reason == Reason::no_storage ||
                 reason == Reason::no_builder)) {
      orphan.reason = Reason::storage_full;
    } else if (reason == Reason::no_storage && fills_up) {
      orphan.reason = Reason::storage_full;
    }
  }
  return found;
}

// The train's builder cannot be asked, so this goes by the module's front-end.
Reason Orphans::why_missing(const Run& run, TrainId train, NodeId frontend) const {
  if (config_.has(frontend) && view_.is_up(frontend)) {
    const Reason given = reason_in(view_.peer(frontend).report, train);
    if (given != Reason::none) return in_saved_train(given);
    // If it has been there ever since the train, it answers but no longer knows.
    const Duration uptime = view_.peer(frontend).report.uptime + view_.silence(frontend);
    if (view_.hall_time() - uptime < run.settings.beat.trigger_of(train)) {
      return Reason::no_builder;
    }
  }
  return Reason::frontend_silent;
}

void Orphans::explain_partial(const Run& run, TrainId orphan, Verdict& verdict) const {
  const ModuleSet missing = ModuleSet::first(verdict.pieces.size()) - verdict.present();
  ModuleCauses causes;
  for (const unsigned module : missing.members()) {
    causes.add(module, why_missing(run, orphan, frontend_node(module)));
  }
  for (const auto& [module, header] : verdict.out_of_step) causes.add(module, Reason::out_of_step);
  verdict.reason = causes.reason();
  verdict.detail = causes.detail();
}

void Orphans::explain_lost(Verdict& lost) const {
  std::map<unsigned, Reason> reasons;
  for (const NodeId node : view_.up(Role::frontend)) {
    const Report& report = view_.peer(node).report;
    const Reason reason = reason_in(report, lost.train);
    if (reason != Reason::none) reasons[node.index] = reason;
    // It was a train if any module says so.
    if (lost.reason == Reason::no_trigger && reason != Reason::none) lost.reason = reason;
    const auto& lost_packets = report.frontend.lost_packets;
    if (const auto found = lost_packets.find(lost.train); found != lost_packets.end()) {
      lost.lost_packets[node.index] = found->second;
    }
  }

  // A module that has lost packets has had the trigger.
  if (!lost.lost_packets.empty()) {
    lost.reason = in_saved_train(lost.reason);
    for (Reason& reason : reasons | std::views::values) reason = in_saved_train(reason);
  }

  // A reason that no front-end gives is the whole hall's, and theirs only follow from it.
  ModuleCauses causes;
  for (const bool is_foremost : {true, false}) {
    for (const auto& [module, reason] : reasons) {
      if ((reason == lost.reason) != is_foremost) continue;
      causes.add(module, reason, detail_in(view_.peer(frontend_node(module)).report, lost.train));
    }
    if (causes.reason() == Reason::none) return;
  }
  lost.detail = causes.detail();
}

}  // namespace trainline
