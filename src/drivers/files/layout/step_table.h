#pragma once

#include <hdf5.h>

#include <string>
#include <vector>

#include "catalog/scan.h"

namespace trainline {

// The group STEPS of a fetched run's DA02 file (docs/files.md). With no steps there is none.
void write_steps(hid_t file, const std::vector<ListedStep>& steps);
std::vector<ListedStep> read_steps(hid_t file);

}  // namespace trainline
