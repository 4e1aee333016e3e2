#include "base/protection.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>

namespace trainline {
namespace {

struct Holder {
  StorageSet nodes;
  unsigned pieces = 0;  // Of which it has a copy.
};

// Each piece as the holders that have a copy of it.
std::vector<IndexSet> by_holder(std::span<const StorageSet> pieces,
                                std::span<const Holder> holders) {
  std::vector<IndexSet> found(pieces.size());
  for (std::size_t piece = 0; piece < pieces.size(); ++piece) {
    for (unsigned holder = 0; holder < holders.size(); ++holder) {
      if (!(pieces[piece] & holders[holder].nodes).empty()) found[piece].insert(holder);
    }
  }
  return found;
}

// Whether the loss of `more` holders can leave more than `spare` of these pieces with none.
// The holders of a piece have equal shares of it, and no loss destroys more than its shares. That
// bound keeps the search short where pieces have many copies.
// NOLINTNEXTLINE(misc-no-recursion): no deeper than Tolerance::kMost.
bool can_destroy(std::vector<IndexSet> pieces, unsigned spare, unsigned more) {
  constexpr unsigned kWhole = 840;  // Every number up to 8 divides it.
  static_assert(Tolerance::kMost <= 8);
  const unsigned destroyed = std::erase(pieces, IndexSet{});
  if (destroyed > spare) return true;
  spare -= destroyed;
  std::erase_if(pieces, [more](IndexSet holders) { return holders.size() > more; });
  while (pieces.size() > spare) {
    std::array<unsigned, IndexSet::kCapacity> shares{};
    for (const IndexSet holders : pieces) {
      for (const unsigned holder : holders.members()) shares[holder] += kWhole / holders.size();
    }
    const unsigned fullest = std::ranges::max_element(shares) - shares.begin();
    std::ranges::nth_element(shares, shares.begin() + more, std::greater{});
    if (std::reduce(shares.begin(), shares.begin() + more) / kWhole <= spare) break;
    std::vector<IndexSet> after_its_loss = pieces;
    for (IndexSet& holders : after_its_loss) holders = holders - IndexSet::only(fullest);
    if (can_destroy(std::move(after_its_loss), spare, more - 1)) return true;
    std::erase_if(pieces, [fullest](IndexSet holders) { return holders.contains(fullest); });
  }
  return false;
}

Tolerance nearest(const Protection& protection, Tolerance aim, Tolerance floor, StorageSet nodes) {
  Tolerance below_floor;
  for (const Domain kind : {Domain::rack, Domain::machine, Domain::node}) {
    const std::size_t count = kind <= aim.of ? protection.domains(kind, nodes).size() : 0;
    if (count < 2) continue;
    const Tolerance most{static_cast<std::uint8_t>(std::min<std::size_t>(aim.any, count - 1)),
                         kind};
    if (most.covers(floor)) return most;
    if (below_floor.any == 0) below_floor = most;
  }
  return below_floor;
}

}  // namespace

std::string_view domain_name(Domain domain) {
  return std::array{"node", "machine", "rack"}.at(static_cast<std::size_t>(domain));
}

std::string Tolerance::text() const {
  constexpr std::array kCounts{"no", "any one", "any two", "any three"};
  return fmt::format("{} {}{}{}",
                     any < kCounts.size() ? kCounts.at(any) : fmt::format("any {}", any),
                     of == Domain::rack ? "" : "storage ", domain_name(of), any > 1 ? "s" : "");
}

std::vector<StorageSet> Protection::domains(Domain kind, StorageSet nodes) const {
  std::vector<StorageSet> found;
  found.reserve(nodes.size());
  if (kind != Domain::node) {
    for (const StorageSet domain : kind == Domain::rack ? racks : machines) {
      if (!(domain & nodes).empty()) found.push_back(domain & nodes);
      nodes = nodes - domain;
    }
  }
  for (; !nodes.empty(); nodes = nodes - found.back()) {
    found.push_back(StorageSet::only(nodes.lowest()));
  }
  return found;
}

bool Protection::can_meet(Tolerance tolerance, StorageSet nodes) const {
  const bool by_node = tolerance.of == Domain::node;
  return (by_node ? nodes.size() : domains(tolerance.of, nodes).size()) > tolerance.any;
}

Tolerance Protection::best_on(StorageSet nodes) const { return nearest(*this, aim, floor, nodes); }

std::vector<Tolerance> Protection::goals_on(StorageSet nodes) const {
  std::vector<Tolerance> goals{best_on(nodes)};
  for (const Tolerance further : further_aims) {
    const Tolerance goal = nearest(*this, further, {}, nodes);
    if (std::ranges::none_of(goals, [goal](Tolerance it) { return it.covers(goal); })) {
      goals.push_back(goal);
    }
  }
  return goals;
}

bool Protection::falls_short_on(StorageSet nodes, StorageSet others) const {
  return best_on(nodes).is_below(best_on(others)) ||
         std::ranges::any_of(further_aims, [&](Tolerance it) {
           return nearest(*this, it, {}, nodes).is_below(nearest(*this, it, {}, others));
         });
}

int Protection::losses_survived(Domain kind, std::span<const StorageSet> pieces,
                                unsigned needed) const {
  std::vector<StorageSet> held(pieces.begin(), pieces.end());
  std::erase(held, StorageSet{});
  if (held.size() < needed) return -1;
  StorageSet all;
  for (const StorageSet nodes : held) all = all | nodes;
  std::vector<Holder> holders;
  for (const StorageSet nodes : domains(kind, all)) {
    const auto is_there = [nodes](StorageSet at) { return !(at & nodes).empty(); };
    holders.push_back({nodes, static_cast<unsigned>(std::ranges::count_if(held, is_there))});
  }
  std::ranges::sort(holders, std::greater{}, &Holder::pieces);
  const unsigned spare = held.size() - needed;
  Holder fullest;  // As one. Where no piece has two copies, they alone decide.
  const auto is_gone = [&fullest](StorageSet at) { return (at - fullest.nodes).empty(); };
  for (unsigned losses = 0; losses < Tolerance::kMost && losses < holders.size(); ++losses) {
    fullest = {fullest.nodes | holders[losses].nodes, fullest.pieces + holders[losses].pieces};
    if (fullest.pieces > spare && (std::ranges::count_if(held, is_gone) > spare ||
                                   can_destroy(by_holder(held, holders), spare, losses + 1))) {
      return static_cast<int>(losses);
    }
  }
  return Tolerance::kMost;
}

}  // namespace trainline
