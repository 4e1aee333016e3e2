#include "control/catalog_check.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "control/storage_word.h"

namespace trainline {
namespace {

constexpr Duration kAllHaveReportedIn = 250ms;
constexpr Duration kWaitForTheLast = 500ms;  // Unless the catalog is known to lack something.
constexpr Duration kWaitForTheRest = 3s;
constexpr Duration kRivalsHeardIn = 1s;  // By way of the other nodes' reports, there and back.
constexpr Duration kDoubtAfter = 100ms;
constexpr Duration kRepeatAfter = 400ms;
constexpr Duration kAskAgainAfter = 2s;
constexpr Duration kOrderRefusedAfter = 10s;
constexpr std::uint32_t kRunNumberGap = 100;
// After `recover`, the nodes at hand may be those that have been away for months.
constexpr std::uint32_t kRunNumberGapIfOrdered = 10'000;
constexpr std::size_t kMostOrders = 16;
constexpr std::size_t kPartBytes = 1 << 20;
constexpr RunId kHighestCredibleRun{1'000'000'000};  // Above it, a folder's name is no run's.

bool is_storage(const std::pair<const NodeId, CatalogPosition>& witness) {
  return witness.first.role == Role::storage;
}

std::string giving_way_to(const RivalLog& rival) {
  return fmt::format(
      "{0} has another catalog, so this node's is not served. Mend the network between this node "
      "and {0}",
      node_name(rival.reader));
}

}  // namespace

bool CatalogCheck::on_message(NodeId from, const Message& message, const Bytes& payload) {
  if (const auto* order = std::get_if<RecoverRequest>(&message)) {
    if (std::ranges::count(orders_, order->request, &Order::request) == 0 &&
        orders_.size() < kMostOrders) {
      orders_.push_back({from, order->request, host_.now()});
    }
    return true;
  }
  if (!std::holds_alternative<WitnessCopy>(message)) return false;
  const std::optional<Catalog> copy = Catalog::from_snapshot(payload.text());
  if (copy && !restoring_ && !keeper_.catalog().covers(*copy)) {
    spdlog::warn("{} knows more than the catalog does, so its copy is being restored",
                 node_name(from));
    snapshot_ = payload.text();
    digest_ = digest_of(payload);
    restoring_ = position_of(*copy);
    proposed_ = {};
    host_.tick_within({});
  }
  return true;
}

void CatalogCheck::on_command(const Command& command) {
  const auto* barrier = std::get_if<Barrier>(&command);
  if (barrier != nullptr && doubt_ && barrier->token == doubt_->barrier) doubt_->proven = true;
  if (std::holds_alternative<Restore>(command) || std::holds_alternative<SkipRunNumbers>(command) ||
      std::holds_alternative<Confirm>(command)) {
    restoring_.reset();
    asked_ = proposed_ = {};
    host_.tick_within({});
  }
}

void CatalogCheck::on_tick() {
  hindrance_.clear();
  is_settled_ = false;
  keeper_.notice_absence();
  if (!keeper_.has_quorum()) {
    began_.reset();
    doubt_.reset();
  } else if (!keeper_.copy().is_loaded() && keeper_.copy().failure().empty()) {
    hindrance_ = "its own copy of the catalog is still being read";
  } else {
    if (!began_ || *began_ < keeper_.caught_up_since()) began_ = host_.now();
    const Witnesses all = witnesses();
    hindrance_ = keeper_.is_confirmed() ? watch(all) : examine(all);
    keeper_.set_doubted(!hindrance_.empty());
  }
  answer_orders();
}

// A report from before the log began to work may lack what another log has told its sender since.
CatalogCheck::Witnesses CatalogCheck::witnesses() const {
  Witnesses all;
  for (const auto& [node, peer] : view_.peers()) {
    if (peer.report.position && peer.heard >= *began_ && view_.is_up(node)) {
      all[node] = *peer.report.position;
    }
  }
  all[host_.self()] = position_of(keeper_.copy().furthest());
  return all;
}

std::string CatalogCheck::examine(const Witnesses& all) {
  const Catalog& catalog = keeper_.catalog();
  if (is_served_by_another()) {
    keeper_.confirm();
    return watch(all);
  }
  const std::optional<HallId> hall = rightful_hall(all);
  if (!hall) {
    return "the control nodes have no catalog, and too few storage nodes agree on "
           "which hall this is. Start the other storage nodes, check that each has its "
           "own folder, or run `trainline recover` to go by those that are there";
  }
  const std::optional<NodeId> ahead = furthest_ahead(all, *hall);
  if (std::string lack = lack_of_witnesses(all, *hall, ahead.has_value()); !lack.empty()) {
    return lack;
  }
  if (std::string rival = await_rivals(); !rival.empty()) return rival;
  if (ahead) {
    restore_from(*ahead);
    return fmt::format("the catalog is being restored from {}'s copy", node_name(*ahead));
  }

  // Disks that release 0.1.0 last wrote have no copy, only a mark of how far the catalog had got.
  const std::vector<Stamp> marks = marks_ahead(all);
  const RunId highest = highest_folder(all, *hall);
  const bool has_unknown_runs = catalog.hall() == HallId{} && highest != RunId{};
  if (!is_ordered() &&
      (has_unknown_runs || 2 * std::ssize(marks) > std::ranges::count_if(all, is_storage))) {
    return "the control nodes have lost their data or gone back in time, and the storage nodes "
           "have no copy of the catalog. Put the control nodes' folders back, or run `trainline "
           "recover` to go on without the runs that they have forgotten";
  }
  propose({SkipRunNumbers{highest},
           Confirm{.identity = catalog.identity(),
                   .given_up = is_ordered() ? marks : std::vector<Stamp>(),
                   .at = view_.hall_time(),
                   .hall = *hall == HallId{} ? HallId{host_.random() | 1U} : *hall,
                   .run_number_gap = run_number_gap(all, *hall),
                   .restarted_at = restarted_at(),
                   .keeps_constants = true}});
  return "the catalog is being checked against the storage nodes";
}

// A log that must give way has stopped being served before the other begins.
std::string CatalogCheck::await_rivals() const {
  const std::optional<RivalLog> rival = rival_log(view_, keeper_.catalog(), host_.self());
  const bool hears_most = 2 * view_.up(Role::control).size() > config_.hall.control;
  if ((rival || !hears_most) && host_.now() - *began_ < kRivalsHeardIn) {
    return "the catalog is being checked against the storage nodes";
  }
  return rival && (rival->prevails || rival->is_served) ? giving_way_to(*rival) : "";
}

// A witness that was away during the examination may still know more.
std::string CatalogCheck::watch(const Witnesses& all) {
  const Catalog& catalog = keeper_.catalog();
  if (doubt_ && catalog.continues(doubt_->stamp)) doubt_.reset();
  const std::optional<NodeId> ahead = furthest_ahead(all, catalog.hall());
  std::optional<RivalLog> rival = rival_log(view_, catalog, host_.self());
  if (rival && !rival->prevails) rival.reset();
  if (!ahead && !rival) {
    doubt_.reset();
    restoring_.reset();
    snapshot_ = {};
    const std::vector<Stamp> marks = is_ordered() ? marks_ahead(all) : std::vector<Stamp>();
    std::vector<Command> due;
    if (!marks.empty()) {
      due.emplace_back(Confirm{catalog.identity(), marks, view_.hall_time(), catalog.hall()});
    }
    if (const RunId highest = highest_folder(all, catalog.hall()); highest > catalog.newest_run()) {
      due.emplace_back(SkipRunNumbers{highest});
    }
    const auto has_its_old_folder = [this](NodeId node) {
      return folder_of(node).is_checked && folder_of(node).knew_run;
    };
    if (catalog.may_lack_runs() &&
        std::ranges::count_if(view_.up(Role::storage), has_its_old_folder) >=
            nodes_for_proof(config_)) {
      due.emplace_back(CancelRunNumberGap{});
    }
    is_settled_ = due.empty();
    if (!is_settled_) propose(std::move(due));
    return {};
  }
  if (!doubt_) {
    doubt_ = {rival ? rival->end : all.at(*ahead).last_change, host_.now(), host_.random()};
  }
  if (!doubt_->proven) {
    if (host_.now() - doubt_->since > kDoubtAfter) propose({Barrier{doubt_->barrier}});
    return {};
  }
  if (rival) return giving_way_to(*rival);
  restore_from(*ahead);
  return fmt::format("the catalog is being restored from {}'s copy", node_name(*ahead));
}

bool CatalogCheck::is_served_by_another() const {
  return std::ranges::any_of(view_.up(Role::control), [&](NodeId node) {
    const Report& report = view_.peer(node).report;
    return view_.peer(node).heard >= *began_ && node != host_.self() && !report.stalled &&
           keeper_.has_read_along_with(report.log_end);
  });
}

// HallId{} for a new hall. Nothing if it is unclear.
std::optional<HallId> CatalogCheck::rightful_hall(const Witnesses& all) const {
  const Catalog& catalog = keeper_.catalog();
  if (catalog.newest_run() != RunId{}) return catalog.hall();
  std::map<HallId, long> votes;
  HallId remembered = catalog.hall();
  for (const auto& [node, position] : all) {
    // A folder that has lost its copy of the catalog still has its label.
    const bool by_label = position.hall == HallId{} && catalog.hall() == HallId{};
    const HallId hall = by_label ? folder_of(node).hall : position.hall;
    if (hall == HallId{}) continue;
    if (node.role == Role::storage) ++votes[hall];
    if (node.role == Role::control && remembered == HallId{}) remembered = hall;
  }
  if (votes.empty()) return remembered;
  const auto& [leading, count] = *std::ranges::max_element(
      votes, [](const auto& a, const auto& b) { return a.second < b.second; });
  if (2 * count > std::ranges::count_if(all, is_storage)) return leading;
  if (catalog.hall() != HallId{} || votes.contains(remembered)) return remembered;
  return is_ordered() ? std::optional(leading) : std::nullopt;
}

std::optional<NodeId> CatalogCheck::furthest_ahead(const Witnesses& all, HallId hall) const {
  const Catalog& catalog = keeper_.catalog();
  std::optional<NodeId> furthest;
  for (const auto& [node, position] : all) {
    if (hall == HallId{} || position.hall != hall ||
        (hall == catalog.hall() && catalog.continues(position.last_change))) {
      continue;
    }
    if (!furthest || position.changes > all.at(*furthest).changes) furthest = node;
  }
  return furthest;
}

std::vector<Stamp> CatalogCheck::marks_ahead(const Witnesses& all) const {
  std::vector<Stamp> marks;
  for (const auto& [node, position] : all) {
    if (node.role == Role::storage && position.hall == HallId{} &&
        !keeper_.catalog().continues(position.last_change)) {
      marks.push_back(position.last_change);
    }
  }
  return marks;
}

// If the log is known to have `lost` something, all storage nodes but one are needed, as any of
// them might have the furthest copy. Otherwise two are enough: what only others know is merged in
// later.
std::string CatalogCheck::lack_of_witnesses(const Witnesses& all, HallId hall, bool lost) const {
  const unsigned nodes = config_.hall.storage;
  std::vector<NodeId> silent;
  std::vector<NodeId> foreign;
  Duration longest_uptime{};
  for (unsigned index = 0; index < nodes; ++index) {
    const auto found = all.find(storage_node(index));
    if (found == all.end()) {
      silent.push_back(storage_node(index));
      continue;
    }
    longest_uptime = std::max(longest_uptime, view_.peer(found->first).report.uptime);
    if (found->second.hall != HallId{} && found->second.hall != hall) {
      foreign.push_back(storage_node(index));
    }
  }
  // One machine that has lost its disks must not begin a new hall while the others are booting.
  const unsigned usual = hall == HallId{} ? nodes / 2 + 1 : 2;
  const unsigned needed = std::min(std::max(nodes - 1, 1U), is_ordered() ? 1
                                                            : lost       ? nodes
                                                                         : usual);
  const bool enough = nodes - silent.size() - foreign.size() >= needed;
  const Duration patience = silent.empty()                ? kAllHaveReportedIn
                            : silent.size() == 1 && !lost ? kWaitForTheLast
                                                          : kWaitForTheRest;
  // The storage nodes may be started long after the control nodes, and not all at one moment.
  const Duration waited =
      std::min(host_.now() - *began_, silent.empty() ? patience : longest_uptime);
  if (enough && waited >= patience) return {};
  if (enough) return "the catalog is being checked against the storage nodes";
  if (!foreign.empty()) {
    return fmt::format(
        "the catalog on the control nodes and the folders of {} belong to different "
        "halls, so it is not served. Give each node its own folder",
        fmt::join(node_names(foreign), ", "));
  }
  return fmt::format(
      "{} until {} of the {} storage nodes have said what they know of it. Start {}{}",
      lost ? "the control nodes have lost part of the catalog, and do not restore it"
           : "the catalog is not served",
      needed, nodes, fmt::join(node_names(silent), ", "),
      silent.size() < nodes ? ", or run `trainline recover` to go by those that are there" : "");
}

void CatalogCheck::restore_from(NodeId witness) {
  const Catalog& catalog = keeper_.catalog();
  if (restoring_ && restoring_->hall == catalog.hall() &&
      catalog.continues(restoring_->last_change)) {
    restoring_.reset();
  }
  if (!restoring_) {
    if (host_.now() - asked_ < kAskAgainAfter) return;
    asked_ = host_.now();
    host_.send(witness, WitnessCopyRequest{});
    return;
  }
  const std::size_t offset = catalog.restored_bytes(digest_);
  if (std::exchange(proposed_offset_, offset) != offset) proposed_ = {};
  propose({Restore{digest_, offset, snapshot_.substr(offset, kPartBytes), /*by_proof=*/true,
                   view_.hall_time()}});
}

// A run must not get the number of a folder that is on a disk already, whoever's it is.
RunId CatalogCheck::highest_folder(const Witnesses& all, HallId hall) const {
  RunId highest{};
  for (const auto& [node, position] : all) {
    const bool is_foreign = position.hall != HallId{} && position.hall != hall;
    if (!is_foreign && folder_of(node).highest_run <= kHighestCredibleRun) {
      highest = std::max(highest, folder_of(node).highest_run);
    }
  }
  return highest;
}

// A front-end or builder that has followed the catalog has seen how far it got. Without one, absent
// storage nodes may know of later runs, and that the open ones have ended.
// They may even have gone on without these nodes. Two such sides have no storage node in common, so
// each takes the size of its gap from its lowest.
std::uint32_t CatalogCheck::run_number_gap(const Witnesses& all, HallId hall) const {
  StorageSet storage;
  for (const auto& [node, position] : all) {
    const bool knows_hall = position.hall == hall || folder_of(node).hall == hall ||
                            (position.hall == HallId{} && folder_of(node).knew_run);
    if (!knows_hall || node.role == Role::control) continue;
    if (node.role != Role::storage) return 0;
    storage.insert(node.index);
  }
  if (hall == HallId{} || storage.size() >= nodes_for_proof(config_)) return 0;
  // Nodes that have been added since the last run are new, and have lost nothing.
  const Run* last = keeper_.catalog().find(keeper_.catalog().newest_run());
  if (last != nullptr && (StorageSet::first(last->settings.storage) - storage).empty() &&
      std::ranges::count_if(all, is_storage) == config_.hall.storage) {
    return 0;
  }
  return (is_ordered() ? kRunNumberGapIfOrdered : kRunNumberGap) *
         (1 + (storage.empty() ? 0 : storage.members().front()));
}

// When the first of the running front-ends started, which may already hold later trains.
WallTime CatalogCheck::restarted_at() const {
  Duration longest{};
  for (const NodeId node : view_.up(Role::frontend)) {
    longest = std::max(longest, view_.peer(node).report.uptime + view_.silence(node));
  }
  return view_.hall_time() - longest;
}

void CatalogCheck::propose(std::vector<Command> commands) {
  if (host_.now() - proposed_ < kRepeatAfter) return;
  proposed_ = host_.now();
  keeper_.propose_even_if_unconfirmed(std::move(commands));
}

// An order is answered only after every node has had time to report since it was given. A node
// without a quorum says nothing, as another may have one.
void CatalogCheck::answer_orders() {
  std::erase_if(orders_, [this](const Order& order) {
    if (!host_.linked(order.client)) return true;
    if (!began_) return false;
    const Duration age = host_.now() - std::max(order.received, *began_);
    if (is_settled_ && age > kAllHaveReportedIn) {
      host_.send(order.client, Reply{order.request, Reply::Result::done, {}, {}});
      return true;
    }
    if (restoring_ || hindrance_.empty() || age < kOrderRefusedAfter) return false;
    host_.send(order.client, Reply{order.request, Reply::Result::refused, {}, hindrance_});
    return true;
  });
}

}  // namespace trainline
