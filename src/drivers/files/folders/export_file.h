#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "storage/shelf.h"

namespace trainline {

class FrameMarks;

// Copies of a run's files outside the hall. Each appears under its name only once it is whole and
// fsynced, and replaces an earlier copy. Folders are made as needed. Failures throw
// std::runtime_error. Different files may be written from different threads.

// One module's HDF5 file of one range.
class ExportFile {
 public:
  ExportFile(const std::filesystem::path& folder, FileKey key, FileContents contents,
             const std::optional<RunLabel>& owner = std::nullopt);
  ~ExportFile();  // Removes an unfinished file.

  // The module's piece of one of `contents.trains`. The caller has checked it against its digest.
  void add(const Piece& piece);
  // Returns the file's path. `marks` must have been given the same pieces.
  std::filesystem::path finish(const FrameMarks* marks = nullptr);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Writes folder/calibration/offset.h5 and returns its path. Asks `constants_of` for one module's
// constants (processing/calibration/constants.h) at a time. Those that are empty read as zeros.
std::filesystem::path export_offsets(const std::filesystem::path& folder, const Shape& shape,
                                     RunId dark_run,
                                     const std::function<Bytes(unsigned module)>& constants_of,
                                     RunId owner = {});

}  // namespace trainline
