#pragma once

#include <span>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "client/client.h"
#include "console/json.h"

namespace trainline::console {

// The rows of the tables of runs and of trains.

std::vector<Run> tracks_of(const Catalog& catalog, const Run& run);
// As in `run list`, and `missing_sources`: how many trains lack each source that some do.
Json run_row(const Run& run, std::span<const Run> tracks);

// Whether each word is the run's number, or part of its labels, mode, state or date.
// The date is that of a zone which is `zone` ahead of UTC.
bool has_each_word(const Json& row, const std::string& words, Duration zone);

// At most 200, from before `end`, the newest first. With `only_losses` it reads all verdicts, for
// the trains that lack a module or a source.
Json ledger_rows(const Client& client, RunId run, TrainId end, bool only_losses);

}  // namespace trainline::console
