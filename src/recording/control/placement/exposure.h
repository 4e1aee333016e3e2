#pragma once

#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "control/hall_view.h"

namespace trainline {

// The storage nodes whose pieces cannot be read at present.
StorageSet absent_storage(const HallView& view);

// Says what all runs that have redundancy survive now, and which fall short of their aim.
void describe_exposure(const Catalog& catalog, const HallView& view, nlohmann::json& status,
                       std::vector<std::string>& warnings);

}  // namespace trainline
