#include "launch/node.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "base/process.h"
#include "config/buffer_memory.h"
#include "config/load.h"
#include "config/port_share.h"
#include "config/spelling.h"
#include "launch/boot.h"
#include "launch/lock.h"
#include "launch/logs.h"
#include "launch/preflight.h"
#include "launch/rebirth.h"
#include "launch/roles.h"
#include "launch/spare_room.h"

namespace trainline {

NodeId find_node(const Config& config, const std::string& name) {
  std::vector<std::string> names;
  for (const NodeId node : config.nodes()) {
    if (names.emplace_back(node_name(node)) == name) return node;
  }
  const auto node = parse_node_name(name);
  throw ConfigError(fmt::format("{} has no node named {}{}", config.file.string(), name,
                                node ? fmt::format("; it has {} {} nodes, counted from 0",
                                                   config.count(node->role), role_name(node->role))
                                     : did_you_mean(name, names)));
}

namespace {

AfterServing serve_with_log(const Config& config, NodeId self) {
  const SpareRoom spare_room(config, self);
  const LogFile log(config.node_dir(self) / "node.log");
  spdlog::info("{} starts as process {}", node_name(self), ::getpid());
  try {
    const AfterServing next =
        serve_role(with_port_share_for(with_buffer_for(config, self), self), self);
    spdlog::info("{} {}", node_name(self), next == AfterServing::restart ? "restarts" : "stops");
    return next;
  } catch (const std::exception& error) {
    spdlog::critical("{}", error.what());
    throw;
  }
}

}  // namespace

bool run_node(const Config& config, NodeId self) {
  // Before the lock, so that whoever learns this pid can signal its group.
  ::setpgid(0, 0);
  if (!lock_node(config, self)) return false;
  raise_open_file_limit();
  // A closed socket or an oversized file is an error to handle, not a reason to die.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  wait_for_machine([&] { prepare_to_start(config, {&self, 1}); });
  if (serve_with_log(config, self) == AfterServing::restart) be_reborn(config, self);
  return true;
}

}  // namespace trainline
