#pragma once

#include <hdf5.h>

#include <functional>

#include "catalog/ledger_row.h"
#include "catalog/run.h"
#include "files/layout/slab.h"
#include "files/layout/table_form.h"

namespace trainline {

// The column missingModules, with a bit for each module. A row has two words if one is too few.
void write_missing_modules(hid_t group, const Run& run, const LedgerRows& rows, Slab slab,
                           const std::function<ModuleSet(const LedgerRow&)>& present);

// Adds the regions and stages of those of its trains that the run has.
void widen_for_results(TableForm& form, const Run& run, const Verdict& verdict);

// Fills `group` with each train's result and tuning. Hold hdf5::lock().
void write_results(hid_t group, const Run& run, const LedgerRows& rows, Slab slab,
                   const TableForm& form);

}  // namespace trainline
