#include "control/runs/suppliers.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <ranges>
#include <utility>

#include "catalog/tracks.h"

namespace trainline {
namespace {

// A program that is paused or cut off may still have its trains. One that ends says so.
constexpr Duration kLongestSilence = 15s;
constexpr Duration kHeardWithin = 2s;  // A program that is in reach, with the time to call again.
constexpr Duration kClockMargin = 200ms;
constexpr std::size_t kMostOrphans = 10'000;  // In one sweep of one track.
constexpr std::size_t kMostDeparted = 256;

}  // namespace

void Suppliers::note(NodeId client, const Report& report) {
  if (!report.source.empty()) {
    suppliers_.insert_or_assign(client, Supplier{report, host_.now(), listened_});
  } else if (auto left = suppliers_.extract(client)) {
    // Its last words explain the trains whose time has yet to run out.
    Supplier& last = departed_.emplace_back(Supplier{report, host_.now(), listened_, true});
    last.report.source = std::move(left.mapped().report.source);
    if (departed_.size() > kMostDeparted) departed_.pop_front();
  }
}

// A gap suspends each wait, and does not begin it anew, so that all waits end while faults recur.
void Suppliers::listen(bool may_be_cut_off) {
  const Instant now = host_.now();
  const Instant before = std::exchange(looked_, now);
  const WallTime before_by_hall = std::exchange(looked_by_hall_, view_.hall_time());
  const bool was_paused = abs(looked_by_hall_ - before_by_hall) > kHeardWithin;
  if (may_be_cut_off || was_paused) {
    deaf_at_ = now;
    // It takes a while to notice.
    const WallTime began = std::min(before_by_hall, looked_by_hall_) - HallView::kGrace;
    WallTime& gap = gaps_.try_emplace(listened_, began).first->second;
    gap = std::min(gap, began);
  }
  listened_ += std::max(now - std::max(before, deaf_at_ + kHeardWithin), 0ns);
  gaps_.erase(gaps_.begin(), gaps_.lower_bound(listened_ + kHeardWithin - kLongestSilence));
  std::erase_if(suppliers_, [&](const auto& it) {
    return std::min(listened_ - it.second.listened, now - it.second.heard) > kLongestSilence;
  });
  while (!departed_.empty() && now - departed_.front().heard > kMostLate + kLongestSilence) {
    departed_.pop_front();
  }
}

bool Suppliers::knows_them_best() const {
  const std::vector<NodeId> nodes = view_.up(Role::control);
  const auto best = std::ranges::find_if(nodes, [this](NodeId node) {
    const Report& report = view_.peer(node).report;
    return report.uptime > kLongestSilence && !report.stalled && !report.control.hears_no_storage &&
           !report.control.half_deaf;
  });
  return best != nodes.end() && *best == host_.self();
}

std::vector<const Suppliers::Supplier*> Suppliers::of(const Run& track) const {
  std::vector<const Supplier*> found;
  for (const Supplier& supplier : suppliers_ | std::views::values) {
    if (supplier.report.source == track.settings.source.value().name) {
      found.push_back(&supplier);
    }
  }
  return found;
}

// A train is an orphan once each program has spoken after its deadline, and none holds it.
std::vector<Orphan> Suppliers::find_orphans(const Catalog& catalog, const Run& track) const {
  std::vector<Orphan> orphans;
  const Run& run = *catalog.find(main_of(track.id));
  const std::vector<const Supplier*> suppliers = of(track);
  const auto time_of = [this](Instant at) { return view_.hall_time() - (host_.now() - at); };
  WallTime all_heard = view_.hall_time();
  for (const Supplier* it : suppliers) all_heard = std::min(all_heard, time_of(it->heard));
  for (const WallTime began : gaps_ | std::views::values) all_heard = std::min(all_heard, began);
  std::vector<const Supplier*> witnesses;
  for (const Supplier& it : departed_) {
    if (it.report.source == track.settings.source.value().name) witnesses.push_back(&it);
  }
  witnesses.insert(witnesses.end(), suppliers.begin(), suppliers.end());

  for (TrainId train = track.undecided;
       track.contains(train) && train <= run.newest_decided && orphans.size() < kMostOrphans;
       train = train + track.step()) {
    if (track.has_verdict(train)) continue;
    const WallTime triggered = latest_trigger(run, train).value();
    const WallTime deadline = triggered + track.settings.source.value().late;
    if (deadline + kClockMargin > all_heard) break;
    bool was_there = false;
    bool is_held = false;
    std::optional<Reason> dropped;
    for (const Supplier* supplier : witnesses) {
      was_there = was_there || (time_of(supplier->heard - supplier->report.uptime) < deadline &&
                                time_of(supplier->heard) > triggered);
      for (const TrainSpan& span : supplier->report.trains) {
        if (train < span.first || train > span.last) continue;
        is_held = is_held || (span.dropped == Reason::none && !supplier->has_left);
        dropped = span.dropped == Reason::none ? Reason::sender_silent : span.dropped;
      }
    }
    Reason reason = dropped.value_or(was_there ? Reason::not_sent : Reason::sender_silent);
    if (reason == Reason::no_storage && !view_.full_storage().empty())
      reason = Reason::storage_full;
    if (!is_held) orphans.push_back({train, reason});
  }
  return orphans;
}

void Suppliers::add_warnings(const Catalog& catalog, std::vector<std::string>& warnings) const {
  if (host_.now() - deaf_at_ < kHeardWithin) return;
  const auto speaks = [this](const Supplier* it) { return host_.now() - it->heard < kHeardWithin; };
  for (const RunId id : catalog.open_runs_and_tracks()) {
    const Run& track = *catalog.find(id);
    if (!track.settings.source || std::ranges::any_of(of(track), speaks)) continue;
    warnings.push_back(fmt::format("no program is connected for the source {}, so run {} lacks it",
                                   track.settings.source.value().name, run_number(id)));
  }
}

}  // namespace trainline
