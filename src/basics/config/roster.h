#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <string>

#include "config/config.h"

namespace trainline {

// The part of a configuration that may change while the hall runs: its nodes, where they are,
// its devices, and the geometry of live frames between runs.
struct Roster {
  unsigned builders = 0;
  unsigned storage = 0;
  unsigned control = 0;
  std::map<NodeId, std::string> hosts;
  unsigned device_servers = 0;
  std::vector<DeviceGroup> devices;
  std::optional<Geometry> geometry;

  // Equal for equal nodes and hosts, on any machine.
  [[nodiscard]] std::string fingerprint() const;
};

Roster roster_of(const Config& config);
// Equal for equal [[devices]]. Only control nodes and device servers need to agree on those.
std::string devices_fingerprint(const Config& config);

// Shared by all copies of one loaded configuration, each of which belongs to one thread.
struct RosterBoard {
  std::mutex mutex;
  Roster newest;
  std::atomic<unsigned> revision = 0;
};

// Reads the file again and posts its roster for all copies of `config`. Throws ConfigError if
// `self` could not go on running under it. `check_devices` is called, and may throw, if those have
// changed.
void reload_roster(const Config& config, NodeId self,
                   const std::function<void(const Config&)>& check_devices);
Roster newest_roster(const Config& config);
// Brings this copy up to date. False if it was.
bool adopt_roster(Config& config);

}  // namespace trainline
