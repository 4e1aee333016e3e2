#include "catalog/run.h"

#include <algorithm>

#include "catalog/ledger_encoding.h"
#include "catalog/ledger_row.h"
#include "catalog/old_formats.h"

namespace trainline {

namespace {

// A verdict leaves no train of its block open. So one that reaches from before `undecided` to this
// later train cannot exist, and the search ends there.
const Verdict* block_over(const Run& run, TrainId train) {
  const TrainId oldest = std::max(run.undecided, run.cell_first(train));
  for (auto it = run.verdicts.upper_bound(train);
       it != run.verdicts.begin() && (--it)->first >= oldest;) {
    if (run.last_of(it->second) >= train) return &it->second;
  }
  return nullptr;
}

bool counts_for(const Run& run, const Verdict& verdict, TrainId train) {
  return verdict.train <= train && verdict.counts_for(run.offset_in(verdict, train));
}

// Within a cell, the first trains of trimmed blocks may be in any order.
const Verdict* find_in_cell(const Run& run, const LedgerBlock& ledger, TrainId train,
                            const auto& is_it) {
  const TrainId first = run.cell_first(train);
  const TrainId last = run.cell_last(train);
  auto it = std::ranges::partition_point(ledger, [&](const Verdict& v) { return v.train < first; });
  for (; it != ledger.end() && it->train <= last; ++it) {
    if (is_it(*it)) return &*it;
  }
  return nullptr;
}

}  // namespace

bool Run::has_verdict(TrainId train) const { return contains(train) && !first_open(train, train); }

const Verdict* Run::verdict_of(TrainId train) const {
  if (!contains(train)) return nullptr;
  const TrainId oldest = cell_first(train);
  for (auto it = verdicts.upper_bound(train); it != verdicts.begin() && (--it)->first >= oldest;) {
    if (counts_for(*this, it->second, train)) return &it->second;
  }
  return nullptr;
}

const Verdict* Run::verdict_of(TrainId train, const LedgerBlock& ledger) const {
  if (!contains(train)) return nullptr;
  return find_in_cell(*this, ledger, train,
                      [&](const Verdict& it) { return counts_for(*this, it, train); });
}

const Verdict* Run::verdict_of(const PieceKey& piece, const LedgerBlock& ledger) const {
  return find_in_cell(*this, ledger, piece.train, [&](const Verdict& it) {
    return it.saved() && it.train == piece.train && it.attempt == piece.attempt;
  });
}

std::optional<TrainId> Run::first_open(TrainId from, TrainId through) const {
  if (last) through = std::min(through, *last);
  for (TrainId train = std::max(from, undecided); train <= through; train = train + step()) {
    if (const Verdict* verdict = block_over(*this, train)) {
      train = last_of(*verdict);
    } else if (const std::uint32_t range = range_of(train).index; placements.contains(range)) {
      train = range_last(range);
    } else {
      return train;
    }
  }
  return std::nullopt;
}

std::vector<BlockSpan> Run::closed_in(TrainKey block) const {
  const auto offset_of = [&](TrainId train) {
    return static_cast<std::uint32_t>((train - block.train) / step());
  };
  const TrainId end = last_of(block) + step();
  std::vector<BlockSpan> spans;
  for (TrainId from = block.train; from < end;) {
    const TrainId open = first_open(from, last_of(block)).value_or(end);
    if (open != from) spans.push_back({offset_of(from), offset_of(open) - offset_of(from)});
    // The next train with a verdict is the first for which that one counts.
    const auto next = verdicts.upper_bound(open);
    from = std::max(
        open, std::min(next == verdicts.end() ? end : next->first, last ? *last + step() : end));
  }
  return spans;
}

const StorageTable* Run::table_at(TrainId train) const {
  const auto later = std::ranges::upper_bound(tables, train, {}, &StorageTable::from);
  return tables.empty() ? nullptr : &*std::prev(std::max(tables.begin() + 1, later));
}

const Tuning& Run::tuning_of(const Verdict& verdict) const {
  return verdict.saved() ? tuning_of(last_of(verdict), verdict.attempt)
                         : tuning_at(last_of(verdict));
}

const Tuning& Run::tuning_of(const LedgerRow& row) const {
  return row.saved() ? tuning_of(row.train, row.attempt) : tuning_at(row.train);
}

const Tuning& Run::tuning_of(TrainId saved, AttemptId attempt) const {
  const Tuning& due = tuning_at(saved);
  if (!settings.judges_frames()) return due;
  const auto used = std::ranges::find_if(tunings, [&](const Tuning& it) {
    return it.revision < due.revision && was_made_with(attempt, it);
  });
  return used == tunings.end() ? due : *used;
}

bool Run::is_in_tune(const Verdict& verdict) const {
  if (verdict.result || !verdict.results.empty()) {
    return was_made_with(verdict.attempt, tuning_at(last_of(verdict)));
  }
  return !verdict.saved() || !settings.judges_frames() || verdict.train <= in_doubt_through ||
         was_made_with(verdict.attempt, tuning_of(verdict));
}

bool Run::finished() const {
  return all_decided() &&
         std::ranges::all_of(placements, [](const auto& entry) { return entry.second.sealed; });
}

bool Run::has_constants() const {
  const Placement* stored = placement(RangeKey::kConstants);
  return stored != nullptr && stored->sealed;
}

RangeKey Run::range_of(TrainId train) const {
  return {id, static_cast<std::uint32_t>((train - first) / step() / settings.trains_per_file)};
}

TrainId Run::range_first(std::uint32_t index) const {
  return train_number(std::uint64_t{index} * settings.trains_per_file);
}

TrainId Run::range_last(std::uint32_t index) const {
  const TrainId full = range_first(index) + (settings.trains_per_file - 1) * step();
  return last ? std::min(*last, full) : full;
}

const Placement* Run::placement(std::uint32_t index) const {
  const auto found = placements.find(index);
  return found == placements.end() ? nullptr : &found->second;
}

bool Run::archived(std::uint32_t index) const {
  return placements.contains(index) && !verdicts.contains(range_first(index));
}

void Run::archive(std::uint32_t index) {
  if (range_last(index) < range_first(index)) return;  // Only in a damaged snapshot.
  verdicts.erase(verdicts.lower_bound(range_first(index)), verdicts.upper_bound(range_last(index)));
  readings.erase(readings.lower_bound(range_first(index)), readings.upper_bound(range_last(index)));
}

std::vector<Readings> Run::readings_of(std::uint32_t index) const {
  std::vector<Readings> found;
  const TrainId end = range_last(index);
  for (auto it = readings.lower_bound(range_first(index)); it != readings.end() && it->first <= end;
       ++it) {
    found.push_back(it->second);
  }
  return found;
}

LedgerBlock Run::ledger_block(std::uint32_t index) const {
  LedgerBlock block;
  const TrainId end = range_last(index);
  for (auto it = verdicts.lower_bound(range_first(index)); it != verdicts.end() && it->first <= end;
       ++it) {
    block.push_back(it->second);
  }
  return block;
}

Bytes Run::ledger_bytes(std::uint32_t index) const {
  if (settings.ledger_format != kCatalogFormat) {
    return old_formats::write_ledger(settings.ledger_format, ledger_block(index),
                                     readings_of(index));
  }
  std::vector<const Verdict*> block;
  const TrainId end = range_last(index);
  for (auto it = verdicts.lower_bound(range_first(index)); it != verdicts.end() && it->first <= end;
       ++it) {
    block.push_back(&it->second);
  }
  if (settings.source) return encode_track_ledger(block, settings);
  return encode_ledger_of(block, readings_of(index));
}

}  // namespace trainline
