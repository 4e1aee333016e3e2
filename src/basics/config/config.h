#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/geometry.h"
#include "base/ids.h"
#include "base/source_spec.h"
#include "base/time.h"
#include "config/detector_config.h"
#include "config/hall_config.h"
#include "config/processing_config.h"

namespace trainline {

struct NetworkConfig {
  // The switch's queue for one port. Zero turns grants off, so that senders push at will.
  std::size_t port_queue_bytes = 256 << 10;
};

struct RecoveryConfig {
  Duration takeover = 300ms;      // Without progress, a train or piece goes to another node.
  Duration patience = 45s;        // A train that cannot be stored for this long is given up.
  Duration repair_after = 10s;    // A storage node that is silent for this long loses its share.
  Duration return_within = 600s;  // The same for one that was stopped on purpose.
  std::uint64_t scrub_bytes_per_s = 50'000'000;
};

struct ArchiveConfig {
  std::filesystem::path dir;  // Absolute once loaded. Empty if the hall has no archive.

  [[nodiscard]] bool exists() const { return !dir.empty(); }
};

struct DeviceGroup {
  std::string name;  // May contain "{n}".
  std::string device_class;
  unsigned count = 1;
  std::string options_json = "{}";  // The table's other keys, which its class checks.
};

// Whether runs store its devices' values.
bool is_recorded(const DeviceGroup& group);
// Equal for lists that record the same values, and 0 for one that records none.
std::uint32_t recording_fingerprint(const std::vector<DeviceGroup>& groups);

struct RosterBoard;

struct Config {
  std::filesystem::path file;
  HallConfig hall;
  std::map<NodeId, std::string> hosts;
  std::map<NodeId, std::string> racks;
  DetectorConfig detector;
  std::optional<Geometry> geometry;
  ProcessingConfig processing;
  NetworkConfig network;
  RecoveryConfig recovery;
  ArchiveConfig archive;
  std::vector<DeviceGroup> devices;
  std::vector<SourceSpec> sources;
  std::shared_ptr<RosterBoard> roster_board;  // See roster.h. Null unless it came from a file.
  unsigned roster_revision = 0;

  [[nodiscard]] unsigned count(Role role) const;
  [[nodiscard]] bool has(NodeId node) const { return node.index < count(node.role); }
  [[nodiscard]] std::vector<NodeId> nodes() const;
  [[nodiscard]] std::filesystem::path node_dir(NodeId node) const;
};

}  // namespace trainline
