// The checks on the files that readers see.

#include <algorithm>

#include "sim/checker.h"
#include "sim/show.h"

namespace trainline::sim {

namespace {

// What is wrong with a visible file of a range that has this ledger. Null if nothing is.
const char* flaw_of(FileKey name, const Disk::File& file, const LedgerBlock& ledger,
                    const Loss& noted) {
  const std::vector<TrainId>& listed = file.contents->trains;
  if (listed.empty()) return "lists no train";
  std::vector<TrainId> saved;
  std::size_t pieces = 0;
  for (const Verdict& verdict : ledger) {
    if (verdict.train < listed.front() || verdict.train > listed.back()) continue;
    if (verdict.saved()) saved.push_back(verdict.train);
    if (!verdict.present().contains(name.part.index)) continue;
    const PieceKey key = verdict.key(name.range, name.part);
    const auto record = file.records.find(key);
    if (record == file.records.end() &&
        noted.modules_at(&verdict - ledger.data()).contains(name.part.index)) {
      continue;
    }
    const bool is_shown = verdict.good().contains(name.part.index);
    if (is_shown) ++pieces;
    if (record == file.records.end() ||
        std::ranges::count(file.contents->unlisted, key) != (is_shown ? 0 : 1) ||
        record->second.piece.info.digest != verdict.pieces[name.part.index]) {
      return "lacks a saved train";
    }
  }
  if (file.records.size() != pieces + file.contents->unlisted.size()) return "has a losing attempt";
  return listed == saved ? nullptr : "does not list the saved trains in order";
}

}  // namespace

void Checker::on_visible(unsigned node, FileKey name, const Disk::File& file) {
  const auto wrong = [&](const char* what) {
    world_.fail("storage-{} shows {}, which {}", node, show(name), what);
  };
  const Run* run = catalog_.find(name.range.run);
  if (run == nullptr || run->deleted) return;
  if (!file.contents) return wrong("is not HDF5");

  LedgerBlock ledger;
  for (const Train* train : trains_of(name.range)) ledger.push_back(train->verdict);
  const TrainId first = run->range_first(name.range.index);
  const bool is_decided =
      ledger.size() == (run->range_last(name.range.index) + run->step() - first) / run->step();
  const Loss& noted = losses_[name.range];
  const char* flaw =
      is_decided ? flaw_of(name, file, ledger, noted) : "has trains without a verdict";
  // The node may be sealing by a ledger that a merge or a revision has just replaced.
  const auto fits = [&](const auto& other) {
    return other.second.front().train == first &&
           flaw_of(name, file, other.second, noted) == nullptr;
  };
  if (flaw != nullptr && std::ranges::none_of(ledgers_, fits)) wrong(flaw);
}

// In the order of their names, a module's files must list each of the range's saved trains once.
std::string Checker::misfiled(const Run& run, std::uint32_t range, StorageSet up) const {
  if (run.placement(range)->is_freed()) return {};
  std::vector<TrainId> saved;
  ModuleSet with_frames;
  for (const Train* train : trains_of({run.id, range})) {
    if (train->verdict.saved()) saved.push_back(train->verdict.train);
    with_frames = with_frames | train->verdict.present();
  }
  for (unsigned module = 0; module < run.settings.shape.modules; ++module) {
    const FileKey name{{run.id, range}, module_part(module)};
    std::map<unsigned, const FileContents*> by_segment;
    for (const unsigned node : up.members()) {
      const FileContents* contents = disks_[node].image().visible(name);
      if (contents != nullptr && !by_segment.emplace(contents->segment, contents).second) {
        return fmt::format("{} is visible twice under one name", show(name));
      }
    }
    std::vector<TrainId> listed;
    for (const auto& [segment, contents] : by_segment) {
      listed.insert(listed.end(), contents->trains.begin(), contents->trains.end());
    }
    if (listed != saved && (with_frames.contains(module) || !listed.empty())) {
      return fmt::format("the files of {} do not list each saved train once", show(name));
    }
  }
  return {};
}

}  // namespace trainline::sim
