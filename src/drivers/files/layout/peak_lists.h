#pragma once

#include <hdf5.h>

#include <span>

#include "files/layout/nxmx_master.h"

namespace trainline {

inline constexpr const char* kPeakListPath = "entry/result_1";

// Fills `group` with the spots that the modules' files list for these frames, as the CXI format has
// them. `files` are in the order of their sequences. The caller holds hdf5::lock().
void write_peak_lists(hid_t group, const RunSettings& run, std::span<const ModuleFile> files,
                      std::span<const ModuleFile::FrameId> frames, double per_photon);

}  // namespace trainline
