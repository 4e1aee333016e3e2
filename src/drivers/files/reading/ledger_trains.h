#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>
#include <string_view>

#include "base/shape.h"
#include "files/folders/manifest.h"
#include "files/reading/train_places.h"

namespace trainline {

// What a folder's DA02 files say in the place of frames that it does not have.

// Null unless the batch of tables has been written.
const FileSum* ledger_file_in(const Manifest::Batch& tables, RunId run);

// Gives `place` to each saved train. `further` is empty for the main detector.
// Throws std::runtime_error if the file is missing or damaged.
void add_saved_trains(const std::filesystem::path& folder, const FileSum& file,
                      std::string_view further, std::size_t place, TrainPlaces& trains);

// Nothing if no file can be read, or if an earlier release wrote it.
std::optional<Processing> processing_by_ledger(const std::filesystem::path& folder,
                                               const Manifest& manifest);

}  // namespace trainline
