#include "base/roster.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <numeric>
#include <ranges>
#include <vector>

namespace trainline {
namespace {

// With fewer, parity for a second loss would add more than a quarter to the beam.
constexpr std::size_t kDomainsForTwoLosses = 10;

// A machine that is in no rack counts as one.
std::vector<StorageSet> domains_of(const Roster& roster, Domain kind) {
  std::vector<StorageSet> domains;
  std::map<std::string, std::size_t> by_name;
  for (const auto& [node, member] : roster.members) {
    if (node.role != Role::storage) continue;
    const bool by_rack = kind == Domain::rack && !member.rack.empty();
    const auto [named, is_new] =
        by_name.try_emplace(by_rack ? "rack " + member.rack : member.host, domains.size());
    if (is_new) domains.emplace_back();
    domains[named->second].insert(node.index);
  }
  return domains;
}

// Not a machine if one has most of the nodes, since the few others would need a copy of the beam.
Tolerance usual_aim(const std::vector<StorageSet>& machines, unsigned nodes) {
  const bool is_lopsided =
      std::ranges::any_of(machines, [nodes](StorageSet it) { return 2 * it.size() > nodes; });
  const std::size_t domains = is_lopsided ? nodes : machines.size();
  return {static_cast<std::uint8_t>(domains >= kDomainsForTwoLosses ? 2 : 1),
          is_lopsided ? Domain::node : Domain::machine};
}

// The most domains of `kind` that this loss can take from these nodes.
unsigned most_taken(const Protection& protection, Tolerance loss, Domain kind, StorageSet nodes) {
  std::vector<unsigned> sizes;
  for (const StorageSet domain : protection.domains(loss.of, nodes)) {
    sizes.push_back(protection.domains(kind, domain).size());
  }
  std::ranges::sort(sizes, std::greater{});
  sizes.resize(loss.any);
  return std::reduce(sizes.begin(), sizes.end());
}

// The highest with which the hall goes on recording after the loss that it aims to survive.
Tolerance usual_floor(const Protection& protection, StorageSet nodes) {
  const Tolerance aim = protection.aim;
  for (const Domain kind : {Domain::rack, Domain::machine, Domain::node}) {
    if (kind > aim.of) continue;
    const auto left =
        std::ssize(protection.domains(kind, nodes)) - most_taken(protection, aim, kind, nodes);
    if (left >= 2)
      return {static_cast<std::uint8_t>(std::min<std::int64_t>(aim.any, left - 1)), kind};
  }
  return {1, Domain::node};
}

}  // namespace

void Roster::settle() {
  protection = {{}, {}, domains_of(*this, Domain::machine), domains_of(*this, Domain::rack)};
  if (!redundancy) return;
  protection.aim = survive.value_or(usual_aim(protection.machines, count(Role::storage)));
  protection.floor = at_least.value_or(usual_floor(protection, storage()));
  if (!protection.aim.covers(protection.floor)) protection.aim = protection.floor;
}

unsigned Roster::count(Role role) const {
  return std::ranges::count_if(members | std::views::keys, [role](NodeId node) {
    return node.role == role && detector_of(node) == 0;
  });
}

Duty Roster::duty_of(NodeId node) const {
  const auto found = members.find(node);
  return found == members.end() ? Duty::gone : found->second.duty;
}

std::map<NodeId, std::string> Roster::stand_ins() const {
  std::map<NodeId, std::string> all;
  for (const auto& [node, member] : members) {
    if (!member.spare.empty()) all[node] = member.spare;
  }
  return all;
}

std::optional<NodeId> Roster::frontend_on(const std::string& host) const {
  for (const auto& [node, member] : members) {
    if (node.role == Role::frontend && member.present_host() == host) return node;
  }
  return std::nullopt;
}

StorageSet Roster::storage() const {
  StorageSet nodes;
  for (auto it = members.lower_bound(storage_node(0));
       it != members.end() && it->first.role == Role::storage; ++it) {
    if (it->second.duty <= Duty::draining) nodes.insert(it->first.index);
  }
  return nodes;
}

StorageSet Roster::awaited_storage() const {
  StorageSet nodes;
  for (const unsigned node : storage().members()) {
    if (members.at(storage_node(node)).has_never_run) nodes.insert(node);
  }
  return nodes;
}

unsigned Roster::most_lost() const {
  return most_taken(protection, protection.floor, Domain::node, storage());
}

std::uint64_t Roster::fingerprint() const {
  std::string text = fmt::format("{}\n{}\n{}\n", redundancy, survive.value_or(Tolerance{}).text(),
                                 at_least.value_or(Tolerance{}).text());
  for (const auto& [node, member] : members) {
    text += fmt::format("{}\n{}\n{}\n", node_name(node), member.host, member.rack);
  }
  return XXH3_64bits(text.data(), text.size()) | 1U;
}

}  // namespace trainline
