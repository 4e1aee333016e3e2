#pragma once

#include <filesystem>
#include <system_error>

#include "files/store/label_file.h"

namespace trainline {

// Whether a storage node keeps a run there, or would. Copies of a run have the same files' names.
inline bool is_stored_run_folder(const std::filesystem::path& folder) {
  std::error_code unreadable;  // Then it cannot be written either.
  const std::filesystem::path runs =
      weakly_canonical(absolute(folder) / kLabelName, unreadable).parent_path().parent_path();
  return runs.filename() == "runs" && stamp_of(runs.parent_path() / kLabelName);
}

}  // namespace trainline
