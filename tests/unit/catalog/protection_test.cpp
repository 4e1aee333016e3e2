#include <gmock/gmock.h>

#include <bit>
#include <random>
#include <string>
#include <vector>

#include "catalog/margin.h"

namespace trainline {
namespace {

using enum Domain;

Roster roster_on(const std::vector<unsigned>& machines, std::optional<Tolerance> aim = {}) {
  Roster roster{.revision = 1, .survive = aim};
  for (unsigned index = 0; index < machines.size(); ++index) {
    roster.members[storage_node(index)] = {std::to_string(machines[index]),
                                           std::to_string(machines[index] / 2)};
  }
  roster.settle();
  return roster;
}

bool takes(Catalog& catalog, const Command& command) {
  bool took_effect = false;
  catalog.apply(encode_entry({.nonce = catalog.index() + 1, .commands = {command}}),
                [&](const Command& /*command*/) { took_effect = true; });
  return took_effect;
}

// Tries every set of domains.
int losses_by_trial(const std::vector<StorageSet>& domains, const std::vector<StorageSet>& pieces,
                    unsigned needed) {
  int most = Tolerance::kMost;
  for (unsigned lost = 0; lost < 1U << domains.size(); ++lost) {
    StorageSet nodes;
    for (const unsigned domain : IndexSet{lost}.members()) nodes = nodes | domains[domain];
    const auto is_left = [nodes](StorageSet at) { return !(at - nodes).empty(); };
    if (std::ranges::count_if(pieces, is_left) < needed)
      most = std::min(most, std::popcount(lost) - 1);
  }
  return most;
}

TEST(Protection, LossesAreCountedExactlyAlsoWhenPiecesHaveSeveralCopies) {
  const Protection protection = roster_on({0, 0, 1, 2, 2, 2, 3, 4}).protection;
  for (unsigned seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    std::vector<StorageSet> pieces(1 + random() % 10);
    for (StorageSet& piece : pieces) {
      for (unsigned copies = random() % 5; copies != 0; --copies) piece.insert(random() % 8);
    }
    const unsigned needed = 1 + random() % pieces.size();
    for (const Domain kind : {node, machine, rack}) {
      ASSERT_EQ(protection.losses_survived(kind, pieces, needed),
                losses_by_trial(protection.domains(kind, StorageSet::first(8)), pieces, needed))
          << seed;
    }
  }
}

// Trying every set of eight nodes would take hours.
TEST(Protection, LossesAreCountedForPiecesWithManyCopiesInTheLargestHall) {
  constexpr unsigned kNodes = StorageSet::kCapacity;
  const Protection protection;
  for (unsigned copies = 1; copies <= kNodes; ++copies) {
    EXPECT_EQ(Margin::of_copies(protection, StorageSet::first(copies))[machine],
              std::min<int>(copies - 1, Tolerance::kMost));
  }
  std::vector<StorageSet> ring;
  std::vector<StorageSet> pairs;
  for (unsigned first = 0; first < kNodes; ++first) {
    ring.push_back(StorageSet::only(first) | StorageSet::only((first + 1) % kNodes));
    if (first % 2 == 0) pairs.push_back(ring.back());
  }
  for (int spare = 0; spare <= 8; ++spare) {
    EXPECT_EQ(protection.losses_survived(node, ring, ring.size() - spare), std::min(spare + 1, 8));
    EXPECT_EQ(protection.losses_survived(node, pairs, pairs.size() - spare),
              std::min(2 * spare + 1, 8));
  }
}

TEST(Protection, TheDefaultFloorIsWhatCanStillBeMetAfterTheLossThatIsAimedFor) {
  const auto said = [](const std::vector<unsigned>& machines, std::optional<Tolerance> aim = {}) {
    const Roster roster = roster_on(machines, aim);
    return roster.protection.aim.text() + ", " + roster.protection.floor.text() + ", " +
           std::to_string(roster.most_lost());
  };
  EXPECT_EQ(said({0, 0}), "any one storage node, any one storage node, 1");
  EXPECT_EQ(said({0, 0, 0, 1}), "any one storage node, any one storage node, 1");
  EXPECT_EQ(said({0, 0, 1, 1}), "any one storage machine, any one storage node, 1");
  EXPECT_EQ(said({0, 0, 1, 2}), "any one storage machine, any one storage machine, 2");
  EXPECT_EQ(said({0, 1, 2, 3, 4, 5, 6, 7, 8, 8}),
            "any one storage machine, any one storage machine, 2");
  EXPECT_EQ(said({0, 1, 2, 3, 4, 5, 6, 7, 8, 9}),
            "any two storage machines, any two storage machines, 2");
  EXPECT_EQ(said(std::vector(10, 0U)), "any two storage nodes, any two storage nodes, 2");
  EXPECT_EQ(said({0, 1, 2, 3}, {{2, machine}}),
            "any two storage machines, any one storage machine, 1");
  EXPECT_EQ(said({0, 1, 2, 3}, {{1, rack}}), "any one rack, any one storage machine, 1");
  EXPECT_EQ(said({0, 1, 2, 3, 4}, {{1, rack}}), "any one rack, any one rack, 2");
}

TEST(Protection, EveryLayoutMeetsTheBestThatItsNodesCanAndNoLessThanIsSaidOfIt) {
  for (const unsigned modules : {1, 5, 16}) {
    for (const Tolerance aim :
         {Tolerance{2, node}, {3, node}, {2, machine}, {1, rack}, {2, rack}}) {
      RunSettings run{.shape = {.modules = modules}, .storage = 8};
      const Layout before = lay_out(run, StorageSet::first(8), {});
      run.protection = roster_on({0, 0, 1, 2, 2, 3, 4, 5}, aim).protection;
      for (StorageSet nodes{1}; nodes.low < 1U << 8U; ++nodes.low) {
        const Tolerance due = tolerance_on(run, nodes);
        ASSERT_TRUE(Margin::of_copies(run.protection, constants_holders(run, nodes, modules - 1))
                        .meets(due));
        ASSERT_TRUE(Margin::of_layouts(run.protection, run.protection, nodes, {}).meets(due));
        const TrainId train{nodes.low};
        for (const Layout& layout :
             {lay_out(run, nodes, train), fit_to(run, before, nodes, {0x11}, train)}) {
          for (const StorageSet absent : {StorageSet{}, StorageSet::only(3)}) {
            const Margin said = Margin::of_layouts(run.protection, run.protection, nodes, absent);
            for (const Domain kind : {node, machine, rack}) {
              ASSERT_GE(
                  losses_survived(run.protection, kind, ModuleSet::first(modules), layout, absent),
                  said[kind])
                  << aim.text() << " on " << nodes.low;
            }
          }
        }
      }
    }
  }
}

TEST(Protection, SpareConstantsMeetTheFloorAfterTheLossThatIsAimedFor) {
  const std::vector<std::pair<Tolerance, Tolerance>> aims_and_floors{{{1, node}, {1, node}},
                                                                     {{2, node}, {2, node}},
                                                                     {{1, machine}, {1, node}},
                                                                     {{1, machine}, {1, machine}},
                                                                     {{1, rack}, {1, machine}}};
  for (const auto& [aim, floor] : aims_and_floors) {
    RunSettings run{.shape = {.modules = 5}, .storage = 8};
    run.protection = roster_on({0, 0, 0, 2, 2, 2, 4, 5}, aim).protection;
    run.protection.floor = floor;
    const Protection& protection = run.protection;
    for (StorageSet nodes{1}; nodes.low < 1U << 8U; ++nodes.low) {
      const StorageSet holders = constants_holders(with_spare_constants(run), nodes, 4);
      ASSERT_TRUE((constants_holders(run, nodes, 4) - holders).empty());
      ASSERT_LE(holders.size(), (aim.any + 1U) * (floor.any + 1U));
      if (tolerance_on(run, nodes) != aim) continue;
      for (StorageSet lost{1}; lost.low < 1U << 8U; ++lost.low) {
        const bool is_whole = protection.domains(aim.of, nodes - lost).size() + aim.any ==
                              protection.domains(aim.of, nodes).size();
        if (protection.domains(aim.of, lost).size() != aim.any || !is_whole) continue;
        ASSERT_EQ(protection.can_meet(floor, holders - lost),
                  protection.can_meet(floor, nodes - lost))
            << aim.text() << " on " << nodes.low << " less " << lost.low;
      }
    }
  }
}

TEST(Protection, LayoutsAndConstantsMeetAimsOfSeveralKindsAtOnce) {
  const std::vector<Tolerance> aims{{3, node}, {1, machine}, {2, machine}, {1, rack}, {2, rack}};
  for (const unsigned modules : {1, 5, 16}) {
    for (std::size_t pair = 0; pair < aims.size() * aims.size(); ++pair) {
      RunSettings run{.shape = {.modules = modules}, .storage = 8};
      run.protection = roster_on({0, 0, 1, 2, 2, 3, 4, 5}, aims[pair / aims.size()]).protection;
      const Layout before = lay_out(run, StorageSet::first(8), {});
      const Tolerance further = aims[pair % aims.size()];
      run.protection.further_aims = {further};
      const Protection& protection = run.protection;
      for (StorageSet nodes{1}; nodes.low < 1U << 8U; ++nodes.low) {
        const Margin said = Margin::of_layouts(protection, protection, nodes, {});
        const Margin copies = Margin::of_copies(protection, constants_holders(run, nodes, 0));
        ASSERT_TRUE(said.meets(tolerance_on(run, nodes)) && copies.meets(tolerance_on(run, nodes)));
        ASSERT_TRUE(!protection.can_meet(further, nodes) ||
                    (said.meets(further) && copies.meets(further)));
        const Layout layout = fit_to(run, before, nodes, {0x11}, TrainId{nodes.low});
        for (const StorageSet absent : {StorageSet{}, StorageSet::only(3)}) {
          const Margin left = Margin::of_layouts(protection, protection, nodes, absent);
          for (const Domain kind : {node, machine, rack}) {
            ASSERT_GE(losses_survived(protection, kind, ModuleSet::first(modules), layout, absent),
                      left[kind])
                << pair << " on " << nodes.low;
          }
        }
      }
    }
  }
}

TEST(Protection, TheCatalogRefusesAVerdictBelowTheFloor) {
  Catalog catalog;
  ASSERT_TRUE(takes(catalog, SetRoster{roster_on({0, 0, 1, 2})}));
  const RunSettings settings{.shape = {.modules = 1},
                             .builders = 1,
                             .storage = 4,
                             .protection = catalog.roster().protection};
  ASSERT_TRUE(takes(catalog, StartRun{.request = 1, .settings = settings, .first = TrainId{100}}));
  Verdict verdict{.train = TrainId{100}, .outcome = Outcome::complete, .pieces = {{10, 1}}};
  EXPECT_FALSE(takes(catalog, Decide{RunId{1}, verdict}));
  verdict.layout = {{0}, {1}};
  EXPECT_FALSE(takes(catalog, Decide{RunId{1}, verdict}));
  verdict.layout = {{0}, {2}};
  EXPECT_TRUE(takes(catalog, Decide{RunId{1}, verdict}));
}

TEST(Roster, OfTwoChangesAtOnceOneHoldsAndDutiesOutlastAReload) {
  Catalog catalog;
  ASSERT_TRUE(takes(catalog, SetRoster{roster_on({0, 1, 2})}));
  EXPECT_TRUE(takes(catalog, SetDuty{2, storage_node(0), Duty::drained}));
  EXPECT_FALSE(takes(catalog, SetDuty{2, storage_node(1), Duty::drained}));
  Roster larger = roster_on({0, 1, 2, 3});
  EXPECT_FALSE(takes(catalog, SetRoster{larger}));
  larger.revision = 3;
  EXPECT_TRUE(takes(catalog, SetRoster{larger}));
  EXPECT_EQ(catalog.roster().storage(), StorageSet{0b1110});
}

}  // namespace
}  // namespace trainline
