#pragma once

#include <hdf5.h>

#include <functional>

#include "catalog/run.h"
#include "files/layout/table_form.h"
#include "catalog/ledger_row.h"

namespace trainline {

// The column missingModules, with a bit for each module. A row has two words if one is too few.
void write_missing_modules(hid_t group, const Run& run, const LedgerRows& rows,
                           const std::function<ModuleSet(const LedgerRow&)>& present);

// Fills `group` with each train's result and tuning. Hold hdf5::lock().
void write_results(hid_t group, const Run& run, const LedgerRows& rows, TableForm& form);

}  // namespace trainline
