#include "sim/operator.h"

#include <fmt/format.h>

#include <numeric>

namespace trainline::sim {
namespace {

// Stops those of the nodes that are running, if that is how the change is made, and restarts them.
void change_folders(Hall& hall, StorageSet nodes, Change change, const Action& action) {
  const StorageSet stopped = change == Change::at_rest ? nodes & hall.storage_up() : StorageSet{};
  for (const unsigned node : stopped.members()) hall.crash(storage_node(node));
  action();
  for (const unsigned node : stopped.members()) hall.start(storage_node(node));
}

void permute(Hall& hall, const std::vector<unsigned>& from) {
  hall.world.note("FAULT the storage nodes get the folders of {}", fmt::join(from, ", "));
  std::vector<Disk::Image> images;
  std::vector<std::map<PieceKey, Piece>> destroyed;
  for (const Disk& disk : hall.disks) {
    images.push_back(disk.image());
    destroyed.push_back(disk.destroyed);
  }
  for (unsigned node = 0; node < from.size(); ++node) {
    if (from[node] == node) continue;
    hall.disks[node].exchange(images[from[node]]);
    hall.disks[node].exchanged = true;
    hall.disks[node].destroyed = destroyed[from[node]];
  }
}

Fault cover(Hall& hall, StorageSet nodes, const char* what, Change change, Change heal,
            const std::function<Disk::Image(unsigned)>& image_for) {
  change_folders(hall, nodes, change, [&] {
    hall.world.note("FAULT storage {} get {} folders", fmt::join(nodes.members(), ", "), what);
    for (const unsigned node : nodes.members()) hall.disks[node].cover_with(image_for(node));
  });
  return {.heal =
              [&hall, nodes, heal] {
                change_folders(hall, nodes, heal, [&] {
                  hall.world.note("FAULT storage {} get their own folders back",
                                  fmt::join(nodes.members(), ", "));
                  for (const unsigned node : nodes.members()) hall.disks[node].uncover();
                });
              },
          .may_lose = true};
}

// It has a range for each run number that this hall has used, and for the next few.
Disk::Image another_halls(Hall& hall, unsigned node) {
  Random& random = hall.world.random;
  const HallId other{0xf0e1};
  const TrainId first{1000};
  Disk::Image image{.label = DiskLabel{other, node, DiskId{1}}, .is_strangers = true};
  for (unsigned number = 1; number <= raw(hall.catalog().newest_run()) + 2; ++number) {
    const RangeKey range{RunId{number}, 0};
    image.run_labels[range.run] = {other, RunUid{number}, first, 4};
    for (const PieceKey& key : {PieceKey{range, first, AttemptId{1}, module_part(0)},
                                PieceKey{range, first, AttemptId{1}, parity_part(0)},
                                ledger_key(range), constants_key(range.run, 0)}) {
      const Bytes bytes = Bytes::copy_of(std::string_view("another hall's"));
      Disk::File& file = image.files[file_of(key)];
      file.state = ShelfListing::State::sealed;
      file.records[key] = {{{key, digest_of(bytes)}, bytes}};
    }
  }
  if (random.percent(50)) {
    Catalog catalog;
    catalog.apply(
        encode_entry({0xf0e1, {CallEpoch{Epoch{1}}, BeginEpoch{Epoch{1}, other}}, 0xf0e1}));
    image.catalog = {catalog.snapshot()};
  }
  return random.percent(50) ? as_released(image) : image;
}

// A copy may end in entries that changed nothing, which a log that went back has since dropped. A
// mark cannot say that, so with a mark there the folder would claim to know more than it does.
Disk::Image as_released_in(const Catalog& catalog, const Disk::Image& image) {
  Disk::Image released = as_released(image);
  if (!image.catalog.empty() && !catalog.continues(released.mark.writer, released.mark.index)) {
    const Stamp change = catalog_in(image.catalog).last_change();
    released.mark = {change.writer, change.index};
  }
  return released;
}

}  // namespace

Disk::Image as_released(Disk::Image image) {
  image.was_released = true;
  image.label.reset();
  image.run_labels.clear();
  if (!image.catalog.empty()) {
    const Stamp end = catalog_in(std::exchange(image.catalog, {})).log_end();
    image.mark = {end.writer, end.index};
  }
  return image;
}

Fault swap_folders(Hall& hall, const std::vector<unsigned>& from, Change change) {
  StorageSet moved;
  std::vector<unsigned> back(from.size());
  for (unsigned node = 0; node < from.size(); ++node) {
    if (from[node] != node) moved.insert(node);
    back[from[node]] = node;
  }
  change_folders(hall, moved, change, [&] { permute(hall, from); });
  return {.heal = [&hall, moved, back,
                   change] { change_folders(hall, moved, change, [&] { permute(hall, back); }); },
          .may_lose = true};
}

Fault swap_released_folders(Hall& hall, const std::vector<unsigned>& from) {
  const Fault down = on_all(hall, std::nullopt, power_off, 300ms);
  hall.world.note("FAULT the storage folders are from before labels");
  for (Disk& disk : hall.disks) disk.exchange(as_released_in(hall.catalog(), disk.image()));
  permute(hall, from);
  down.heal();
  return {.may_lose = true, .heals_within = down.heals_within};
}

Fault mount_foreign_folders(Hall& hall, StorageSet nodes, Change change) {
  return cover(hall, nodes, "another hall's", change, change,
               [&](unsigned node) { return another_halls(hall, node); });
}

Fault mount_late(Hall& hall, StorageSet nodes) {
  Fault fault = cover(hall, nodes, "empty", Change::at_rest, Change::under_the_nodes,
                      [](unsigned /*node*/) { return Disk::Image{}; });
  // An empty folder looks like a new disk. A loss that a node has just found in it is still noted.
  fault.heals_within = 100ms;
  return fault;
}

Fault mount_old_folders(Hall& hall, StorageSet nodes, const std::vector<Disk::Image>& backup,
                        Change change) {
  return cover(hall, nodes, "old", change, change, [&](unsigned node) { return backup[node]; });
}

Fault draw_mistake(Hall& hall, const std::vector<Disk::Image>& backup) {
  Random& random = hall.world.random;
  const unsigned count = hall.disks.size();
  std::vector<unsigned> from(count);
  std::iota(from.begin(), from.end(), 0);
  for (unsigned node = 1; node < count; ++node) std::swap(from[node], from[random.below(node + 1)]);
  StorageSet nodes;
  for (unsigned more = random.pick({1U, 2U, count * 2}); more > 0; --more) {
    nodes.insert(random.below(count));
  }
  const Change change = random.percent(50) ? Change::at_rest : Change::under_the_nodes;
  switch (random.below(5)) {
    case 0:
      return swap_folders(hall, from, change);
    case 1:
      // No release without labels could give trains up, or leave the ledgers of that behind.
      if (hall.checker.has_given_up()) return swap_folders(hall, from, change);
      return swap_released_folders(hall, from);
    case 2:
      return mount_foreign_folders(hall, nodes, change);
    case 3:
      return mount_late(hall, nodes);
    default:
      return mount_old_folders(hall, nodes, backup, change);
  }
}

}  // namespace trainline::sim
