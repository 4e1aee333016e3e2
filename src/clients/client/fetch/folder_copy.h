#pragma once

#include <filesystem>
#include <stdexcept>
#include <string>
#include <vector>

#include "catalog/run.h"
#include "files/names.h"
#include "files/store/seal.h"

// Reads single pieces from folders that a fetch or an export has written.
namespace trainline {

using Folders = std::vector<std::filesystem::path>;

// The file's other trains may be sound.
struct DamagedTrain : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// From the first of these folders that has it. Throws what is wrong in the first.
Piece read_any_copy(const Folders& folders, const std::string& name, FileKey key,
                    const Verdict& verdict);

}  // namespace trainline
