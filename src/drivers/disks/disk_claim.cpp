#include "disks/disk_claim.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <string>
#include <system_error>

#include "files/part_file.h"
#include "storage/labels.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

fs::path path_of(const fs::path& disk, unsigned node) {
  return disk / node_name(storage_node(node)) / "claim.json";
}

Json claim_of(HallId hall, unsigned node, std::uint64_t number) {
  return {{"hall", in_hex(hall)}, {"node", node_name(storage_node(node))}, {"number", number}};
}

// 0 if it has made none.
std::uint64_t number_of(const fs::path& disk, HallId hall, unsigned node) {
  const std::optional<FileStamp> stamp = stamp_of(path_of(disk, node));
  if (!stamp) return 0;
  std::ifstream file(path_of(disk, node));  // From the page cache, as it is read so often.
  std::string text(std::min(stamp->size, kPage), '\0');
  if (!file.read(text.data(), std::ssize(text))) {
    throw std::system_error(EIO, std::generic_category(), path_of(disk, node));
  }
  Json claim = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!claim.is_object() || !claim["number"].is_number_unsigned()) return 0;
  const auto number = claim["number"].get<std::uint64_t>();
  return claim == claim_of(hall, node, number) ? number : 0;
}

}  // namespace

std::optional<unsigned> owner_of_disk(const fs::path& disk, HallId hall, StorageSet nodes) {
  std::optional<unsigned> owner;
  std::uint64_t highest = 0;
  for (const unsigned node : nodes.members()) {
    try {
      if (const std::uint64_t number = number_of(disk, hall, node); number > highest) {
        highest = number;
        owner = node;
      }
    } catch (const std::system_error&) {
      // Its node cannot use that folder either, but a fault must not make the disk free to take.
      if (!owner) owner = node;
    }
  }
  return owner;
}

void claim_disk(const fs::path& disk, HallId hall, unsigned node) try {
  std::uint64_t highest = 0;
  for (unsigned other = 0; other < StorageSet::kCapacity; ++other) {
    try {
      highest = std::max(highest, number_of(disk, hall, other));
    } catch (const std::system_error&) {
      continue;
    }
  }
  write_text_file(path_of(disk, node), claim_of(hall, node, highest + 1).dump(2) + "\n");
} catch (const std::system_error& error) {
  if (!means_full(error.code())) throw;
}

}  // namespace trainline
