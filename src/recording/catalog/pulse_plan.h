#pragma once

#include "catalog/run.h"

namespace trainline {

// The cell of each row of the offsets. Empty if the detector named none, or `dark` is null.
std::span<const std::uint16_t> cells_by_row(const Run* dark);

// Whether each frame of the run needs its own cell's row of the offsets. Imported constants go by
// the cell, but an `offset` run still stores its frames less their rows. With gain stages that
// is checked only as the run starts, since no frame is given up for it. `dark` may be null.
bool goes_by_rows(const RunSettings& run, const Run* dark);

// The cell whose pedestals are in this row of the offsets. Nothing if they stand for any cell.
std::optional<unsigned> cell_in_row(const ModuleConstants& constants, unsigned row);

// The cell that a frame must be from, to get this row of a module's offsets. Nothing if any will
// do, or if the dark run's detector named none. `dark` may be null.
std::optional<unsigned> cell_of_row(const RunSettings& run, const Run* dark, unsigned module,
                                    unsigned row);

// Whether a full train in these cells would get offsets of others, by position.
bool has_other_cells(const RunSettings& run, const Run* dark, std::span<const std::uint16_t> cells);

// The position that the cell had in the dark run, and so the row of its offsets. If it had several,
// `position` is preferred. Nothing if the offsets have no such cell. `dark` may be null.
std::optional<unsigned> row_of_cell(const Shape& shape, const Run* dark, unsigned cell,
                                    unsigned position);

// Completes what a user has said, which must have no flaw. Without cells, the pulses have those
// that the detector is `sending`, or else those of the dark run's first frames.
Pulses plan_pulses(const Shape& shape, const Run* dark, const PulseRequest& request,
                   const FramePattern& sending);

// The same between runs, when pulses are numbered from 0.
Pulses pulses_sent(const Shape& shape, const Run* dark, const FramePattern& sending);

}  // namespace trainline
