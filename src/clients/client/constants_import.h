#pragma once

#include <filesystem>
#include <vector>

#include "client/session.h"

namespace trainline {

// By module. Throws ClientError if the file does not suit the detector.
std::vector<Bytes> read_constants_to_import(const Config& config,
                                            const std::filesystem::path& file);

// Adds a dark run for these constants, and sends them to storage. Ends once the storage nodes have
// them and will spread them by themselves.
Session::Step import_step(Session& session, std::vector<Bytes> constants, RunId& run);

}  // namespace trainline
