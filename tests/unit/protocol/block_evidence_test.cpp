#include "protocol/block_evidence.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/messages/train_messages.h"

namespace trainline {
namespace {

// Histories that gain a train, and now and then lose or amend some.
std::vector<Evidence> evidence_of_block(unsigned seed) {
  std::mt19937 random(seed);
  std::vector<Evidence> all;
  Evidence next;
  for (std::uint64_t id = 1; id < 100; ++id) {
    std::erase_if(next.history, [&](const PastTrain& /*past*/) { return random() % 20 == 0; });
    for (PastTrain& past : next.history) past.is_even ^= random() % 30 == 0;
    next.history.push_back({.train = TrainId{id}, .stamp = Duration{random()}});
    next.header.number = id;
    next.is_new = random() % 2 == 0;
    if (id > 40 && random() % 5 != 0) all.push_back(next);
  }
  return all;
}

TEST(BlockEvidence, ComesBackAsItWasGivenFromFarFewerEntries) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    const std::vector<Evidence> given = evidence_of_block(seed);
    std::vector<const Evidence*> trains;
    std::size_t entries = 0;
    for (const Evidence& it : given) trains.push_back(&it), entries += it.history.size();
    Offer offer;
    set_evidence(offer, trains);

    std::size_t sent = 0;
    for (const Evidence& it : offer.block_evidence) sent += it.history.size();
    EXPECT_LT(sent, entries / 4);
    BlockEvidence back(offer);
    ASSERT_EQ(back.size(), given.size());
    for (std::size_t at = 0; at < given.size(); at += seed % 3 + 1) {
      EXPECT_EQ(back.brief(at).header, given[at].header);
      EXPECT_TRUE(back.whole(at) == given[at]) << seed << " " << at;
    }
  }
}

}  // namespace
}  // namespace trainline
