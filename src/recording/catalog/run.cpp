#include "catalog/run.h"

#include <algorithm>

#include "catalog/ledger_encoding.h"
#include "catalog/old_formats.h"

namespace trainline {

bool Run::has_verdict(TrainId train) const {
  return contains(train) && (train < undecided || verdicts.contains(train) ||
                             placements.contains(range_of(train).index));
}

const StorageTable* Run::table_at(TrainId train) const {
  const auto later = std::ranges::upper_bound(tables, train, {}, &StorageTable::from);
  return tables.empty() ? nullptr : &*std::prev(std::max(tables.begin() + 1, later));
}

const Tuning& Run::tuning_of(const Verdict& verdict) const {
  const Tuning& due = tuning_at(verdict.train);
  if (!verdict.saved() || settings.keep == Keep::all) return due;
  const auto used = std::ranges::find_if(tunings, [&](const Tuning& it) {
    return it.revision < due.revision && was_made_with(verdict.attempt, it);
  });
  return used == tunings.end() ? due : *used;
}

bool Run::is_in_tune(const Verdict& verdict) const {
  if (verdict.result) return was_made_with(verdict.attempt, tuning_at(verdict.train));
  return !verdict.saved() || settings.keep == Keep::all || verdict.train <= in_doubt_through ||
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
