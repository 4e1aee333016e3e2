#pragma once

#include <string>
#include <vector>

namespace trainline {

// Of each host. With 0, the role has its usual number, dealt out like the others.
struct NodesPerHost {
  unsigned builders = 0;
  unsigned storage = 0;
};

// The text of a commented configuration. With no hosts it describes a small hall on one machine;
// with hosts, the full detector, and nodes dealt out to the hosts in turn.
std::string starter_config(const std::string& data_dir, const std::vector<std::string>& hosts,
                           NodesPerHost each);

}  // namespace trainline
