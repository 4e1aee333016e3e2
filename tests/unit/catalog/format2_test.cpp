#include <gmock/gmock.h>
#include <boost/algorithm/hex.hpp>

#include "catalog/catalog.h"
#include "format2_samples.h"

namespace trainline {
namespace {

constexpr RunId kPhotonRun{3};

std::string bytes_of(std::string_view hex) { return boost::algorithm::unhex(std::string(hex)); }

Catalog stored_catalog() {
  return Catalog::from_snapshot(bytes_of(format2::kSampleSnapshot)).value();
}

TEST(Format2, TheOldLogGivesTheCatalogThatItGaveThen) {
  Catalog replayed;
  for (const std::string_view entry : format2::kSampleLog) replayed.apply(bytes_of(entry));
  EXPECT_EQ(replayed.snapshot(), stored_catalog().snapshot());
  EXPECT_NE(replayed.hall(), HallId{});
  EXPECT_NE(replayed.find(kPhotonRun)->uid, RunUid{});
}

TEST(Format2, WhatAnEarlierReleaseAddsToAnUpgradedLogCountsForNothing) {
  Catalog singly = stored_catalog();
  singly.apply(encode_entry({.nonce = 1, .commands = {Barrier{1}}}));
  Catalog together = singly;
  const Catalog before = singly;

  std::vector<std::string> entries;
  for (const std::string_view entry : format2::kSampleLog) {
    singly.apply(entries.emplace_back(bytes_of(entry)));
  }
  together.apply_old(entries);
  EXPECT_EQ(singly.snapshot(), together.snapshot());
  EXPECT_EQ(singly.index(), before.index() + entries.size());
  EXPECT_EQ(singly.newest_run(), before.newest_run());
  EXPECT_EQ(singly.log_end(), before.log_end());

  bool is_applied = false;
  singly.apply(encode_entry({.nonce = 2,
                             .commands = {Barrier{2}},
                             .basis = before.log_end(),
                             .identity = before.identity()}),
               [&](const Command& /*command*/) { is_applied = true; });
  EXPECT_TRUE(is_applied);
}

TEST(Format2, AnOldRunsLedgerBlockKeepsItsBytesAndItsChecksum) {
  const Catalog catalog = Catalog::from_snapshot(stored_catalog().snapshot()).value();
  const Bytes block = catalog.find(kPhotonRun)->ledger_bytes(0);
  EXPECT_EQ(block.text(), bytes_of(format2::kSampleLedger));
  EXPECT_EQ(digest_of(block), catalog.placement({kPhotonRun, 0})->ledger);
}

TEST(Format2, AnOldLedgerBlockGivesItsVerdictsAndDeviceValues) {
  const Bytes block = Bytes::copy_of(bytes_of(format2::kSampleLedger));
  const LedgerBlock verdicts = decode_ledger(block).value();
  ASSERT_EQ(verdicts.size(), 2);
  EXPECT_EQ(verdicts[0].result.value().stages.at(0).values, std::vector{1.5F});
  EXPECT_EQ(verdicts[1].reason, Reason::bad_readout);
  EXPECT_EQ(decode_readings(block).value().at(0).series.at(0).steps.at(1).reading.value,
            devices::Value{"far"});
}

TEST(Format2, RefusesWhatEndsEarly) {
  const std::string whole = bytes_of(format2::kSampleSnapshot);
  for (std::size_t size = 0; size < whole.size(); size += 7) {
    EXPECT_FALSE(Catalog::from_snapshot(whole.substr(0, size)));
  }
}

}  // namespace
}  // namespace trainline
