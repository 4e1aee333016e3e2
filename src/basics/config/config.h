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

struct SparesConfig {
  std::vector<std::string> hosts;
  std::filesystem::path redirect;  // A program. Empty if the detector needs none.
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

// One of the [[sources]] that has front-ends and builders of its own.
struct FurtherDetector {
  DetectorConfig detector;
  std::optional<Geometry> geometry;
  ProcessingConfig processing;
  unsigned builders = 2;
  unsigned trains_per_file = 256;
  unsigned block_trains = 1;
  bool required = false;  // A train that lacks it is partial.
};

struct RosterBoard;

struct Config {
  std::filesystem::path file;
  HallConfig hall;
  std::map<NodeId, std::string> hosts;
  std::map<NodeId, std::string> racks;
  std::map<NodeId, std::string> stand_ins;  // As in the roster. They overrule `hosts`.
  SparesConfig spares;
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
  std::vector<FurtherDetector> further;  // Detectors number 1, 2 and so on.
  unsigned detector_number = 0;          // In a view, whose it is.

  // With front-ends and builders, those of one detector.
  [[nodiscard]] unsigned count(Role role, unsigned of_detector = 0) const;
  [[nodiscard]] bool has(NodeId node) const {
    return within_detector(node).index < count(node.role, detector_of(node));
  }
  [[nodiscard]] unsigned detectors() const { return further.size() + 1; }
  [[nodiscard]] const DetectorConfig& detector_numbered(unsigned number) const {
    return number == 0 ? detector : further.at(number - 1).detector;
  }
  // The hall as if it had only this detector, whose nodes are numbered from 0. It has no ports for
  // those.
  [[nodiscard]] Config view_of(unsigned number) const;
  // Likewise for the detector of a run. If the hall no longer has it, it has no geometry.
  [[nodiscard]] Config view_for(DetectorId id) const;
  // Brings a further detector's view up to date with the hall's roster.
  void follow(const Config& whole);
  // The detector's number. Nothing if the hall has none of this name.
  [[nodiscard]] std::optional<unsigned> number_of(std::string_view detector_name) const;
  // The name that the whole hall has for a node of this view.
  [[nodiscard]] std::string name_of(NodeId node) const {
    return node_name(within_hall(node, detector_number));
  }
  [[nodiscard]] std::vector<NodeId> nodes() const;
  [[nodiscard]] std::filesystem::path node_dir(NodeId node) const;
};

// Adds up what `figure` gives for each detector's view.
std::uint64_t sum_over_detectors(const Config& config, const auto& figure) {
  std::uint64_t sum = figure(config);
  for (unsigned number = 1; number < config.detectors(); ++number) {
    sum += figure(config.view_of(number));
  }
  return sum;
}

}  // namespace trainline
