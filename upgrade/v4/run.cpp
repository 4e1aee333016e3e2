#include "v4/run.h"

#include <algorithm>

#include "v4/ledger_encoding.h"
#include "v4/old_formats.h"

namespace trainline::v4 {

bool Run::has_verdict(TrainId train) const {
  return contains(train) && (train < undecided || verdicts.contains(train) ||
                             placements.contains(range_of(train).index));
}

const StorageTable* Run::table_at(TrainId train) const {
  const auto later = std::ranges::upper_bound(tables, train, {}, &StorageTable::from);
  return tables.empty() ? nullptr : &*std::prev(std::max(tables.begin() + 1, later));
}

bool Run::is_given_up(TrainId train) const {
  const auto found = verdicts.find(train);
  return found != verdicts.end() && found->second.reason == Reason::given_up;
}

const Tuning& Run::tuning_of(const Verdict& verdict) const {
  const Tuning& due = tuning_at(verdict.train);
  if (!verdict.saved() || settings.keep != Keep::hits) return due;
  const auto used = std::ranges::find_if(tunings, [&](const Tuning& it) {
    return it.revision < due.revision && was_made_with(verdict.attempt, it);
  });
  return used == tunings.end() ? due : *used;
}

bool Run::is_in_tune(const Verdict& verdict) const {
  if (verdict.result) return was_made_with(verdict.attempt, tuning_at(verdict.train));
  return !verdict.saved() || settings.keep != Keep::hits || verdict.train <= in_doubt_through ||
         was_made_with(verdict.attempt, tuning_of(verdict));
}

std::optional<RangeKey> Run::range_to_reopen() const {
  if (!last || newest_saved <= *last) return {};
  const RangeKey range = range_of(train_from(*last + 1));
  if (!archived(range.index)) return {};
  return range;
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

bool Run::may_change(std::uint32_t index) const {
  if (may_be_longer() && range_last(index) == last) return true;
  return by_reason.contains(Reason::given_up) &&
         std::ranges::count(ledger_block(index), Reason::given_up, &Verdict::reason) != 0;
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
    return Bytes::copy_of(
        old_formats::write_ledger(settings.ledger_format, ledger_block(index), readings_of(index)));
  }
  std::vector<const Verdict*> block;
  const TrainId end = range_last(index);
  for (auto it = verdicts.lower_bound(range_first(index)); it != verdicts.end() && it->first <= end;
       ++it) {
    block.push_back(&it->second);
  }
  return encode_ledger_of(block, readings_of(index));
}

}  // namespace trainline::v4
