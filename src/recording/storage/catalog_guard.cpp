#include "storage/catalog_guard.h"

#include <algorithm>
#include <memory>
#include <ranges>
#include <utility>

#include "storage/retention.h"

namespace trainline {
namespace {

constexpr Duration kAskersLeaveAfter = 5s;

// Of the runs that may still be open, going by the folder's copy of the catalog.
void read_runs(LabelledShelf& disk, const std::set<RunId>& open, FolderState& report) {
  const RunId newest_known = report.knew_run.value_or(RunId{});
  for (const RunId run : disk.run_folders()) {
    report.highest_run = run;
    if (run <= newest_known && !open.contains(run)) continue;
    for (const RangeKey range : disk.ranges_of(run)) {
      if (range.is_constants()) continue;
      report.knew_run = std::max(report.knew_run, std::optional(main_of(run)));
      report.last_ranges[run] = std::max(report.last_ranges[run], range.index);
    }
  }
}

// An empty folder is taken to replace one that is gone for good.
std::set<RunId> runs_forgotten(const Catalog& catalog, const FolderState& folder, unsigned node) {
  const auto was_held = [node](const Placement& it) {
    return it.holding.contains(node) || (it.former && it.former->nodes.contains(node));
  };
  std::set<RunId> runs;
  for (const auto& [id, run] : catalog.runs()) {
    if (folder.knew_run && main_of(id) > *folder.knew_run &&
        std::ranges::any_of(run.placements | std::views::values, was_held)) {
      runs.insert(id);
    }
  }
  return runs;
}

}  // namespace

void CatalogGuard::remember(std::function<void()> done) {
  copy_.remember([this, change = mirror_.catalog().last_change(), done = std::move(done)] {
    if (mirror_.catalog().continues(change)) done();
  });
}

void CatalogGuard::reread() {
  ++folder_;
  found_.reset();
  copy_.reread();
  copy_.advance(false);
}

void CatalogGuard::on_request(NodeId from, const CopyRequest& request) {
  if (!copy_.failure().empty()) {
    return host_.send(from, Reply{request.request, Reply::Result::failed, {}, copy_.failure()});
  }
  askers_.try_emplace({from, request.request}, Asker{request.change, host_.now()});
  serve_askers();
}

// Only a folder that is labelled as the node's own is written to. With any other, the node confirms
// nothing until a control node has served it.
void CatalogGuard::on_request(const PromiseRequest& request) {
  if (!found_ || !copy_.is_loaded()) return;
  const HallId hall = copy_.furthest().hall();
  if (hall != HallId{} && hall != request.hall) return;
  copy_.promise(request.epoch, is_own_by_label(hall), [this] { mirror_.send_report(); });
}

bool CatalogGuard::is_own_by_label(HallId hall) const {
  return found_ && copy_.is_loaded() && hall != HallId{} && hall == found_->report.hall &&
         found_->owner == host_.self().index && !is_written_off();
}

bool CatalogGuard::goes_by_peers() const {
  return !mirror_.synced() && !mirror_.in_contact() && is_own_by_label(mirror_.catalog().hall());
}

void CatalogGuard::on_command(const Command& command) {
  const Watermark now = mirror_.catalog().watermark();
  if (std::holds_alternative<DeleteRun>(command)) last_order_ = now;
  if (const auto* order = std::get_if<FreeRange>(&command)) freeings_[order->range] = now;
}

void CatalogGuard::on_entry(std::string_view entry) {
  if (is_written_off()) copy_.advance(false);
  copy_.on_entry(entry);
}

void CatalogGuard::on_replaced() {
  if (is_written_off()) copy_.advance(false);
  copy_.on_replaced();
  last_order_ = mirror_.catalog().watermark();
}

bool CatalogGuard::is_written_off() const {
  return found_ && (copy_.exists() || found_->report.highest_run != RunId{}) && copy_.is_loaded() &&
         copy_.on_disk().epoch < mirror_.catalog().written_off_in(host_.self().index);
}

bool CatalogGuard::awaits_confirmation(RangeKey range) const {
  const Placement* placement = mirror_.catalog().placement(range);
  const bool is_freed = placement != nullptr && placement->is_freed();
  return (is_freed || is_deleted(mirror_.catalog(), range)) &&
         (freeings_.contains(range) || !mirror_.is_confirmed(last_order_));
}

void CatalogGuard::serve_askers() {
  std::erase_if(askers_, [this](const auto& it) {
    return host_.now() - it.second.since > kAskersLeaveAfter;
  });
  for (auto& [key, asker] : askers_) {
    if (!mirror_.catalog().continues(asker.change) || std::exchange(asker.is_served, true))
      continue;
    const auto answer = [this, to = key.first, id = key.second](const std::exception_ptr& error) {
      mirror_.send_report();  // So that all control nodes know what the client is about to.
      host_.send(to, Reply{id, error ? Reply::Result::failed : Reply::Result::done, {}, {}});
    };
    remember([this, answer] {
      host_.offload(
          Host::Pool::write, [disk = &disk_] { disk->back_up_catalog(); }, answer);
    });
  }
}

void CatalogGuard::on_tick(bool is_own_folder) {
  serve_askers();
  std::erase_if(freeings_, [this](const auto& it) { return mirror_.is_confirmed(it.second); });
  // Control nodes that have just started know of nothing that is confirmed, so they hear at once.
  const Epoch epoch = mirror_.catalog().epoch();
  if (is_own_folder && trusted() && std::exchange(announced_, epoch) != epoch) {
    copy_.remember([this] { mirror_.send_report(); });
  }
  copy_.advance(is_own_folder && trusted());
  if (goes_by_peers()) copy_.write_starts();
  if (is_own_folder && trusted()) {
    found_->report.hall = mirror_.catalog().hall();  // It may have had no label when it was read.
    found_->owner = host_.self().index;
    if (FolderState& folder = found_->report; !folder.joined_after) {
      folder.joined_after = mirror_.catalog().newest_run();
      found_->forgotten = runs_forgotten(mirror_.catalog(), folder, host_.self().index);
    }
  }
  if ((found_ && !is_stale_) || !copy_.is_loaded() || std::exchange(reading_, true)) return;
  is_stale_ = false;
  const auto found = std::make_shared<Found>();
  if (copy_.as_read()) found->report.knew_run = copy_.as_read()->newest_run;
  host_.offload(
      Host::Pool::read,
      [found, disk = &disk_, open = copy_.furthest().open_runs_and_tracks()] {
        const CatalogMark mark = disk->mark();
        found->mark = {mark.writer, mark.index};
        const DiskLabel label = disk->mount().label.value_or(DiskLabel{});
        found->report.hall = label.hall;
        found->blank_until = label.blank_until;
        found->owner = label.node;
        read_runs(*disk, open, found->report);
      },
      [this, found, folder = folder_](const std::exception_ptr& error) {
        reading_ = false;
        found->at = host_.now();
        if (error) is_stale_ = true;
        if (error || folder != folder_) return;
        if (!found_) recall_blankness(found_.emplace(*found));
        for (const auto& [run, range] : found->report.last_ranges) {
          found_->report.last_ranges[run] = std::max(found_->report.last_ranges[run], range);
        }
      });
}

// What it has learnt since then does not make it a witness of what is still undecided from before.
void CatalogGuard::recall_blankness(Found& found) const {
  const auto [run, time] = found.blank_until;
  const Catalog& copy = copy_.furthest();
  const bool is_run_open =
      !copy.open_runs_and_tracks().empty() && *copy.open_runs_and_tracks().begin() <= run;
  if (run == RunId{} || !is_run_open) return;
  found.report.knew_run.reset();
  found.report.joined_after = run;
  found.at -= std::max(host_.wall() - time, Duration{});
}

BlankUntil CatalogGuard::blank_until() const {
  const RunId newest = mirror_.catalog().newest_run();
  if (!found_ || found_->report.knew_run || newest == RunId{}) return {};
  return {newest, host_.wall() - (host_.now() - found_->at)};
}

std::optional<CatalogPosition> CatalogGuard::position() const {
  if (!found_ || !copy_.is_loaded()) return std::nullopt;
  return has_later_mark() ? CatalogPosition{.last_change = found_->mark}
                          : position_of(copy_.furthest());
}

FolderState CatalogGuard::folder_state() const {
  if (!found_) return {};
  FolderState report = found_->report;
  report.age = host_.now() - found_->at;
  if (is_stale_ || reading_) report.lacks_until = WallTime::max();
  std::erase_if(report.last_ranges, [this](const auto& entry) {
    const Run* run = mirror_.catalog().find(entry.first);
    return run == nullptr || run->all_decided();
  });
  return report;
}

bool CatalogGuard::has_later_mark() const {
  return found_ && !copy_.exists() && !mirror_.catalog().continues(found_->mark);
}

}  // namespace trainline
