#include "config/buffer_memory.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>

#include "config/addresses.h"

namespace trainline {

std::uint64_t usable_memory() {
  auto memory = static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  const auto keep_within = [&](const std::filesystem::path& file) {
    if (std::uint64_t limit = 0; std::ifstream(file) >> limit) memory = std::min(memory, limit);
  };
  // Each line is ID:CONTROLLERS:PATH. Version 2 names no controllers. Any parent may set a limit.
  std::ifstream groups("/proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(groups, id, ':') &&
                                          std::getline(groups, controllers, ':') &&
                                          std::getline(groups, path);) {
    if (!controllers.empty() && controllers != "memory") continue;
    std::filesystem::path group = "/sys/fs/cgroup/" + controllers;
    const char* const file = controllers.empty() ? "memory.max" : "memory.limit_in_bytes";
    keep_within(group / file);
    for (const auto& name : std::filesystem::path(path).relative_path()) {
      keep_within((group /= name) / file);
    }
  }
  return memory;
}

std::uint64_t affordable_buffer(const Config& config, NodeId frontend, std::uint64_t memory) {
  unsigned others = 0;
  bool has_large_neighbours = false;
  for (const NodeId node : config.nodes()) {
    if (node == frontend || !same_host(config, node, frontend)) continue;
    others += node.role == Role::frontend ? 1 : 0;
    has_large_neighbours |= node.role == Role::builder || node.role == Role::storage;
  }
  const std::uint64_t share = memory / (has_large_neighbours ? 4 : 2) / (others + 1);
  // A detector that sends for itself has its last `buffer_s` of raw frames kept beside the buffer.
  const DetectorConfig& detector = config.detector_numbered(detector_of(frontend));
  const std::uint64_t raw_frames =
      detector.gives_train_ids() ? detector.slots() * detector.shape.fragment_bytes() : 0;
  return share - std::min(share, raw_frames);
}

Config with_buffer_for(Config config, NodeId self) {
  if (self.role == Role::frontend) {
    const unsigned number = detector_of(self);
    (number == 0 ? config.detector : config.further.at(number - 1).detector).affordable_bytes =
        affordable_buffer(config, self, usable_memory());
  }
  return config;
}

}  // namespace trainline
