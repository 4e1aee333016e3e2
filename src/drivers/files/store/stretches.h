#pragma once

#include <span>
#include <vector>

#include "files/store/records.h"
#include "storage/shelf.h"

namespace trainline {

// Which trains' frames a module's file has in these records, in train order. Some of them may be
// out of step.
std::vector<PieceStretch> stretches_in(FileKey file, std::span<const RecordEntry> sorted_entries,
                                       const FileContents& contents);

// Null if none has the train.
const PieceStretch* find_stretch(std::span<const PieceStretch> stretches, TrainId train);

}  // namespace trainline
