#include "storage/folder_ownership.h"
#include "catalog/tracks.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <memory>

namespace trainline {
namespace {

constexpr Duration kLookEvery = 500ms;
constexpr Duration kExamineEvery = 15s;  // To report run folders that have come or gone.
constexpr Duration kRetryAfter = 500ms;

KnownRun describe(const Catalog& catalog, const Run& run) {
  KnownRun known{.label = label_of(catalog.hall(), run)};
  for (const auto& [index, placement] : run.placements) {
    // A ledger block can change until its range is placed.
    if (index == RangeKey::kConstants || placement.version == 0) continue;
    known.digests[ledger_key({run.id, index})] = placement.ledger;
  }
  for (unsigned module = 0; module < run.constants.size(); ++module) {
    known.digests[constants_key(run.id, module)] = run.constants[module].digest;
  }
  return known;
}

}  // namespace

FolderOwnership::FolderOwnership(Host& host, CatalogMirror& mirror, CatalogGuard& guard,
                                 LabelledShelf& disk, GuardedShelf& shelf, Hooks hooks)
    : host_(host),
      mirror_(mirror),
      guard_(guard),
      disk_(disk),
      shelf_(shelf),
      hooks_(std::move(hooks)) {}

void FolderOwnership::on_command(const Command& command) {
  if (!knows_catalog_) return;
  const Catalog& catalog = mirror_.catalog();
  if (std::holds_alternative<StartRun>(command) || std::holds_alternative<BeginImport>(command)) {
    for (const RunId id : with_tracks(*catalog.find(catalog.newest_run()))) {
      shelf_.know(id, describe(catalog, *catalog.find(id)));
      if (found_.unrecognised.contains(id)) examine_at_ = {};
    }
  } else if (const auto* place = std::get_if<Place>(&command)) {
    if (place->range.is_constants()) return;
    shelf_.know(ledger_key(place->range), catalog.placement(place->range)->ledger);
  } else if (const auto* record = std::get_if<RecordConstants>(&command)) {
    shelf_.know(constants_key(record->run, record->module), record->constants.digest);
  } else if (std::holds_alternative<DeleteRun>(command)) {
    learn_catalog();
  }
}

void FolderOwnership::on_replaced() {
  knows_catalog_ = false;
  if (!mirror_.synced()) examine_at_ = {};
}

void FolderOwnership::learn_catalog() {
  const Catalog& catalog = mirror_.catalog();
  std::map<RunId, KnownRun> runs;
  for (const auto& [id, uid] : catalog.deleted_runs()) {
    runs[id] = {.label = {catalog.hall(), uid}, .gone = true};
  }
  for (const auto& [id, run] : catalog.runs()) runs[id] = describe(catalog, run);
  shelf_.know(catalog.hall(), std::move(runs));
  if (std::exchange(hall_, catalog.hall()) != hall_) lose_standing();
  knows_catalog_ = true;
  examine_at_ = {};
}

void FolderOwnership::on_tick() {
  if (!knows_catalog_ && mirror_.synced()) learn_catalog();
  if (busy_) return;
  const Instant now = host_.now();
  const bool is_vouched_for = can_vouch();
  if (is_vouched_for != was_vouched_for_) examine_at_ = {};
  const bool goes_by_peers = guard_.goes_by_peers();
  if (!std::exchange(went_by_peers_, goes_by_peers) && goes_by_peers) examine_at_ = {};
  const bool must_wait = standing() != Standing::own && hooks_.is_busy();
  if (seen_ && now >= examine_at_ && !must_wait) {
    examine(is_vouched_for);
  } else if (now >= look_at_) {
    look();
  }
}

bool FolderOwnership::can_vouch() {
  if (!guard_.trusted() || !seen_) return false;
  if (seen_->label) return true;
  const bool has_been_examined = found_.mount == *seen_;
  return has_been_examined && (found_.run_folders == 0 || void_earlier_holds());
}

// A folder without a label may have been another node's, which said Hold for what is in it. This
// node's Hold would then count one disk twice. So each range that has not settled is placed on the
// same nodes anew. True once that is done.
bool FolderOwnership::void_earlier_holds() {
  const Catalog& catalog = mirror_.catalog();
  if (!renumberings_) {
    renumberings_.emplace();
    for (const auto& [id, run] : catalog.runs()) {
      for (const auto& [index, placement] : run.placements) {
        if (placement.version == 0 || placement.settled()) continue;
        renumberings_->emplace_back(Place{{id, index},
                                          placement.version + 1,
                                          placement.nodes,
                                          placement.homes,
                                          placement.takers,
                                          placement.protection,
                                          /*degraded=*/false,
                                          placement.scattered});
      }
    }
  }
  std::erase_if(*renumberings_, [&](const Command& command) {
    const auto& place = std::get<Place>(command);
    const Placement* placement = catalog.placement(place.range);
    return placement == nullptr || placement->version >= place.version;
  });
  if (!renumberings_->empty()) proposer_.pursue(*renumberings_);
  return renumberings_->empty();
}

void FolderOwnership::look() {
  busy_ = true;
  const auto mount = std::make_shared<Mount>();
  host_.offload(
      Host::Pool::source, [mount, disk = &disk_] { *mount = disk->mount(); },
      [this, mount](const std::exception_ptr& error) {
        busy_ = false;
        look_at_ = host_.now() + kLookEvery;
        if (!error) on_looked(*mount);
      });
}

void FolderOwnership::on_looked(const Mount& mount) {
  if (mount == seen_) return;
  if (seen_)
    spdlog::warn("another folder has taken the place of this node's, or its label changed");
  seen_ = mount;
  guard_.reread();
  lose_standing();
  host_.tick_within({});
}

void FolderOwnership::lose_standing() {
  renumberings_.reset();
  found_ = {.highest_run = found_.highest_run};
  examine_at_ = {};
  hooks_.on_changed();
}

// A node that has the catalog only from its peers stores by the labels of its folders alone. It may
// have been down when a run began, and then has no folder for it yet.
std::map<RunId, RunLabel> FolderOwnership::runs_to_rejoin() const {
  std::map<RunId, RunLabel> runs;
  if (!guard_.goes_by_peers() || guard_.copy().is_ahead()) return runs;
  const Catalog& catalog = mirror_.catalog();
  for (const RunId run : catalog.open_runs_and_tracks())
    runs[run] = label_of(catalog.hall(), *catalog.find(run));
  return runs;
}

void FolderOwnership::examine(bool is_vouched_for) {
  busy_ = true;
  was_vouched_for_ = is_vouched_for;
  examine_at_ = host_.now() + kExamineEvery;
  const auto found = std::make_shared<GuardedShelf::Findings>();
  host_.offload(
      Host::Pool::write,
      [found, shelf = &shelf_, vouched = was_vouched_for_ ? seen_ : std::nullopt,
       fresh = DiskId{host_.random()}, blank_until = guard_.blank_until(),
       runs = runs_to_rejoin()] {
        shelf->make_folders(runs);
        *found = shelf->examine(vouched, fresh, blank_until);
      },
      [this, found, hall = hall_](const std::exception_ptr& error) {
        busy_ = false;
        if (error || !found->failure.empty()) examine_at_ = host_.now() + kRetryAfter;
        if (!error && hall == hall_) on_examined(std::move(*found));
        host_.tick_within({});
      });
}

void FolderOwnership::on_examined(GuardedShelf::Findings found) {
  const Standing before = standing();
  const bool is_own = found.standing == Standing::own;
  const bool came_labelled = seen_ && seen_->label;
  if (is_own) seen_ = found.mount;  // It differs only by the label that was just written.
  on_looked(found.mount);
  if (is_own && found.mount.label) {
    const DiskId disk = found.mount.label->disk;
    if (own_disk_ && own_disk_ != disk && came_labelled) hidden_disk_ = own_disk_;
    own_disk_ = disk;
  }
  found_ = std::move(found);
  if (standing() == before) return;
  if (is_somebody_elses()) spdlog::warn("{}", say_whose());
  hooks_.on_changed();
}

bool FolderOwnership::has_place_for(const PieceKey& key) const {
  const RunId run = key.range.run;
  if (standing() == Standing::own) {
    return mirror_.catalog().find(run) != nullptr && !found_.unrecognised.contains(run);
  }
  const auto label = found_.labels.find(run);
  return standing() == Standing::unconfirmed && hall_ == HallId{} && label != found_.labels.end() &&
         label->second.fits(key);
}

std::string FolderOwnership::say_whose() const {
  const std::optional<DiskLabel>& disk = label();
  if (!disk) {
    return "its folder holds only runs that this hall's catalog does not know, so it is left "
           "untouched and this node stores nothing. Give the node its own folder or an empty one";
  }
  const std::string owner = node_name(storage_node(disk->node));
  if (standing() == Standing::misplaced) {
    return fmt::format(
        "its folder belongs to {0}, so this node serves what is in it but stores and deletes "
        "nothing. Give the folder back to {0}, or remove its identity.json to leave it here",
        owner);
  }
  return fmt::format(
      "its folder belongs to {} of another hall ({}; this one is {}), so it is left untouched and "
      "this node stores nothing. If it is the right folder, then either data_dir was mounted late "
      "and "
      "the hall must be restarted, or the control nodes have lost their data or gone back in time",
      owner, in_hex(disk->hall), in_hex(hall_));
}

std::string FolderOwnership::say_unrecognised() const {
  if (found_.unrecognised.empty()) return {};
  const std::size_t others = found_.unrecognised.size() - 1;
  return found_.unrecognised.begin()->second + ", so it is left untouched" +
         (others == 0 ? "" : fmt::format(", like {} more", others));
}

std::vector<std::string> FolderOwnership::warnings() const {
  if (is_somebody_elses()) return {say_whose()};
  std::vector<std::string> found;
  if (!found_.unrecognised.empty()) found.push_back(say_unrecognised());
  if (!found_.failure.empty()) found.push_back("cannot label its folder: " + found_.failure);
  if (hidden_disk_) {
    found.push_back(fmt::format(
        "its folder was mounted or replaced while it ran. What it had stored in the earlier one "
        "(disk {}) is rebuilt here; keep that folder until `trainline verify` passes",
        in_hex(*hidden_disk_)));
  }
  return found;
}

}  // namespace trainline
