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
