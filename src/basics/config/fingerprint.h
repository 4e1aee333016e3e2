#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "config/config.h"

namespace trainline {

// Says which hall a node or a broker belongs to, so that nobody uses a second hall that merely has
// the same ports. It guards against mistakes on one machine. A hall of several hosts is known by
// its secrets instead (security/credentials.h).
struct HallFingerprint {
  std::uint64_t id = 0;      // A hash of hall.id, which copies of the configuration share.
  std::uint64_t path = 0;    // A hash of data_dir's name, which outlasts the folder.
  std::uint64_t folder = 0;  // Of the folder itself, under any name. 0 if there is none.

  static HallFingerprint of(const Config& config);
  // As one word, and back.
  [[nodiscard]] std::string text() const;
  static std::optional<HallFingerprint> parse(std::string_view text);
};

// How the cause of a failed call begins if another hall answers.
inline constexpr std::string_view kAnotherHall = "another hall answers on these ports";

// What a caller expects of one node. Making it looks at the disk; asking it does not.
class ExpectedHall {
 public:
  ExpectedHall(const Config& config, NodeId peer);

  // Why whoever answered with this fingerprint is not that node. Empty if it is.
  [[nodiscard]] std::string objection_to(const HallFingerprint& theirs) const;

 private:
  HallFingerprint own_;
  std::filesystem::path file_;
  std::filesystem::path peer_folder_;  // Empty if the peer has none under this data_dir.
};

}  // namespace trainline
