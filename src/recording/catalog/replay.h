#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.h"

namespace trainline {

// The catalog that a CatalogFile's records give, if there are any. Throws std::runtime_error if
// they have an unknown format.
std::optional<Catalog> replay(const std::vector<std::string>& records);

}  // namespace trainline
