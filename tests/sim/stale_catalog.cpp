#include "sim/stale_catalog.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace trainline::sim {
namespace {

std::set<RangeKey> freed_ranges(const Catalog& catalog) {
  std::set<RangeKey> ranges;
  for (const auto& [id, run] : catalog.runs()) {
    for (const auto& [index, placement] : run.placements) {
      if (placement.is_freed()) ranges.insert({id, index});
    }
  }
  return ranges;
}

// A node writes a run's start, a deletion or a freeing to its copy of the catalog before it acts on
// it. So beside its files as they are now, no copy can lack one of those.
std::vector<std::string> oldest_copy_beside_files(const std::vector<std::string>& old,
                                                  const std::vector<std::string>& present) {
  const Catalog now = catalog_in(present);
  const auto has_all_orders = [&](const Catalog& then) {
    return then.newest_run() == now.newest_run() && then.deleted_runs() == now.deleted_runs() &&
           freed_ranges(then) == freed_ranges(now);
  };
  if (has_all_orders(catalog_in(old))) return old;
  auto end = present.begin() + 1;
  for (Catalog then = catalog_in({present.front()}); !has_all_orders(then);) then.apply(*end++);
  return {present.begin(), end};
}

bool advises(Hall& hall, std::string_view option) {
  return std::ranges::any_of(hall.config.nodes(), [&](NodeId node) {
    return node.role == Role::control && hall.is_up(node) &&
           hall.status(node)["warnings"].dump().find(option) != std::string::npos;
  });
}

void order_recovery(Hall& hall, const RecoverRequest& order) {
  for (unsigned node = 0; node < hall.config.hall.control; ++node) {
    hall.machine(kClient).process->send(control_node(node), order, {});
  }
}

std::set<PieceKey> pieces_in(const Disk::Image& image) {
  std::set<PieceKey> keys;
  for (const auto& [name, file] : image.files) {
    for (const auto& [key, record] : file.records) keys.insert(key);
  }
  return keys;
}

// The disk itself drops a record that a power cut has torn, as soon as it is listed.
bool has_same_pieces(const Disk::Image& then, const Disk::Image& now) {
  const std::set<PieceKey> before = pieces_in(then);
  return std::ranges::includes(before, pieces_in(now)) &&
         std::ranges::all_of(before, [&](const PieceKey& key) {
           return (then.intact(key) == nullptr) == (now.intact(key) == nullptr);
         });
}

}  // namespace

StaleCatalog::StaleCatalog(Hall& hall) : hall_(hall), by_pieces_(hall.world.random.percent(40)) {
  Random& random = hall.world.random;
  const unsigned nodes = hall.config.hall.storage;
  for (const unsigned count = random.between(1, nodes - 2); early_.size() < count;) {
    early_.insert(random.below(nodes));
  }
  if (nodes > 3 && early_.size() == 1) early_.insert((early_.members().front() + 1) % nodes);
  const Protection& protection = hall.catalog().roster().protection;
  while (!early_.empty() &&
         !protection.can_meet(protection.floor, StorageSet::first(nodes) - early_)) {
    early_.erase(early_.lowest());
  }
  late_ = StorageSet::first(nodes) - early_;
}

void StaleCatalog::kill_early_nodes() {
  for (const unsigned node : early_.members()) hall_.power_off(storage_node(node));
  if (hall_.world.random.percent(60)) backup_ = back_up_control(hall_);
  if (!by_pieces_) return;
  for (const unsigned node : late_.members()) old_copies_[node] = hall_.disks[node].image().catalog;
}

void StaleCatalog::cut_power_and_start_early_nodes() {
  Random& random = hall_.world.random;
  hall_.checker.may_forget = by_pieces_;
  for (const unsigned node : late_.members()) hall_.power_off(storage_node(node));
  for (const auto& [node, copy] : old_copies_) {
    hall_.world.note("FAULT storage-{} gets an old copy of the catalog", node);
    Disk::Image image = hall_.disks[node].image();
    image.catalog = oldest_copy_beside_files(copy, image.catalog);
    hall_.disks[node].exchange(image);
  }
  const IndexSet controls = IndexSet::first(hall_.config.hall.control);
  const Fault outage = lose_control_disks(hall_, {.nodes = controls, .power_cut = true}, backup_);
  hall_.wait(random.between(0s, random.pick<Duration>({1s, 10s})));
  if (random.percent(20)) wrong_clock_ = skew_clock(hall_, control_node(0), 24h * 3650);
  outage.heal();
  for (const unsigned node : early_.members()) hall_.start(storage_node(node));
  hall_.wait(outage.heals_within + random.between(0s, 12s));
  wrong_clock_.heal();
}

