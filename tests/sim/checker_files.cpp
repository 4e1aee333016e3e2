// The checks on the files that readers see.

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <set>

#include "catalog/damage.h"
#include "catalog/ledger_row.h"
#include "processing/piece.h"
#include "sim/checker.h"
#include "sim/show.h"
#include "sim/true_rows.h"

namespace trainline::sim {

namespace {

// By train: the piece in which a file's index finds its frames, and their offset there.
using Places = std::map<TrainId, std::pair<PieceKey, std::uint32_t>>;

// Nothing if it finds a train twice.
std::optional<Places> places_in(FileKey name, const Disk::File& file) {
  Places places;
  bool are_distinct = true;
  for (const PieceStretch& stretch : file.contents->stretches) {
    if (stretch.is_out_of_step || !file.records.contains(stretch.key(name))) continue;
    for (std::uint32_t offset = stretch.trains.offset; stretch.trains.contains(offset); ++offset) {
      are_distinct &=
          places.try_emplace(stretch.train_at(offset), stretch.key(name), offset).second;
    }
  }
  for (const auto& [key, record] : file.records) {
    if (record.piece.info.block.count != 0 || std::ranges::count(file.contents->unlisted, key) != 0)
      continue;
    are_distinct &= places.try_emplace(key.train, key, 0).second;
  }
  return are_distinct ? std::optional(places) : std::nullopt;
}

// A real file seeks a block's index only so far from the piece's end.
bool bounds_its_index(const Piece& piece) {
  const TrainBlock& block = piece.info.block;
  const auto index = read_piece_index(piece.bytes.span(), piece.bytes.size());
  if (block.trains.empty() || !index) return true;
  return index->chunks.size() <= block.count * std::ranges::max(block.trains).frames;
}

// What is wrong with a visible file of a range that has this ledger. Null if nothing is.
const char* flaw_of(const Run& run, FileKey name, const Disk::File& file, const LedgerBlock& ledger,
                    const Loss& noted) {
  const std::vector<TrainId>& listed = file.contents->trains;
  if (listed.empty()) return "lists no train";
  const unsigned module = name.part.index;
  std::vector<TrainId> saved;
  Places due;
  std::set<PieceKey> pieces(file.contents->unlisted.begin(), file.contents->unlisted.end());
  for (const LedgerRow& row : true_rows(ledger, run.step())) {
    if (row.train < listed.front() || row.train > listed.back() || !row.saved()) continue;
    // Blocks that interleave may lie in two files.
    if (run.settings.has_blocks() && !std::ranges::binary_search(listed, row.train)) continue;
    saved.push_back(row.train);
    if (row.pieces[module].size == 0) continue;
    const PieceKey key = row.key(name.range, name.part);
    const auto record = file.records.find(key);
    if (record == file.records.end() &&
        (!row.present().contains(module) ||
         noted.modules_at(row_of(run, row.train)).contains(module))) {
      continue;
    }
    if (record == file.records.end() || record->second.piece.info.digest != row.pieces[module]) {
      return "lacks a saved train";
    }
    pieces.insert(key);
    if (row.good().contains(module)) due.try_emplace(row.train, key, row.offset);
    const auto own = file.contents->times.find(row.train);
    if (row.time_quality != TimeQuality::scheduled &&
        (own == file.contents->times.end() || own->second != row.triggered_at)) {
      return "has a wrong time";
    }
  }
  if (!std::ranges::all_of(file.records | std::views::values, bounds_its_index,
                           &Disk::Record::piece)) {
    return "has a piece with more frames than its header allows";
  }
  if (file.records.size() != pieces.size()) return "has a losing attempt";
  if (places_in(name, file) != due) return "shows other frames than the ledger names";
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
  const bool is_decided = true_rows(ledger, run->step()).size() ==
                          (run->range_last(name.range.index) + run->step() - first) / run->step();
  const Loss& noted = losses_[name.range];
  const char* flaw =
      is_decided ? flaw_of(*run, name, file, ledger, noted) : "has trains without a verdict";
  // The node may be sealing by a ledger that a merge or a revision has just replaced.
  const auto fits = [&](const auto& other) {
    return other.second.front().train == first &&
           flaw_of(*run, name, file, other.second, noted) == nullptr;
  };
  if (flaw != nullptr && std::ranges::none_of(ledgers_, fits)) wrong(flaw);
}

// In the order of their names, a module's files must list each of the range's saved trains once.
std::string Checker::misfiled(const Run& run, std::uint32_t range, StorageSet up,
                              ModuleSet excused) const {
  if (run.placement(range)->is_freed()) return {};
  std::vector<TrainId> saved;
  ModuleSet with_frames;
  for (const Train* train : trains_of({run.id, range})) {
    for (const LedgerRow& row : train->rows) {
      if (row.saved()) saved.push_back(row.train);
      with_frames = with_frames | row.present();
    }
  }
  std::ranges::sort(saved);
  for (const unsigned module : (ModuleSet::first(run.settings.shape.modules) - excused).members()) {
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
    if (run.settings.has_blocks()) std::ranges::sort(listed);
    if (listed != saved && (with_frames.contains(module) || !listed.empty())) {
      return fmt::format("the files of {} do not list each saved train once", show(name));
    }
  }
  return {};
}

}  // namespace trainline::sim
