#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <string>

#include "base/roster.h"
#include "config/config.h"

// The parts of a configuration that may change while the hall runs. The roster comes from the
// catalog. The devices, the geometry of live frames and the way to the control nodes come from the
// process's own file.
namespace trainline {

Roster roster_of(const Config& config);
// As this process last read it. `config` may have adopted the hall's since.
Roster roster_in_file(const Config& config);
std::string text_of_file(const Config& config);  // Likewise.
// Equal for equal [[devices]]. Only control nodes and device servers need to agree on those.
std::string devices_fingerprint(const Config& config);

// Shared by all copies of one loaded configuration, each of which belongs to one thread.
struct RosterBoard {
  explicit RosterBoard(const Config& config);

  std::mutex mutex;
  Roster roster;
  Roster in_file;
  std::string text;  // Of the file.
  unsigned device_servers;
  std::vector<DeviceGroup> devices;
  std::optional<Geometry> geometry;
  std::vector<SourceSpec> sources;
  std::vector<std::uint32_t> users;
  std::atomic<unsigned> revision = 0;
};

// Reads the file again, for all copies of `config`. Throws ConfigError if `self` could not go on
// running under it. `check_devices` is called, and may throw, if those have changed.
void reload_file(const Config& config, NodeId self,
                 const std::function<void(const Config&)>& check_devices);
// Hands the hall's roster to all copies of `config`.
void post_roster(const Config& config, const Roster& roster);
// Brings this copy up to date. False if it was.
bool adopt_roster(Config& config);

}  // namespace trainline
