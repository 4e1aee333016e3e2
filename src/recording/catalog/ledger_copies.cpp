#include "catalog/ledger_copies.h"

#include <algorithm>
#include <array>
#include <tuple>
#include <vector>

namespace trainline {
namespace {

constexpr std::uint64_t kFewestLedgerCopies = 6;
constexpr std::uint64_t kFrameBytesPerLedgerByte = 100;

// Each run ranks the nodes in an order of its own.
std::uint64_t lot_of(RunId run, unsigned node) {
  constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  std::uint64_t lot = std::uint64_t{raw(run)} << 16U | node;
  for (int round = 0; round < 3; ++round) lot = (lot ^ lot >> 29U) * kGoldenRatio + 1;
  return lot;
}

// By node: the domain of this kind that it is in.
std::array<StorageSet, StorageSet::kCapacity> domain_by_node(const Protection& protection,
                                                             Domain kind, StorageSet nodes) {
  std::array<StorageSet, StorageSet::kCapacity> domains{};
  for (const StorageSet domain : protection.domains(kind, nodes)) {
    for (const unsigned node : domain.members()) domains[node] = domain;
  }
  return domains;
}

}  // namespace

std::uint8_t choose_ledger_copies(const Run& run, std::uint32_t range, StorageSet nodes) {
  std::uint64_t frame_bytes = 0;
  const auto end = run.verdicts.upper_bound(run.range_last(range));
  for (auto it = run.verdicts.lower_bound(run.range_first(range)); it != end; ++it) {
    frame_bytes += stored_bytes(it->second);
  }
  const std::uint64_t ledger_bytes = std::max<std::uint64_t>(run.placement(range)->ledger.size, 1);
  const std::uint64_t copies =
      std::max(kFewestLedgerCopies, frame_bytes / kFrameBytesPerLedgerByte / ledger_bytes);
  return copies < nodes.size() ? static_cast<std::uint8_t>(copies) : 0;
}

StorageSet ledger_holders(RunId run, const Protection& protection, StorageSet nodes,
                          unsigned copies) {
  if (copies == 0) return nodes;
  copies = std::max(copies, 2 * (protection.aim.any + 1U));
  for (const Tolerance aim : protection.further_aims) copies = std::max(copies, 2 * (aim.any + 1U));
  if (copies >= nodes.size()) return nodes;

  const auto machines = domain_by_node(protection, Domain::machine, nodes);
  const auto racks = domain_by_node(protection, Domain::rack, nodes);
  StorageSet holders;
  while (holders.size() < copies) {
    holders.insert(std::ranges::min((nodes - holders).members(), {}, [&](unsigned node) {
      return std::tuple((machines[node] & holders).size(), (racks[node] & holders).size(),
                        lot_of(run, node));
    }));
  }
  return holders;
}

StorageSet ledger_holders(const Run& run, const Placement& placement) {
  return ledger_holders(run.id,
                        placement.protection ? *placement.protection : run.settings.protection,
                        placement.nodes, placement.ledger_copies);
}

}  // namespace trainline
