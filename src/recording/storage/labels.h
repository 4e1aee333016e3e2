#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>

#include "catalog/identity.h"
#include "catalog/keys.h"
#include "catalog/run.h"

namespace trainline {

// Labels say whose a folder is. They travel with the data, wherever an operator puts it.

// Drawn at random when a storage node first labels a folder.
enum class DiskId : std::uint64_t {};

// A node that began with an empty folder may have had pieces of earlier trains in another.
struct BlankUntil {
  RunId run{};  // The newest at that time. RunId{} if there was none, or the folder was not empty.
  WallTime time{};
  bool operator==(const BlankUntil&) const = default;
};

// Of a storage node's whole folder.
struct DiskLabel {
  HallId hall{};
  std::uint32_t node = 0;
  DiskId disk{};
  BlankUntil blank_until;
  bool operator==(const DiskLabel&) const = default;
};

// What is at the path of a node's folder now.
struct Mount {
  std::optional<DiskLabel> label;  // None if the folder is new, or from before labels.
  std::uint64_t place = 0;         // Changes when another folder, even a copy, takes the path.
  bool operator==(const Mount&) const = default;
};

constexpr bool is_of_train(Part part) {
  return part.kind == Part::Kind::module || part.kind == Part::Kind::parity;
}

// Of one run's folder.
struct RunLabel {
  HallId hall{};
  RunUid run{};
  TrainId first{};
  std::uint32_t trains_per_file = 0;  // Counted in IDs, with those between trains.

  // Whether this run could have stored the piece. Ledgers and constants name no train, so they fit.
  [[nodiscard]] bool fits(const PieceKey& key) const {
    return !is_of_train(key.part) || (key.train >= first && trains_per_file != 0 &&
                                      (key.train - first) / trains_per_file == key.range.index);
  }
  bool operator==(const RunLabel&) const = default;
};

inline RunLabel label_of(HallId hall, const Run& run) {
  return {hall, run.uid, run.first, run.settings.trains_per_file * run.settings.beat.step};
}

// As people see an identity, in labels and in messages.
template <class Identity>
std::string in_hex(Identity identity) {
  return fmt::format("{:016x}", raw(identity));
}

// Thrown instead of using a folder or file that is somebody else's. The disk itself is well.
class Unrecognised : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace trainline
