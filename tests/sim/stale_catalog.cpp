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

}  // namespace

StaleCatalog::StaleCatalog(Hall& hall) : hall_(hall), by_pieces_(hall.world.random.percent(40)) {
  Random& random = hall.world.random;
  const unsigned nodes = hall.config.hall.storage;
  for (const unsigned count = random.between(1, nodes - 2); early_.size() < count;) {
    early_.insert(random.below(nodes));
  }
  if (nodes > 3 && early_.size() == 1) early_.insert((early_.members().front() + 1) % nodes);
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
}

bool StaleCatalog::let_operator_act() {
  Random& random = hall_.world.random;
  if (by_pieces_ || random.percent(70)) recover(hall_);
  wrong_clock_.heal();
  hall_.wait(random.between(by_pieces_ ? 5s : 0s, 8s));
  if (!hall_.checker.is_confirmed()) return false;
  if (by_pieces_ || random.percent(50)) give_up(hall_);
  return early_.size() >= 2;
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

void recover(Hall& hall) {
  const bool recovered = hall.await(
      [&] {
        hall.machine(kClient).process->send(control_node(0), RecoverRequest{1}, {});
        return hall.checker.is_confirmed();
      },
      60s);
  if (!recovered && !hall.world.failed()) hall.world.fail("`recover` does not bring the hall back");
}

void give_up(Hall& hall) {
  hall.world.note("the operator gives up");
  hall.client().mirror().propose({GiveUp{}});
}

bool asks_to_give_up(Hall& hall) {
  return std::ranges::any_of(hall.config.nodes(), [&](NodeId node) {
    return node.role == Role::control && hall.is_up(node) &&
           hall.status(node)["warnings"].dump().find("--give-up") != std::string::npos;
  });
}

}  // namespace trainline::sim