void StaleCatalog::lose_late_nodes_again() {
  Random& random = hall_.world.random;
  for (const unsigned node : late_.members()) hall_.start(storage_node(node));
  if (!hall_.await([this] { return hall_.checker.is_confirmed(); }, 60s)) {
    return hall_.world.fail("the catalog is not served, though all storage nodes are back");
  }
  hall_.wait(random.between(0s, 500ms));
  for (const unsigned node : late_.members()) hall_.power_off(storage_node(node));
  hall_.wait(random.between(by_pieces_ ? 7s : 0s, 12s));
  if (by_pieces_ || random.percent(50)) give_up(hall_);
}

void StaleCatalog::write_off_late_nodes() {
  hall_.checker.may_forget = true;
  recover(hall_, late_);
}

void StaleCatalog::check_that_late_folders_are_left_alone() {
  std::map<unsigned, Disk::Image> before;
  for (const unsigned node : late_.members()) before[node] = hall_.disks[node].image();
  start_late_nodes();
  for (const auto& [id, run] : hall_.catalog().runs()) hall_.client().erase(id);
  hall_.wait(5s);
  for (const auto& [node, then] : before) {
    const Disk::Image& now = hall_.disks[node].image();
    if (!has_same_pieces(then, now) || now.catalog != then.catalog) {
      hall_.world.fail("storage-{} has changed a folder that was written off", node);
    }
  }
}

bool StaleCatalog::can_record() const {
  const Protection& protection = hall_.catalog().roster().protection;
  return early_.size() >= 2 && protection.can_meet(protection.floor, early_);
}

void StaleCatalog::start_late_nodes() {
  Random& random = hall_.world.random;
  hall_.wait(random.between(0s, 10s));
  const Duration apart = random.pick<Duration>({0s, 1s, 8s});
  for (const unsigned node : late_.members()) {
    hall_.start(storage_node(node));
    hall_.wait(random.between(0s, apart));
  }
  hall_.wait(2s);
}

void recover(Hall& hall, StorageSet without) {
  const RecoverRequest order{hall.world.random.next(), without};
  const bool recovered = hall.await(
      [&] {
        order_recovery(hall, order);
        return hall.checker.is_confirmed() && hall.catalog().last_order() == order.request;
      },
      60s);
  if (!recovered && !hall.world.failed()) hall.world.fail("`recover` does not bring the hall back");
}

namespace {

constexpr unsigned kMostRepeats = 5;

// As the command line does, since the log may fail an append.
void propose_until_taken(Hall& hall, const GiveUp& command, unsigned repeats) {
  hall.client().mirror().propose({command});
  if (repeats == 0) return;
  hall.world.after(2s, [&hall, command, repeats, open = hall.catalog().open_runs()] {
    const auto still_waits = [&](RunId id) {
      return open.contains(id) && !hall.catalog().find(id)->gives_up;
    };
    if (std::ranges::any_of(hall.catalog().open_runs(), still_waits)) {
      propose_until_taken(hall, command, repeats - 1);
    }
  });
}

}  // namespace

void give_up(Hall& hall) {
  hall.world.note("the operator gives up");
  propose_until_taken(hall, GiveUp{.at = hall.world.wall()}, kMostRepeats);
}

bool asks_to_give_up(Hall& hall) { return advises(hall, "--give-up"); }

void write_off_lost_folders(Hall& hall) {
  const Roster& roster = hall.catalog().roster();
  StorageSet lost;
  for (unsigned node = 0; node < hall.disks.size(); ++node) {
    const Disk& disk = hall.disks[node];
    const Disk::Image& image = disk.image();
    if (disk.aside) continue;
    if (image.catalog.empty() && image.files.empty() && !image.was_released) lost.insert(node);
    if (hall.catalog().written_off_in(node) != Epoch{} && disk.harmed &&
        hall.is_up(storage_node(node)) &&
        hall.status(storage_node(node)).value("written_off", false)) {
      swap_disk(hall, node, {}).heal();
    }
  }
  lost = lost & roster.storage();
  const bool is_too_many = roster.protection.can_meet(roster.protection.floor, lost) ||
                           lost.size() > roster.most_lost() ||
                           2 * lost.size() >= roster.storage().size();
  if (lost.empty() || !is_too_many || !advises(hall, "--without")) return;
  hall.world.note("the operator writes off {} folders", lost.size());
  order_recovery(hall, {raw(hall.catalog().epoch()) + lost.low, lost});
}

}  // namespace trainline::sim
