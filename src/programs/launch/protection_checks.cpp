#include "launch/protection_checks.h"

#include <fmt/core.h>

#include <vector>

#include "catalog/layout.h"
#include "config/roster.h"
#include "control/log/quorum.h"

namespace trainline {

double parity_share(const Config& config, StorageSet nodes) {
  const RunSettings run{.shape = config.detector.shape,
                        .storage = config.hall.storage,
                        .redundancy = config.hall.redundancy,
                        .protection = roster_of(config).protection};
  const Layout layout = lay_out(run, nodes, TrainId{});
  return static_cast<double>(layout.parity.size()) / run.shape.modules;
}

std::string protection_text(const Config& config) {
  const Protection protection = roster_of(config).protection;
  return fmt::format(
      "A train is saved only if it can spare {} {}{}. Parity adds {:.0f}% to the storage links' "
      "load and to the disks'.",
      protection.floor.any, domain_name(protection.floor.of), protection.floor.any == 1 ? "" : "s",
      100 * parity_share(config, StorageSet::first(config.hall.storage)));
}

// They are judged as if they were storage nodes with a piece each, of which most are needed.
std::optional<std::string> shortfall_of_control(const Config& config) {
  const Roster hall = roster_of(config);
  Roster control;
  std::vector<StorageSet> votes;
  for (unsigned index = 0; index < config.hall.control; ++index) {
    control.members[storage_node(index)] = hall.members.at(control_node(index));
    votes.push_back(StorageSet::only(index));
  }
  control.settle();
  const Tolerance aim = hall.protection.aim;
  if (control.protection.losses_survived(aim.of, votes, votes.size() / 2 + 1) >= aim.any)
    return std::nullopt;
  return fmt::format(
      "runs are to survive the loss of {} {}{}, but that could take half of the control nodes, "
      "which stops verdicts",
      aim.any, domain_name(aim.of), aim.any == 1 ? "" : "s");
}

std::optional<std::string> shortfall_of_storage(const Config& config) {
  const Quorum quorum = quorum_of(config, Catalog{});
  const Tolerance aim = quorum.protection.aim;
  const Tolerance floor = quorum.protection.floor;
  std::vector<StorageSet> copies;
  for (const unsigned node : quorum.voters.members()) copies.push_back(StorageSet::only(node));
  const bool records_on =
      quorum.protection.domains(floor.of, quorum.voters).size() > aim.any + floor.any;
  if (floor.of == Domain::node || !records_on ||
      quorum.protection.losses_survived(aim.of, copies, quorum.to_confirm()) >= aim.any) {
    return std::nullopt;
  }
  return fmt::format(
      "The loss of {} could leave fewer than the {} storage nodes that must copy each change. "
      "Trains would be saved, but starts and other changes would exit with 4 until the lost nodes "
      "are back or written off.",
      aim.text(), quorum.to_confirm());
}

}  // namespace trainline
