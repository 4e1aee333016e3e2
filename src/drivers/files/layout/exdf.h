#pragma once

#include <span>

#include "files/layout/overlay_file.h"
#include "files/store/records.h"
#include "storage/shelf.h"

namespace trainline {

class FrameMarks;

// Presents a module's log in the European XFEL's layout (docs/files.md). Touches no disk. Throws
// unless each stretch that is in step is of a well-formed piece, and the only one of its trains,
// which are in `contents`.
Hdf5Overlay describe_as_exdf(FileKey key, const Log& log, std::span<const PieceStretch> stretches,
                             std::uint64_t log_end, const FileContents& contents,
                             const FrameMarks* marks = nullptr);

// The group of a module's frames, with a slash at its end.
std::string image_path(std::string_view detector, unsigned module);

// `leading`, and then a frame's axes: rows and columns, after its planes if it has two.
std::vector<hsize_t> extent_of_frames(const Shape& shape, std::vector<hsize_t> leading);

}  // namespace trainline
