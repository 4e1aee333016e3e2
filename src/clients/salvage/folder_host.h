#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "catalog/catalog.h"
#include "client/reports.h"
#include "client/watcher.h"

namespace trainline {

// All that a fetch asks of a hall.
struct FolderHall {
  Catalog::State catalog;
  std::function<std::vector<PieceInfo>(RangeKey)> list;
  std::function<std::optional<Piece>(const PieceKey&)> read;  // From several threads at once.
};

// Runs the client's own fetch with no socket, against one control node and one storage node that
// this process stands in for.
FetchReport fetch_from(const FolderHall& hall, RunId run, const std::filesystem::path& folder,
                       const Watcher& watcher);

}  // namespace trainline
