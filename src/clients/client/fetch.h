#pragma once

#include <filesystem>

#include "client/reports.h"
#include "client/session.h"

namespace trainline {

// The steps of a fetch, the folder first. They need a run that has finished, and add to `report`.

// Makes the folder, and refuses one with files that readers would take for part of this run.
Session::Step prepare_folder_step(Session& session, RunId run, std::filesystem::path folder);

// Writes calibration/offset.h5 if the run is offset-corrected.
Session::Step fetch_offsets_step(Session& session, RunId run, std::filesystem::path folder,
                                 FetchReport& report);

Session::Step fetch_trains_step(Session& session, RunId run, std::filesystem::path folder,
                                FetchReport& report);

}  // namespace trainline
