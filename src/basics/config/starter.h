#pragma once

#include <string>
#include <vector>

namespace trainline {

// The text of a commented configuration. With no hosts it describes a small hall on one machine;
// with hosts, the full detector, and nodes dealt out to the hosts in turn.
std::string starter_config(const std::string& data_dir, const std::vector<std::string>& hosts);

}  // namespace trainline
