#include "storage/catalog_guard.h"

#include <memory>
#include <utility>

namespace trainline {
namespace {

constexpr Duration kAskersLeaveAfter = 5s;

bool may_go_on(const Run& run) { return !run.all_decided() || run.may_be_longer(); }

// Of the runs that may still be open, going by the folder's copy of the catalog.
void read_runs(LabelledShelf& disk, const std::set<RunId>& open, FolderState& report) {
  const RunId newest_known = report.knew_run.value_or(RunId{});
  for (const RunId run : disk.run_folders()) {
    report.highest_run = run;
    if (run <= newest_known && !open.contains(run)) continue;
    for (const RangeKey range : disk.ranges_of(run)) {
      if (range.is_constants()) continue;
      report.knew_run = std::max(report.knew_run, std::optional(run));
      report.last_ranges[run] = std::max(report.last_ranges[run], range.index);
    }
  }
}

}  // namespace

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

void CatalogGuard::serve_askers() {
  std::erase_if(askers_, [this](const auto& it) {
    return host_.now() - it.second.since > kAskersLeaveAfter;
  });
  for (auto& [key, asker] : askers_) {
    if (!mirror_.catalog().continues(asker.change) || std::exchange(asker.is_served, true))
      continue;
    const auto answer = [this, to = key.first, id = key.second](const std::exception_ptr& error) {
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
  copy_.advance(is_own_folder && trusted());
  if (is_own_folder && trusted() && !found_->report.joined_after) {
    found_->report.joined_after = mirror_.catalog().newest_run();
  }
  if ((found_ && !is_stale_) || !copy_.is_loaded() || std::exchange(reading_, true)) return;
  is_stale_ = false;
  const auto found = std::make_shared<Found>();
  if (copy_.as_read()) found->report.knew_run = copy_.as_read()->newest_run;
  std::set<RunId> open;
  for (const auto& [id, run] : copy_.furthest().runs()) {
    if (may_go_on(run)) open.insert(id);
  }
  host_.offload(
      Host::Pool::read,
      [found, disk = &disk_, open] {
        const CatalogMark mark = disk->mark();
        found->mark = {mark.writer, mark.index};
        const DiskLabel label = disk->mount().label.value_or(DiskLabel{});
        found->report.hall = label.hall;
        found->blank_until = label.blank_until;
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
  const bool is_run_open = !copy.open_runs().empty() && *copy.open_runs().begin() <= run;
  const bool is_next_number_open = copy.leaves_gap() && copy.newest_run() <= run;
  if (run == RunId{} || !(is_run_open || is_next_number_open)) return;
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
    return run == nullptr || !may_go_on(*run);
  });
  return report;
}

bool CatalogGuard::has_later_mark() const {
  return found_ && !copy_.exists() && !mirror_.catalog().continues(found_->mark);
}

}  // namespace trainline
