#include "storage/retention.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "catalog/damage.h"
#include "catalog/layout.h"
#include "protocol/storage_pace.h"

namespace trainline {
namespace {

constexpr Duration kWarnFor = 60s;

// No node takes such a row over, but with a disk that comes back it may be just enough.
bool is_spare_row_of_a_ruin(const Run& run, const Verdict& verdict, const PieceKey& key) {
  const auto is_ruined = [&](const BlockSpan& it) {
    return !destroyed_modules(run, verdict.train + it.offset * run.step()).empty();
  };
  return key.part.kind == Part::Kind::parity && std::ranges::any_of(verdict.alike(), is_ruined) &&
         !layout_in(run, *run.placement(key.range.index), verdict).node_of(key.part);
}

bool are_all_complete(const Run& run, const LedgerBlock& ledger, TrainKey block) {
  for (TrainId train = block.train; train <= run.last_of(block);) {
    const Verdict* verdict = run.verdict_of(train, ledger);
    if (verdict == nullptr || verdict->outcome != Outcome::complete) return false;
    train = (verdict->trimmed.empty() ? run.last_of(*verdict) : train) + run.step();
  }
  return true;
}

}  // namespace

bool is_deleted(const Catalog& catalog, RangeKey range) {
  const Run* run = catalog.find(range.run);
  if (run == nullptr) return catalog.deleted_runs().contains(range.run);
  return run->deleted && !range.is_constants();
}

bool is_past_the_end(const Catalog& catalog, RangeKey range) {
  const Run* run = catalog.find(range.run);
  return run != nullptr && !range.is_constants() && run->last &&
         run->range_first(range.index) > *run->last;
}

bool is_surely_closed(const Catalog& catalog, const PieceKey& key) {
  const Run* run = catalog.find(key.range.run);
  if (run == nullptr || !run->contains(key.train)) {
    return catalog.is_closed({key.range.run, key.train});
  }
  return !run->first_open(key.train, run->cell_last(key.train));
}

Fate fate_of(const Run& run, const LedgerBlock& ledger, const PieceInfo& piece) {
  const PieceKey& key = piece.key;
  if (!is_of_train(key.part)) return Fate::listed;
  if (key.attempt == kTrialAttempt) return Fate::superseded;
  if (const Verdict* own = run.verdict_of(key, ledger); own != nullptr && own->has({key.part})) {
    return is_spare_row_of_a_ruin(run, *own, key) ? Fate::unlisted : Fate::listed;
  }
  // Another attempt may have the modules that a partial train lacks. After an outage, the verdict
  // may be a second one, and the first may have named this attempt.
  const bool may_be_wanted = run.in_doubt_through ||
                             !are_all_complete(run, ledger, {run.id, key.train, piece.block.count});
  return may_be_wanted ? Fate::unlisted : Fate::superseded;
}

std::vector<PieceKey> Unlisted::in(FileKey file) const {
  const auto found = pieces.find(file);
  return found == pieces.end() ? std::vector<PieceKey>{} : found->second;
}

Unlisted find_unlisted(const Run& run, const LedgerBlock& ledger, const ShelfListing& listing) {
  Unlisted found;
  std::set<TrainKey> blocks;
  std::size_t count = 0;
  for (const PieceInfo& piece : listing.pieces) {
    if (fate_of(run, ledger, piece) != Fate::unlisted) continue;
    found.pieces[file_of(piece.key)].push_back(piece.key);
    found.bytes += piece.digest.size;
    blocks.insert({run.id, piece.key.train, piece.block.count});
    ++count;
  }
  for (std::vector<PieceKey>& keys : found.pieces | std::views::values) std::ranges::sort(keys);
  TrainId counted{};  // Blocks may overlap.
  for (const TrainKey block : blocks) {
    const TrainId from = std::max(block.train, counted);
    counted = std::max(counted, run.last_of(block) + run.step());
    found.trains += (counted - from) / run.step();
  }
  found.is_all = count == listing.pieces.size() && found.pieces.size() == listing.files.size();
  return found;
}

void remove_all_but(Shelf& shelf, FileKey file, const std::vector<PieceKey>& unlisted) {
  if (unlisted.empty()) return shelf.remove(file);
  shelf.set_visible(file, false);
  shelf.seal(file, unlisted, std::nullopt);
}

void UnlistedAccount::note(RangeKey range, const Unlisted& found, Instant now) {
  if (found.pieces.empty()) {
    ranges_.erase(range);
    return;
  }
  Entry& entry = ranges_[range];
  entry = {{found.trains, found.bytes},
           found.is_all,
           found.bytes == entry.total.bytes ? entry.found : now};
}

std::map<RunId, UnlistedAccount::Total> UnlistedAccount::totals() const {
  std::map<RunId, Total> totals;
  for (const auto& [range, entry] : ranges_) {
    totals[range.run].trains += entry.total.trains;
    totals[range.run].bytes += entry.total.bytes;
  }
  return totals;
}

bool UnlistedAccount::is_all_of(RangeKey range) const {
  const auto found = ranges_.find(range);
  return found != ranges_.end() && found->second.is_all;
}

std::vector<std::string> UnlistedAccount::warnings(const Catalog& catalog, Instant now) const {
  for (const auto& [range, entry] : ranges_ | std::views::reverse) {
    const Run* run = catalog.find(range.run);
    if (now - entry.found > kWarnFor || run == nullptr ||
        (run->end_cause != EndCause::hall_down && !run->by_reason.contains(Reason::hall_down))) {
      continue;
    }
    return {fmt::format(
        "it has pieces of {} trains that run {} does not list as saved, and keeps them until that "
        "run is deleted",
        totals().at(range.run).trains, run_number(range.run))};
  }
  return {};
}

}  // namespace trainline
