#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "config/config.h"

// The simulator's own account of what fails together, so that it can check the hall's.
namespace trainline::sim {

std::vector<StorageSet> domains_in(const Config& config, Domain kind);

// Tries every loss within the tolerance. Returns the nodes of the first that `is_fatal`.
std::optional<StorageSet> fatal_loss(const Config& config, Tolerance tolerance,
                                     const std::function<bool(StorageSet lost)>& is_fatal);

}  // namespace trainline::sim
