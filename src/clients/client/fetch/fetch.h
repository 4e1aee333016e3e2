#pragma once

#include <filesystem>

#include "client/reports.h"
#include "client/session.h"

namespace trainline {

// Gathers a run's saved trains in a folder, and goes on from what an earlier fetch left there.
// It refuses a folder with files that readers would take for part of this run.
Session::Step fetch_step(Session& session, RunId run, std::filesystem::path folder,
                         FetchOptions options, FetchReport& report);

// The same for one track, or for a run without its tracks.
Session::Step fetch_one_step(Session& session, RunId run, std::filesystem::path folder,
                             FetchOptions options, FetchReport& report);

}  // namespace trainline
