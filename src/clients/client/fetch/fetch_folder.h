#pragma once

#include "client/fetch/batch_fetch.h"

namespace trainline {

// The manifest that a new folder gets. Throws ClientError if the run has nothing of the kind.
Manifest manifest_for(const Session& session, RunId run, const FetchOptions& options);

// Throws ClientError unless the manifest that was found in a folder is of the same run and choice.
void require_same_fetch(const std::filesystem::path& folder, const Manifest& found,
                        const Manifest& wanted);

// Makes the folder and takes it for this fetch. If an earlier fetch of the same thing has left a
// manifest there, that replaces the context's. Throws ClientError if the folder holds anything
// else.
void take_folder(FetchContext& context);

// Comes before take_folder(). Refuses a storage node's own store.
void make_fetch_folder(const std::filesystem::path& folder);

}  // namespace trainline
