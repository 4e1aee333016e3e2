#pragma once

#include <cstdint>

// How nodes tell that they have one and the same file. A file has several identities, each of which
// is a hash, with its kind in the last two bits.
namespace trainline {

enum class IdentityKind : std::uint8_t {
  plain = 0,  // Equal ones are of the same file.
  // Equal disks give equal inodes, so these count only between a server and its client.
  on_own_disk = 2,
  over_the_network = 3,
};

constexpr std::uint64_t file_identity(std::uint64_t hash, IdentityKind kind) {
  return (hash << 2U) | static_cast<std::uint64_t>(kind);
}

// The one that another node has among those of the same file.
constexpr std::uint64_t counterpart_of(std::uint64_t identity) {
  return (identity & 2U) != 0 ? identity ^ 1U : identity;
}

}  // namespace trainline
