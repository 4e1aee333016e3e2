#include "control/log/catalog_check.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "config/roster.h"

namespace trainline {
namespace {

constexpr Duration kAllHaveReportedIn = 250ms;
// An old folder cannot be told from a current one, so a quorum still waits a moment for the others.
constexpr Duration kWaitForTheLast = 500ms;  // Unless the log is known to lack something.
constexpr Duration kWaitForTheRest = 3s;
constexpr Duration kPassesWithin = 1s;  // What holds a healthy hall up. It is not named before.
constexpr Duration kBusyTick = 5ms;
constexpr Duration kWatchEvery = 100ms;
constexpr Duration kRepeatAfter = 400ms;
constexpr Duration kAskAgainAfter = 2s;
constexpr std::size_t kPartBytes = 1 << 20;
constexpr std::uint64_t kEpochSpread = 1 << 24;  // So that two logs do not call the same epoch.
// Nothing tells how many runs only the written-off nodes know of.
constexpr std::uint32_t kMostForgottenRuns = 1000;

// A new hall has nothing to restore. But one machine that has lost its disks must not begin one
// while the others are booting.
unsigned nodes_needed(const Attendance& storage, HallId hall,
                      const RecoverRequest* order = nullptr) {
  const unsigned all = storage.quorum.voters.size();
  unsigned needed = all == 2 ? 1 : all / 2 + 1;
  if (hall != HallId{}) {
    needed = storage.quorum.to_restore();
    if (storage.missing().size() <= storage.quorum.most_lost &&
        storage.quorum.can_save_alone(storage.missing())) {
      needed = std::max(needed, storage.present.size() + 1);
    }
  }
  const bool is_overruled = order != nullptr && (storage.missing() - order->without).empty();
  return is_overruled ? std::min(needed, storage.present.size()) : needed;
}

bool may_forget_runs(const Attendance& storage, HallId hall) {
  return hall != HallId{} && (storage.missing().size() >= storage.quorum.to_confirm() ||
                              storage.quorum.can_save_alone(storage.missing()));
}

std::string say_who_is_missing(const Attendance& storage, HallId hall) {
  if (!storage.foreign.empty()) {
    return fmt::format(
        "the catalog on the control nodes and the folders of {} belong to different "
        "halls, so it is not served. Give each node its own folder",
        list_storage(storage.foreign));
  }
  std::string text = fmt::format(
      "the catalog is not served until {} of the {} storage nodes have said what they know of it. "
      "Start {}",
      nodes_needed(storage, hall), storage.quorum.voters.size(), list_storage(storage.missing()));
  if (hall == HallId{} || storage.silent == storage.quorum.voters) return text;
  return fmt::format(
      "{} with their own folders. If those are gone for good, run `trainline recover --without {}`",
      text, list_storage(storage.missing(), ","));
}

// After a long outage of the whole hall, no front-end may take a run up again. One new train would
// keep it from ending before the outage, and each trigger in between would be a lost train.
void stop_abandoned_runs(const Config& config, const HallView& view, const Catalog& catalog,
                         std::vector<Command>& commands) {
  Duration longest_uptime{};
  for (const auto& [node, peer] : view.peers()) {
    if (!peer.reported) continue;
    longest_uptime = std::max(longest_uptime, peer.report.uptime + view.silence(node));
  }
  const WallTime restarted = view.hall_time() - longest_uptime;
  for (const RunId id : catalog.open_runs()) {
    const Run& run = *catalog.find(id);
    const Beat& beat = run.settings.beat;
    if (beat.trigger_of(run.newest_decided) + config.recovery.patience < restarted) {
      commands.emplace_back(StopRun{id, beat.train_at(restarted), EndCause::hall_down});
    }
  }
}

}  // namespace

bool CatalogCheck::on_message(NodeId from, const Message& message, const Bytes& payload) {
  if (const auto* order = std::get_if<RecoverRequest>(&message)) {
    orders_.add(from, *order);
    if (keeper_.is_confirmed()) order_while_served_ = order->request;
  } else if (std::holds_alternative<WitnessCopy>(message)) {
    if (!keeper_.is_confirmed()) on_copy(from, payload);
  } else if (const auto* part = std::get_if<CatalogPart>(&message)) {
    if (keeper_.is_confirmed()) return true;
    asked_ = host_.now();  // A copy that is on its way is not asked for again.
    if (const auto whole = parts_.add(from, *part, payload)) on_copy(from, whole->payload);
  } else {
    return false;
  }
  return true;
}

void CatalogCheck::on_command(const Command& command) {
  if (std::holds_alternative<CallEpoch>(command)) {
    called_ = host_.now();
  } else if (std::holds_alternative<BeginEpoch>(command)) {
    forget_copies();
  } else if (!std::holds_alternative<RestorePart>(command)) {
    return;
  }
  promises_asked_ = proposed_ = {};
  host_.tick_within({});
}

void CatalogCheck::on_tick() {
  hindrance_.clear();
  keeper_.notice_absence();
  if (!keeper_.has_quorum()) return;
  if (!keeper_.copy().is_loaded() && keeper_.copy().failure().empty()) {
    hindrance_ = "its own copy of the catalog is still being read";
    return;
  }
  if (began_ < keeper_.caught_up_since()) {
    began_ = host_.now();
    forget_copies();
  }
  if (!keeper_.is_confirmed() && is_served_by_another()) {
    keeper_.confirm();
    forget_copies();
  }
  if (keeper_.is_confirmed() && host_.now() - watched_ < kWatchEvery) return;

  // A report from before the log began to work may lack what another log has told its sender since.
  const Witnesses all(config_, view_, began_, host_.self(), position_of(keeper_.copy().furthest()));
  if (keeper_.is_confirmed()) return watch(all);
  const HallId hall = all.rightful_hall(keeper_.catalog());
  if (copy_ && (copy_->catalog.hall() != hall || keeper_.catalog().covers(copy_->catalog))) {
    copy_.reset();
  }
  const Attendance storage = all.attendance(furthest(), hall, keeper_.catalog().called());
  const std::string obstacle = examine(all, hall, storage);
  hindrance_ =
      obstacle.empty() ? "the catalog is being checked against the storage nodes" : obstacle;
  orders_.answer_withheld(furthest(), storage.present, obstacle, began_);
}

void CatalogCheck::forget_copies() {
  copy_.reset();
  parts_ = {};
  astray_.clear();
  doubt_.reset();
  asked_ = {};
}

// A control node that this one cannot hear may still be heard by others.
bool CatalogCheck::is_served_by_another() const {
  return std::ranges::any_of(view_.peers(), [&](const auto& entry) {
    const auto& [node, peer] = entry;
    std::optional<Stamp> end = peer.report.served;
    if (node.role == Role::control && !peer.report.stalled) end = peer.report.control.log_end;
    return end && peer.heard >= began_ && node != host_.self() && view_.is_up(node) &&
           keeper_.has_read_along_with(*end);
  });
}

std::string CatalogCheck::examine(const Witnesses& all, HallId hall, const Attendance& storage) {
  const RecoverRequest* order = orders_.in_force(storage.present);
  const unsigned needed = nodes_needed(storage, hall, order);
  // Two logs would otherwise take the storage nodes from each other for ever.
  if (!storage.served.empty() && (storage.present - storage.served).size() < needed) {
    if (host_.now() - std::max(began_, called_) < kPassesWithin) return {};
    return "another control node serves the catalog, from a log that this one does not share. Mend "
           "the network between the control nodes";
  }
  if (fetch_a_further_copy(all, hall)) return {};
  if (storage.present.size() < needed) return say_who_is_missing(storage, hall);
  const bool has_unknown_runs = furthest().hall() == HallId{} &&
                                furthest().newest_run() == RunId{} &&
                                all.highest_folder(hall) != RunId{};
  if (!has_waited_for(storage)) return {};
  if (order == nullptr &&
      (has_unknown_runs || 2 * all.marks_ahead_of(furthest()).size() > storage.present.size())) {
    return "the control nodes have lost their data or gone back in time, and the storage nodes "
           "have no copy of the catalog. Put the control nodes' folders back, or run `trainline "
           "recover` to go on without the runs that they have forgotten";
  }

  if (!keeper_.has_read_a_call()) {
    call_epoch(all, hall);
  } else if (all.latest_epoch(hall) > keeper_.catalog().called()) {
    // The log that has called the later one gets the time to begin it.
    if (host_.now() - called_ > kPassesWithin) call_epoch(all, hall);
  } else if (storage.promised.size() < needed) {
    return ask_for_promises(hall, storage.present - storage.promised);
  } else {
    begin_epoch(all, hall, storage, order);
  }
  return {};
}

// The storage nodes may be started long after the control nodes, and not all at one moment.
bool CatalogCheck::has_waited_for(const Attendance& storage) const {
  const Duration waited = host_.now() - began_;
  if (storage.silent.empty()) return waited >= kAllHaveReportedIn;
  Duration longest_uptime = storage.present.empty() ? waited : Duration{};
  for (const unsigned node : storage.present.members()) {
    longest_uptime = std::max(longest_uptime, view_.peer(storage_node(node)).report.uptime);
  }
  return std::min(waited, longest_uptime) >=
         (storage.silent.size() == 1 && !copy_ ? kWaitForTheLast : kWaitForTheRest);
}

// False if no witness has one. A log that has gone back can take a write that was on its way, so
// two catalogs of one epoch may have parted. The furthest storage node's then counts, and another
// node's only if it continues that.
bool CatalogCheck::fetch_a_further_copy(const Witnesses& all, HallId hall) {
  const Watermark on_storage = all.furthest_on_storage(hall);
  for (const NodeId node : all.ahead_of(furthest(), hall)) {
    const CatalogPosition& position = all.position_of(node);
    const auto astray = astray_.find(node);
    if (node.role == Role::storage && position.watermark() < on_storage) continue;
    if (astray != astray_.end() && astray->second == position.last_change) continue;
    if (host_.now() - asked_ >= kAskAgainAfter) {
      asked_ = host_.now();
      host_.send(node, WitnessCopyRequest{});
    }
    return true;
  }
  return false;
}

void CatalogCheck::on_copy(NodeId from, const Bytes& payload) {
  std::optional<Catalog> copy = Catalog::from_snapshot(payload.text());
  if (!copy) return;
  asked_ = {};
  host_.tick_within({});
  if (furthest().covers(*copy)) return;
  if (copy->hall() == furthest().hall() && !copy->covers(furthest())) {
    astray_[from] = copy->last_change();
    if (from.role != Role::storage) return;
  }
  spdlog::warn("{} knows more than the log does, so its copy of the catalog is taken",
               node_name(from));
  copy_ = {std::move(*copy), std::string(payload.text()), digest_of(payload)};
}

std::string CatalogCheck::ask_for_promises(HallId hall, StorageSet nodes) {
  if (host_.now() - promises_asked_ >= kRepeatAfter) {
    promises_asked_ = host_.now();
    for (const unsigned node : nodes.members()) {
      host_.send(storage_node(node), PromiseRequest{hall, keeper_.catalog().called()});
    }
  }
  if (host_.now() - called_ < kPassesWithin) host_.tick_within(kBusyTick);
  if (host_.now() - called_ < kWaitForTheRest) return {};
  return fmt::format("the catalog is not served until more of {} have written their copies of it",
                     list_storage(nodes));
}

// The clock only ranks epochs that began without knowing of each other, which takes more than f bad
// folders or an operator's order. The one that began last then stays.
void CatalogCheck::call_epoch(const Witnesses& all, HallId hall,
                              std::optional<CatalogPosition> lacking) {
  const Epoch after = keeper_.catalog().called();
  const auto by_clock = static_cast<Epoch>(view_.hall_time().time_since_epoch() / 1ns);
  const Epoch latest = std::max({after, furthest().epoch(), all.latest_epoch(hall), by_clock});
  propose({CallEpoch{Epoch{raw(latest) + 1 + host_.random() % kEpochSpread}, after, lacking}});
}

void CatalogCheck::begin_epoch(const Witnesses& all, HallId hall, const Attendance& storage,
                               const RecoverRequest* order) {
  const Catalog& log = keeper_.catalog();
  if (furthest().epoch() >= log.called()) return call_epoch(all, hall);
  // The time says which trains are in doubt.
  if (!view_.knows_the_time()) return host_.tick_within(kBusyTick);
  BeginEpoch begin{log.called(), hall == HallId{} ? HallId{host_.random() | 1U} : hall,
                   view_.hall_time()};
  if (copy_) {
    begin.copy = copy_->digest;
    const std::size_t offset = log.restored_bytes(copy_->digest);
    if (offset < copy_->snapshot.size()) {
      return propose(
          {RestorePart{copy_->digest, offset, copy_->snapshot.substr(offset, kPartBytes)}});
    }
  }
  if (order != nullptr) {
    begin.order = order->request;
    begin.forgotten_marks = all.marks_ahead_of(furthest());
    begin.written_off = RecoveryOrders::left_to_do(*order, furthest());
    begin.roster = roster_of(config_);
    begin.roster.revision = 1;
    if (order->request != order_while_served_ && may_forget_runs(storage, hall)) {
      begin.skipped_runs = kMostForgottenRuns;
    }
  }
  std::vector<Command> commands{std::move(begin), SkipRunNumbers{all.highest_folder(hall)}};
  stop_abandoned_runs(config_, view_, furthest(), commands);
  propose(std::move(commands));
}

void CatalogCheck::watch(const Witnesses& all) {
  watched_ = host_.now();
  const Catalog& catalog = keeper_.catalog();
  const HallId hall = catalog.hall();
  const Attendance storage = all.attendance(catalog, hall, catalog.epoch());
  const bool lacks_marks = !all.marks_ahead_of(catalog).empty();
  orders_.answer_served(catalog, storage.present, lacks_marks, began_);

  // An order must not end an epoch unless the next can begin.
  const RecoverRequest* order = orders_.in_force(storage.present);
  const bool is_ordered = order != nullptr && host_.now() - began_ > kAllHaveReportedIn &&
                          (lacks_marks || !RecoveryOrders::left_to_do(*order, catalog).empty()) &&
                          storage.present.size() >= nodes_needed(storage, hall, order);
  if (is_ordered || all.latest_epoch(hall) > catalog.epoch()) return call_epoch(all, hall);
  if (order != nullptr) {
    orders_.answer_withheld(catalog, storage.present,
                            "name all that are missing: " + list_storage(storage.missing()),
                            began_);
  }
  if (doubt_ && !catalog.covers(*doubt_)) return call_epoch(all, hall, doubt_);
  const std::vector<NodeId> ahead = all.ahead_of(catalog, hall);
  doubt_ = ahead.empty() ? std::nullopt : std::optional(all.position_of(ahead.front()));

  if (const RunId highest = all.highest_folder(hall); highest > catalog.newest_run()) {
    keeper_.propose({SkipRunNumbers{highest}});
  }
  const StorageSet awaited = catalog.roster().awaited_storage();
  for (const NodeId node : view_.up(Role::storage)) {
    const StorageReport& report = view_.peer(node).report.storage;
    // Only an empty folder lets a node that was written off copy the catalog again.
    const bool is_back = catalog.written_off_in(node.index) != Epoch{} &&
                         report.folder.is_checked && report.copied.epoch == catalog.epoch() &&
                         catalog.roster().duty_of(node) == Duty::gone;
    if (is_back || awaited.contains(node.index)) {
      keeper_.propose({SetDuty{catalog.roster().revision + 1, node, Duty::serving}});
    }
  }
}

void CatalogCheck::propose(std::vector<Command> commands) {
  if (host_.now() - proposed_ < kRepeatAfter) return;
  proposed_ = host_.now();
  keeper_.propose_even_if_unconfirmed(std::move(commands));
}

}  // namespace trainline
