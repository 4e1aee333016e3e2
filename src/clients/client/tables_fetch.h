#pragma once

#include <filesystem>

#include "client/reports.h"
#include "client/session.h"

namespace trainline {

// The last step of a fetch: writes the run's ledger (DA02), and its devices' values (DA01) if it
// has any. If part of the ledger cannot be read, it writes neither.
Session::Step fetch_tables_step(Session& session, RunId run, std::filesystem::path folder,
                                FetchReport& report);

}  // namespace trainline
