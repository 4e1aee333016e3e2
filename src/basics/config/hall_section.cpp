#include "config/hall_section.h"

#include <fmt/format.h>
#include <pwd.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "config/addresses.h"
#include "config/protection_section.h"
#include "config/units.h"

namespace trainline {

namespace {

namespace fs = std::filesystem;

std::vector<fs::path> read_disks(Section& section, const fs::path& folder) {
  constexpr std::size_t kMostDisks = 64;
  std::vector<fs::path> disks = section.paths("disks");
  for (fs::path& disk : disks) disk = (folder / disk / "").lexically_normal().parent_path();
  std::ranges::sort(disks);
  if (const auto twice = std::ranges::adjacent_find(disks); twice != disks.end()) {
    section.fail("disks", fmt::format("lists {} twice", twice->string()));
  }
  if (disks.size() > kMostDisks) {
    section.fail("disks", fmt::format("may list at most {} disks", kMostDisks));
  }
  return disks;
}

std::vector<uid_t> read_users(Section& section) {
  std::vector<uid_t> users;
  for (const std::string& name : section.names("users")) {
    uid_t& user = users.emplace_back();
    const auto [end, error] = std::from_chars(name.data(), name.data() + name.size(), user);
    if (error == std::errc{} && *end == '\0') continue;
    passwd entry{};
    passwd* found = nullptr;
    std::array<char, 16384> texts{};
    ::getpwnam_r(name.c_str(), &entry, texts.data(), texts.size(), &found);
    if (found == nullptr) section.fail("users", fmt::format("this machine has no user {}", name));
    user = entry.pw_uid;
  }
  return users;
}

}  // namespace

void read_hall(Section& section, const fs::path& folder, HallConfig& hall) {
  hall.data_dir = (folder / section.path("data_dir").value_or(hall.data_dir)).lexically_normal();
  hall.secrets_dir = (folder / section.path("secrets_dir").value_or(hall.secrets_dir) / "")
                         .lexically_normal()
                         .parent_path();
  hall.disks = read_disks(section, folder);
  hall.users = read_users(section);
  section.read("base_port", hall.base_port, 1024, 65536 - kHallPorts);
  section.read("builders", hall.builders, 1, kMaxBuilders);
  section.read("storage", hall.storage, 1, kMaxStorage);
  section.read("control", hall.control, 1, kMaxControl);
  section.read("device_servers", hall.device_servers, 0, kMaxDeviceServers);
  hall.redundancy = section.flag("redundancy").value_or(hall.redundancy);
  hall.shared_memory = section.flag("shared_memory").value_or(hall.shared_memory);
  read_tolerances(section, hall);
  read_bytes(section, "builder_memory_gb", hall.builder_memory_bytes, kGiga, 1e-6, 1e5);
  read_bytes(section, "storage_memory_gb", hall.storage_memory_bytes, kGiga, 1e-6, 1e5);
  read_bytes(section, "device_history_gb", hall.device_history_bytes, kGiga, 1e-3, 1e5);
  hall.id = section.text("id").value_or("");
  read_bytes(section, "keep_free_gb", hall.keep_free_bytes, kGiga, 0, 1e6);
  section.read("trains_per_file", hall.trains_per_file, 1, kMostTrainsPerFile);
  section.refuse_unread();

  const auto need = [&](std::string_view key, unsigned count, unsigned least) {
    if (!hall.redundancy || count >= least) return;
    section.fail(key, fmt::format("redundancy needs at least {} {} nodes, but there {}; add nodes, "
                                  "or set redundancy = false and accept that one failure can "
                                  "lose data",
                                  least, key, count == 1 ? "is 1" : fmt::format("are {}", count)));
  };
  need("storage", hall.storage, 2);
  need("control", hall.control, 3);
}

}  // namespace trainline
