#include "config/roster.h"

#include <fmt/core.h>

#include "base/crc.h"
#include "config/addresses.h"
#include "config/load.h"

namespace trainline {

std::string Roster::fingerprint() const {
  std::string places;
  for (const auto& [node, host] : hosts) places += fmt::format("{}={}\n", node_name(node), host);
  return fmt::format("{}/{}/{}/{:08x}", builders, storage, control,
                     crc32c(std::as_bytes(std::span(places))));
}

Roster roster_of(const Config& config) {
  return {config.hall.builders, config.hall.storage, config.hall.control, config.hosts};
}

void reload_roster(const Config& config, NodeId self) {
  const Config next = load_config(config.file);
  const auto refuse_if = [&](bool wrong, std::string_view cause) {
    if (wrong) throw ConfigError(fmt::format("{}: {}", config.file.string(), cause));
  };
  refuse_if(!next.has(self), "this node is no longer in it");
  refuse_if(next.hall.base_port != config.hall.base_port ||
                next.hall.redundancy != config.hall.redundancy ||
                next.detector.shape != config.detector.shape,
            "base_port, redundancy and the detector's shape change only while the hall is down");
  refuse_if(spans_hosts(next) != spans_hosts(config),
            "a hall moves between one machine and several only while it is down");

  RosterBoard& board = *config.roster_board;
  const std::scoped_lock lock(board.mutex);
  if (roster_of(next) == board.newest) return;
  board.newest = roster_of(next);
  ++board.revision;
}

Roster newest_roster(const Config& config) {
  const std::scoped_lock lock(config.roster_board->mutex);
  return config.roster_board->newest;
}

bool adopt_roster(Config& config) {
  if (!config.roster_board || config.roster_board->revision == config.roster_revision) return false;
  config.roster_revision = config.roster_board->revision;
  Roster roster = newest_roster(config);
  config.hall.builders = roster.builders;
  config.hall.storage = roster.storage;
  config.hall.control = roster.control;
  config.hosts = std::move(roster.hosts);
  return true;
}

}  // namespace trainline
