#include "device_server/tenure.h"

namespace trainline::devices {

Tenure::Tenure(std::string server, Incarnation incarnation, const Directory& directory)
    : server_(std::move(server)),
      directory_(directory),
      claim_{incarnation, std::nullopt, directory.allotments(), directory.device_servers()} {}

std::optional<Conflict> Tenure::judge(const std::string& sender, const Claim& other) const {
  // Both sides work out the same order, whatever their clocks say.
  const auto rank = [](const Claim& claim) {
    return std::pair(claim.driving_since.value_or(WallTime::max()), claim.incarnation);
  };
  if (other.incarnation == claim_.incarnation || rank(other) < rank(claim_)) return std::nullopt;
  const bool same_plan =
      other.allotments == claim_.allotments && other.device_servers == claim_.device_servers;
  if (same_plan && sender != server_) return std::nullopt;

  const Directory theirs(other.allotments, other.device_servers);
  for (const Directory::Entry& mine : directory_.hosted_by(server_)) {
    const auto entry = theirs.locate(mine.name);
    if (entry && entry->server == sender) return Conflict{other.incarnation, mine.name};
  }
  return std::nullopt;
}

}  // namespace trainline::devices
