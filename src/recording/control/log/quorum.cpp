#include "control/log/quorum.h"

#include <algorithm>

#include "config/roster.h"

namespace trainline {

unsigned Quorum::to_confirm() const { return std::clamp(voters.size(), 1U, most_lost + 1); }

unsigned Quorum::to_restore() const {
  const unsigned all = voters.size();
  return std::min(all, std::max(all - std::min(all, most_lost), all / 2 + 1));
}

Quorum quorum_of(const Config& config, const Catalog& catalog) {
  const auto of = [](const Roster& it) {
    return Quorum{it.storage(), it.most_lost(), it.protection};
  };
  return catalog.roster().revision == 0 ? of(roster_of(config)) : of(catalog.roster());
}

std::string list_storage(StorageSet nodes, std::string_view between) {
  std::string list;
  for (const unsigned node : nodes.members()) {
    if (!list.empty()) list += between;
    list += node_name(storage_node(node));
  }
  return list;
}

}  // namespace trainline
