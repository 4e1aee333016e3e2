#pragma once

#include "catalog/catalog.h"
#include "config/config.h"

// The calls to the control nodes that a drain is made of. All throw ClientError.
namespace trainline {

Catalog read_catalog(const Config& config);
// Returns once the roster has this revision, whether by this command or by another.
void propose_duty(const Config& config, const SetDuty& command);
// Returns once no outage can undo what the catalog has now.
void await_copies(const Config& config);

}  // namespace trainline
