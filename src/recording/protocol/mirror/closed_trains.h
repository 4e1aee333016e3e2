#pragma once

#include <cstdint>
#include <iterator>
#include <map>
#include <vector>

#include "catalog/catalog.h"

namespace trainline {

// What has happened to a node's catalog, apart from verdicts.
enum class CatalogChange : std::uint8_t {
  command,   // It may have shortened or removed a run.
  replaced,  // Any train may have a verdict now.
};

// Those of a node's open trains that the change has closed. After a command, they lie at the ends
// of their runs, so the others are not visited.
template <class Value>
std::vector<TrainKey> closed_among(const std::map<TrainKey, Value>& trains, const Catalog& catalog,
                                   CatalogChange change) {
  std::vector<TrainKey> closed;
  const auto take = [&](auto entry) {
    const bool is_closed = catalog.is_closed(entry->first);
    if (is_closed) closed.push_back(entry->first);
    return is_closed;
  };
  if (change == CatalogChange::replaced) {
    for (auto entry = trains.begin(); entry != trains.end(); ++entry) take(entry);
    return closed;
  }
  for (auto next_run = trains.begin(); next_run != trains.end();) {
    auto begin = next_run;
    auto end = next_run = trains.upper_bound({begin->first.run, TrainId{UINT64_MAX}});
    while (begin != end && take(begin)) ++begin;
    while (begin != end && take(std::prev(end))) --end;
  }
  return closed;
}

// Those that this verdict, which the catalog has just taken, has closed: its own block, and others
// that overlap it and have no open train left.
template <class Trains>
std::vector<TrainKey> closed_by(const Decide& decide, const Trains& trains,
                                const Catalog& catalog) {
  std::vector<TrainKey> closed;
  const Run* run = catalog.find(decide.run);
  if (run == nullptr) return closed;
  const TrainKey last{run->id, run->last_of(decide.verdict), UINT32_MAX};
  for (auto entry = trains.lower_bound(TrainKey{run->id, run->cell_first(decide.verdict.train)});
       entry != trains.end() && entry->first <= last; ++entry) {
    if (catalog.is_closed(entry->first)) closed.push_back(entry->first);
  }
  return closed;
}

}  // namespace trainline
