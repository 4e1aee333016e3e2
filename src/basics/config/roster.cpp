#include "config/roster.h"

#include <fmt/core.h>

#include "base/crc.h"
#include "config/addresses.h"
#include "config/load.h"

namespace trainline {
namespace {

std::string fingerprint_of(unsigned device_servers, const std::vector<DeviceGroup>& devices) {
  if (devices.empty()) return "none";
  std::string tables;
  for (const auto& [name, device_class, count, options] : devices) {
    tables += fmt::format("{}\n{}\n{}\n{}\n", name, device_class, count, options);
  }
  return fmt::format("{}/{:08x}", device_servers, crc32c(std::as_bytes(std::span(tables))));
}

}  // namespace

std::string devices_fingerprint(const Config& config) {
  return fingerprint_of(config.hall.device_servers, config.devices);
}

std::string Roster::fingerprint() const {
  std::string places;
  for (const auto& [node, host] : hosts) places += fmt::format("{}={}\n", node_name(node), host);
  return fmt::format("{}/{}/{}/{:08x}", builders, storage, control,
                     crc32c(std::as_bytes(std::span(places))));
}

Roster roster_of(const Config& config) {
  return {config.hall.builders,       config.hall.storage, config.hall.control, config.hosts,
          config.hall.device_servers, config.devices,      config.geometry};
}

void reload_roster(const Config& config, NodeId self,
                   const std::function<void(const Config&)>& check_devices) {
  Config next = load_config(config.file);
  const auto refuse_if = [&](bool wrong, std::string_view cause) {
    if (wrong) throw ConfigError(fmt::format("{}: {}", config.file.string(), cause));
  };
  refuse_if(!next.has(self), "this node is no longer in it");
  refuse_if(next.hall.base_port != config.hall.base_port ||
                next.hall.redundancy != config.hall.redundancy ||
                next.detector.shape != config.detector.shape,
            "base_port, redundancy and the detector's shape change only while the hall is down");
  refuse_if(next.hall.users != config.hall.users, "hall.users changes only while the hall is down");
  refuse_if(spans_hosts(next) != spans_hosts(config),
            "a hall moves between one machine and several only while it is down");

  const Roster before = newest_roster(config);
  // Another number of servers would move devices from under those that are running.
  if (!before.devices.empty() && next.hall.device_servers != before.device_servers) {
    next.hall.device_servers = before.device_servers;
    next.devices = before.devices;
  }
  const bool same_devices =
      devices_fingerprint(next) == fingerprint_of(before.device_servers, before.devices);
  // Only builders use the geometry, and a run may have given them another since.
  if (self.role != Role::builder && same_devices &&
      roster_of(next).fingerprint() == before.fingerprint())
    return;
  if (!same_devices) check_devices(next);

  RosterBoard& board = *config.roster_board;
  const std::scoped_lock lock(board.mutex);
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
  config.hall.device_servers = roster.device_servers;
  config.devices = std::move(roster.devices);
  config.geometry = std::move(roster.geometry);
  return true;
}

}  // namespace trainline
