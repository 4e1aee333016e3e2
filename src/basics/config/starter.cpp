#include "config/starter.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <random>
#include <sstream>

#include "config/config.h"

namespace trainline {
namespace {

constexpr std::string_view kText =
    R"(# A Trainline hall. Every key has a default; configuration.md in the manual lists them all.
# Check this machine with `trainline doctor`, then start it with `trainline up --detach`.

[hall]
# Tells this hall from another on the same ports. Copies of this file share it.
id = "{id}"
# Relative to this file. A node keeps all that it stores in data_dir/NODE.
data_dir = {data_dir}
# The hall uses the 2,000 ports from here up.
base_port = 7400
builders = {builders}
storage = {storage}
control = 3
# They run only if there are [[devices]].
device_servers = {device_servers}
# Saved trains survive the loss of any one node. It needs 2 storage and 3 control nodes.
redundancy = true
# The most that one builder reserves for trains.
builder_memory_gb = {builder_memory_gb}
# The most that one storage node holds on its way to disk.
storage_memory_gb = {storage_memory_gb}

[detector]
# Each module has a front-end.
modules = {modules}
frames_per_train = {frames}
rows = 512
cols = 128
train_rate_hz = 10
# A front-end holds at least this much beam, and more if slow links need it and memory allows.
# buffer_s = 2.0
# "synthetic", "replay" to play images from HDF5 files, "udp" to receive a JUNGFRAU's packets,
# or "plugin" for any other detector.
source = "synthetic"
# replay_file = "input/module{{module}}.h5"
# replay_dataset = "/data"

[processing]
# A real detector needs these, and detector.gain_stages, to count photons or to drop frames.
# Imported gains do for the first, and gain stages for the second.
# adu_per_photon = 66
# ceiling_adu = 16383
# gain_file = "gain.h5"

# A group of devices. The classes are "motor", "valve", "camera", "counter" and "detector".
# [[devices]]
# name = "HLS_EXP/MOTOR/{{n}}"
# class = "motor"
# count = 4

# Where each node runs. Without entries, all run on this machine, on loopback.
# With entries, every host needs a copy of secrets/node, which `trainline init --secrets` makes.
[hosts]
)";

std::string in_quotes(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter{toml::value<std::string>(text),
                              toml::format_flags::allow_unicode_strings};
  return out.str();
}

Config sized_for(unsigned machines) {
  Config config;
  HallConfig& hall = config.hall;
  if (machines == 0) {
    hall = {.builders = 4,
            .storage = 3,
            .device_servers = 1,
            .builder_memory_bytes = 500'000'000,
            .storage_memory_bytes = 250'000'000};
    config.detector.shape = {.modules = 4, .frames = 8};
    return config;
  }
  // Parity guards against the loss of one storage node, so no machine should have two.
  hall.storage = std::clamp(machines, 2U, hall.storage);
  hall.builders = std::clamp(machines, 2U, hall.builders);
  hall.device_servers = std::min(machines, hall.device_servers);
  return config;
}

}  // namespace

std::string starter_config(const std::string& data_dir, const std::vector<std::string>& hosts,
                           NodesPerHost each) {
  Config config = sized_for(hosts.size());
  HallConfig& hall = config.hall;
  if (each.builders != 0) hall.builders = each.builders * hosts.size();
  if (each.storage != 0) hall.storage = each.storage * hosts.size();
  const auto in_gb = [](std::uint64_t bytes) { return static_cast<double>(bytes) / 1e9; };
  std::string text =
      fmt::format(fmt::runtime(kText), fmt::arg("data_dir", in_quotes(data_dir)),
                  fmt::arg("id", fmt::format("{:08x}", std::random_device{}())),
                  fmt::arg("builders", hall.builders), fmt::arg("storage", hall.storage),
                  fmt::arg("device_servers", hall.device_servers),
                  fmt::arg("builder_memory_gb", in_gb(hall.builder_memory_bytes)),
                  fmt::arg("storage_memory_gb", in_gb(hall.storage_memory_bytes)),
                  fmt::arg("modules", config.detector.shape.modules),
                  fmt::arg("frames", config.detector.shape.frames));
  if (hosts.empty()) return text + "# frontend-0 = \"daq-fe00\"\n";

  // Device servers get hosts too, ready for the first devices.
  config.devices.emplace_back();
  std::size_t turn = 0;
  for (const NodeId node : config.nodes()) {
    const unsigned together = node.role == Role::builder   ? each.builders
                              : node.role == Role::storage ? each.storage
                                                           : 0;
    if (together > 1 && node.index % together != 0) continue;
    text += fmt::format("{}{} = {}\n", node_name(node),
                        together > 1 ? fmt::format("-{}", node.index + together - 1) : "",
                        in_quotes(hosts[turn++ % hosts.size()]));
  }
  return text;
}

}  // namespace trainline
