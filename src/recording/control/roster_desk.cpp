#include "control/roster_desk.h"

#include <algorithm>
#include <vector>

#include "config/roster.h"

namespace trainline {
namespace {

constexpr Duration kLookEvery = 200ms;
constexpr Duration kLookAgainAfter = 50ms;  // While the roster is not current.

unsigned control_nodes_in_service(const Roster& roster) {
  return std::ranges::count_if(roster.members, [](const auto& it) {
    return it.first.role == Role::control && it.second.duty <= Duty::draining;
  });
}

}  // namespace

void RosterDesk::on_link(NodeId peer, bool up) {
  told_.erase(peer);
  if (up) tell(peer, told_[peer]);
}

void RosterDesk::on_tick() {
  const Roster& agreed = keeper_.catalog().roster();
  if (host_.now() < look_at_ && agreed.revision == seen_revision_) return;
  seen_revision_ = agreed.revision;
  Roster own = roster_in_file(config_);
  in_file_ = own.fingerprint();
  news_.reset();
  if (keeper_.writable() && is_read_by_most(agreed)) {
    news_ = {keeper_.catalog().identity(), agreed};
    for (auto& [peer, told] : told_) tell(peer, told);
  } else if (keeper_.writable() && (agreed.revision == 0 || is_read_by_most(own))) {
    own.revision = agreed.revision + 1;
    keeper_.propose({SetRoster{std::move(own)}});
  }
  look_at_ = host_.now() + (news_ ? kLookEvery : kLookAgainAfter);
}

// Control nodes that the file adds have not started yet, and those that it drops may have stopped.
bool RosterDesk::is_read_by_most(const Roster& roster) const {
  const std::uint64_t wanted = roster.fingerprint();
  std::vector<std::uint64_t> files{in_file_};
  for (const NodeId node : view_.up(Role::control)) {
    if (node != host_.self()) files.push_back(view_.peer(node).report.control.roster_in_file);
  }
  const std::size_t voters =
      std::min(roster.count(Role::control), control_nodes_in_service(keeper_.catalog().roster()));
  const std::size_t readers = std::ranges::count(files, wanted);
  return 2 * readers > std::max(voters, files.size());
}

void RosterDesk::tell(NodeId peer, Version& told) {
  if (!news_) return;
  const Version version{news_->identity, news_->roster.revision};
  if (std::exchange(told, version) != version) host_.send(peer, *news_);
}

}  // namespace trainline
