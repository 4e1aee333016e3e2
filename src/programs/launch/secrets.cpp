#include "launch/secrets.h"

#include <fmt/core.h>

#include "config/addresses.h"
#include "config/load.h"
#include "launch/machine.h"
#include "security/credentials.h"

namespace trainline {
namespace {

bool lacks_secrets(const Config& config) {
  return spans_hosts(config) && !security::has_secrets(config);
}

}  // namespace

bool is_yet_to_start(const Config& config) {
  return lacks_secrets(config) && !any_listening_node(config);
}

void prepare_secrets(const Config& config) {
  if (lacks_secrets(config)) {
    const std::optional<NodeId> running = any_listening_node(config);
    // A node that shares the folder may have made it meanwhile.
    if (running && lacks_secrets(config)) {
      throw ConfigError(fmt::format(
          "{} is running on {}, but this machine lacks the hall's secrets. {}", node_name(*running),
          address_of(config, *running).host, security::how_to_copy(config, security::Rank::node)));
    }
    if (security::make_secrets(config) && local_nodes(config).size() < config.nodes().size()) {
      fmt::print(
          stderr,
          "trainline: made the hall's secrets. Copy {}/node to each host that does not share "
          "that folder, before you start its nodes.\n",
          config.hall.secrets_dir.string());
    }
  }
  security::credentials_of(config, security::Rank::node);
}

}  // namespace trainline
