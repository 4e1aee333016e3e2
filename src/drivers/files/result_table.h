#pragma once

#include <hdf5.h>

#include "catalog/run.h"
#include "files/table_form.h"

namespace trainline {

// Fills `group` with each train's result and tuning, one row a verdict. Hold hdf5::lock().
void write_results(hid_t group, const Run& run, const LedgerBlock& verdicts, TableForm& form);

}  // namespace trainline
