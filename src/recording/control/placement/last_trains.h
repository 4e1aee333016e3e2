#pragma once

#include <vector>

#include "catalog/catalog.h"

// How large a run's next trains are, and how large they can be. A null `run` is a new one.
namespace trainline {

// The mean piece of its last trains. 0 if the catalog has none of them.
double recent_piece_size(const Run& run);
// With as many frames as the run's trains have.
double largest_piece_with(const RunSettings& settings);

// What the devices' values add to each node's ledger, for one train.
struct ValueSizes {
  double usual = 0;
  double most = 0;  // If all of them changed.
};
ValueSizes value_sizes(const Catalog& catalog, const Run* run);

// A source's pieces of a range belong on one node, and that may be any. So each needs this much for
// those that are owed, or will be after `unheeded` more trains.
double source_bytes_on_one_node(const Catalog& catalog, const RunSettings& settings, const Run* run,
                                const std::vector<SourceSpec>& new_sources, double unheeded);

// How many trains have been triggered that the track's source may yet hand in.
double trains_owed(const Catalog& catalog, const Run& track);

}  // namespace trainline
