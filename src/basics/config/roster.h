#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <string>

#include "config/config.h"

namespace trainline {

// The part of a configuration that may change while the hall runs: its nodes, and where they are.
struct Roster {
  unsigned builders = 0;
  unsigned storage = 0;
  unsigned control = 0;
  std::map<NodeId, std::string> hosts;

  // Equal for equal rosters, on any machine.
  [[nodiscard]] std::string fingerprint() const;
  bool operator==(const Roster&) const = default;
};

Roster roster_of(const Config& config);

// Shared by all copies of one loaded configuration, each of which belongs to one thread.
struct RosterBoard {
  std::mutex mutex;
  Roster newest;
  std::atomic<unsigned> revision = 0;
};

// Reads the file again and posts its roster for all copies of `config`. Throws ConfigError if
// `self` could not go on running under it.
void reload_roster(const Config& config, NodeId self);
Roster newest_roster(const Config& config);
// Brings this copy up to date. False if it was.
bool adopt_roster(Config& config);

}  // namespace trainline
