#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/protection.h"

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
  std::optional<Tolerance> survive;  // If these are not given, base/roster.h works them out.
  std::optional<Tolerance> at_least;
  std::uint64_t builder_memory_bytes = 16'000'000'000;
  std::uint64_t storage_memory_bytes = 2'000'000'000;  // For pieces on their way to disk.
  unsigned trains_per_file = 256;
  unsigned block_trains = 1;  // It has no key, and follows from the rest (block_length.h).
  std::uint64_t device_history_bytes = 2'000'000'000;  // On each device server.
  std::string id;  // Any text that tells this hall from others. See fingerprint.h.
  // What a storage node leaves free on its disk. If unset, launch/spare_room.h works it out.
  std::optional<std::uint64_t> keep_free_bytes;
  // Absolute and sorted once loaded. If there are any, storage nodes keep their runs in DISK/NODE.
  std::vector<std::filesystem::path> disks;
  std::vector<std::uint32_t> users;  // By ID. Those who share a hall on one machine with its owner.
  // Nodes of one machine pass frames through shared memory, which takes less CPU than TCP. It is
  // off until the whole fault suite and a full hall have run with it. Turn it on for a server that
  // runs several roles and is short of CPU. See journal/shared-memory.md.
  bool shared_memory = true;
};

}  // namespace trainline
