#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/beat.h"
#include "base/geometry.h"
#include "base/ids.h"
#include "base/shape.h"
#include "base/time.h"
#include "base/tuning.h"

namespace trainline {

struct HallConfig {
  std::filesystem::path data_dir = "data";        // Absolute once loaded.
  std::filesystem::path secrets_dir = "secrets";  // Absolute once loaded.
  unsigned base_port = 7400;
  unsigned builders = 40;
  unsigned storage = 8;
  unsigned control = 3;
  unsigned device_servers = 12;
  bool redundancy = true;
  std::uint64_t builder_memory_bytes = 16'000'000'000;
  std::uint64_t storage_memory_bytes = 2'000'000'000;  // For pieces on their way to disk.
  unsigned trains_per_file = 256;
  std::uint64_t device_history_bytes = 2'000'000'000;  // On each device server.
  std::string id;  // Any text that tells this hall from others. See fingerprint.h.
  // What a storage node leaves free on its disk. If unset, launch/spare_room.h works it out.
  std::optional<std::uint64_t> keep_free_bytes;
  // Absolute and sorted once loaded. If there are any, storage nodes keep their runs in DISK/NODE.
  std::vector<std::filesystem::path> disks;
  std::vector<std::uint32_t> users;  // By ID. Those who share a hall on one machine with its owner.
};

// A readout fault that the source acts out on every train whose ID is a multiple of `every`.
struct Glitch {
  enum class Kind : std::uint8_t { short_train, id_zero, id_repeat, id_back, id_jump };
  Kind kind{};
  unsigned module = 0;
  unsigned every = 10;
};

struct UdpConfig {
  enum class TrainIdType : std::uint8_t {
    integer,
    floating,
    frame_number,
    unstated,  // Integers, or frame numbers until a packet has had an ID.
  };
  // How a module names itself in its packets. With two ports, this is the first.
  struct Sender {
    std::uint16_t module_id = 0;
    std::uint16_t row = 0;
    std::uint16_t column = 0;
    auto operator<=>(const Sender&) const = default;
  };
  std::string host;          // To receive on. Empty: where the front-end listens for the hall.
  unsigned port = 50004;     // Module 0's.
  unsigned second_port = 0;  // For the second half of each frame. 0 if there is none.
  TrainIdType train_id = TrainIdType::unstated;
  std::vector<Sender> senders;  // By module. Empty: their IDs or positions give their numbers.

  [[nodiscard]] unsigned ports() const { return second_port == 0 ? 1 : 2; }
  // `half` is 0 or 1. Neighbouring ports for module 0 mean PSI's numbering, in steps of two.
  [[nodiscard]] unsigned port_of(unsigned module, unsigned half) const {
    const bool in_pairs = ports() == 2 && (second_port == port + 1 || port == second_port + 1);
    return (half == 0 ? port : second_port) + module * (in_pairs ? 2 : 1);
  }
};

struct DetectorConfig {
  enum class Source : std::uint8_t { synthetic, replay, udp, plugin };
  enum class Scene : std::uint8_t { sparse, bright, noise };
  std::string name{kDefaultDetectorName};
  Shape shape;
  Beat beat;
  Duration buffer = 2s;
  Source source = Source::synthetic;
  std::string replay_file;  // Absolute once loaded; "{module}" is still in it.
  std::string replay_dataset = "/data";
  std::uint64_t seed = 1;       // Of the synthetic detector.
  Scene scene = Scene::sparse;  // What it sees while its shutter is open.
  std::vector<Glitch> glitches;
  // If a motor is named, synthetic hits are likeliest when it is at `sample_position`.
  std::string sample_motor;
  double sample_position = 0;
  double sample_width = 1;     // The standard deviation of the peak.
  bool sample_pumped = false;  // Only the frames at even positions can be hits.

  UdpConfig udp;
  std::filesystem::path plugin;  // Absolute once loaded.
  std::string plugin_options_json = "{}";

  // If not, the IDs follow the clock.
  [[nodiscard]] bool gives_train_ids() const {
    return source == Source::udp || source == Source::plugin;
  }
  // How many fragments a front-end holds.
  [[nodiscard]] std::size_t slots() const;
};

struct StageConfig {
  std::string name;
  std::filesystem::path plugin;     // Absolute once loaded.
  std::string options_json = "{}";  // The table's other keys, which the stage reads.
};

struct ProcessingConfig {
  Conversion conversion;
  // Its ADU a photon are a real detector's default, and a run's wavelength replaces them.
  bool follows_wavelength = false;
  std::filesystem::path gain_file;  // Absolute once loaded. Empty: every gain is 1.
  std::string gain_dataset = "/gain";
  // Reads that file as (modules, rows, cols), or throws. Set only on storage nodes that have one.
  std::function<std::vector<float>()> read_gain;
  Duration stage_deadline = 500ms;
  std::vector<StageConfig> stages;
};

struct NetworkConfig {
  // The switch's queue for one port. Zero turns grants off, so that senders push at will.
  std::size_t port_queue_bytes = 256 << 10;
};

struct RecoveryConfig {
  Duration takeover = 300ms;    // Without progress, a train or piece goes to another node.
  Duration patience = 45s;      // A train that cannot be stored for this long is given up.
  Duration repair_after = 10s;  // A storage node that is silent for this long loses its share.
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
  DetectorConfig detector;
  std::optional<Geometry> geometry;
  ProcessingConfig processing;
  NetworkConfig network;
  RecoveryConfig recovery;
  ArchiveConfig archive;
  std::vector<DeviceGroup> devices;
  std::shared_ptr<RosterBoard> roster_board;  // See roster.h. Null unless it came from a file.
  unsigned roster_revision = 0;

  [[nodiscard]] unsigned count(Role role) const;
  [[nodiscard]] bool has(NodeId node) const { return node.index < count(node.role); }
  [[nodiscard]] std::vector<NodeId> nodes() const;
  [[nodiscard]] std::filesystem::path node_dir(NodeId node) const;
};

}  // namespace trainline
