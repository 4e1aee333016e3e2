#pragma once

#include <optional>
#include <string>

// etcd's store has no checksums, so the log's entries and snapshots each end with one. So do the
// copies of settings that a control node keeps in etcd's stead.
namespace trainline::etcd {

std::string sealed(std::string value);
// Nothing if it is damaged. Releases up to 0.3.1 sealed nothing, and their values pass as they are.
std::optional<std::string> unsealed(std::string stored);

}  // namespace trainline::etcd
