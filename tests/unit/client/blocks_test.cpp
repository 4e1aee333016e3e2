#include <gmock/gmock.h>

#include <cstdlib>
#include <filesystem>
#include <set>

#include "client/fetch/fetch.h"
#include "client/runs/ledger_feed.h"
#include "client/verify/verify.h"
#include "fake_hall.h"
#include "files/hdf5.h"
#include "files/layout/exdf.h"
#include "files/layout/run_tables.h"
#include "files/names.h"
#include "files/reading/run_reader.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;
using testing::IsEmpty;

// Cells have 8 trains. In the first, a block's trains lie on both sides of another's. Two blocks
// begin the second, and the run ends within the third.
class Blocks : public testing::Test {
 protected:
  static constexpr unsigned kTrains = 21;
  static constexpr unsigned kLost = 14;
  static constexpr std::pair<unsigned, unsigned> kOutOfStep{17, 2};

  Blocks() {
    std::string pattern = testing::TempDir() + "blocks-XXXXXX";
    root = mkdtemp(pattern.data());
  }
  ~Blocks() override { fs::remove_all(root); }

  void record() {
    constexpr Reason kWhy = Reason::packets_missing;
    hall.save_block(2, 3);
    hall.save_block(0, 8, {{{0, 1}, {0b0001}, kWhy, 3}, {{4, 2}, {0b0010}, kWhy, 1}});
    hall.save_block(8, 2);
    hall.save_block(8, 8, {{{6, 1}, {0b1111}, Reason::id_skipped}});
    hall.save_block(16, 8, {{{1, 1}, {0b0100}, Reason::out_of_step, 0, "", {FrameHeader{7}}}});
    verdicts = hall.catalog.find(FakeHall::kRun)->ledger_block(0);
    hall.archive(0);
  }

  static bool has(unsigned n, unsigned module) {
    const std::set<std::pair<unsigned, unsigned>> lacking{{0, 0}, {5, 1}, kOutOfStep};
    return n != kLost && !lacking.contains({n, module});
  }

  FetchReport fetch(const FetchOptions& options = {}) {
    FetchReport report;
    Session session(hall, hall.config, {});
    EXPECT_TRUE(
        hall.perform(session, {fetch_step(session, FakeHall::kRun, root, options, report)}));
    EXPECT_THAT(report.losses, IsEmpty());
    return report;
  }

  void expect_read_by_hdf5(unsigned first, unsigned last) const {
    for (unsigned module = 0; module < 4; ++module) {
      std::vector<std::uint64_t> trains;
      std::vector<std::uint16_t> pixels;
      for (unsigned n = first; n <= last; ++n) {
        if (!has(n, module)) continue;
        trains.insert(trains.end(), 2, raw(FakeHall::kFirst + n));
        pixels.insert(pixels.end(), 2 * 15, FakeHall::pixel_of(n, module));
      }
      const auto lock = hdf5::lock();
      const hdf5::Handle file =
          hdf5::open_to_read(root / visible_name({{FakeHall::kRun, 0}, module_part(module)},
                                                 Processing::raw, kDefaultDetectorName));
      const std::string image = image_path(kDefaultDetectorName, module);
      EXPECT_EQ(hdf5::read_all<std::uint64_t>(file, image + "trainId"), trains);
      EXPECT_EQ(hdf5::read_all<std::uint16_t>(file, image + "data"), pixels);
    }
  }

  void expect_read(unsigned first, unsigned last) const {
    expect_read_by_hdf5(first, last);
    RunReader reader(root);
    for (unsigned n = 0; n < 24; ++n) {
      const std::vector<unsigned> modules{0, 1, 2, 3};
      if (n < first || n > last || n == kLost) {
        EXPECT_THROW(reader.locate(FakeHall::kFirst + n, modules), std::invalid_argument) << n;
        continue;
      }
      for (const bool with_out_of_step : {false, true}) {
        std::vector<std::uint16_t> out(2 * 4 * 15);
        reader.read_stored(reader.locate(FakeHall::kFirst + n, modules, with_out_of_step),
                           std::as_writable_bytes(std::span(out)), 1);
        for (unsigned at = 0; at < out.size(); ++at) {
          const unsigned module = at / 15 % 4;
          const bool is_due =
              has(n, module) || (with_out_of_step && kOutOfStep == std::pair(n, module));
          ASSERT_EQ(out[at], is_due ? FakeHall::pixel_of(n, module) : 65535) << n;
        }
      }
    }
  }

  FakeHall hall{kTrains, 8};
  fs::path root;
  LedgerBlock verdicts;
};

TEST_F(Blocks, EachTrainHasOneRowAlsoForAFollower) {
  hall.at(1s, [this] { record(); });
  for (const bool follow : {true, false}) {
    LedgerRows rows;
    Session session(hall, hall.config, {});
    const LedgerSink sink = [&](const RunSettings&, std::span<const LedgerRow> fresh) {
      rows.insert(rows.end(), fresh.begin(), fresh.end());
    };
    ASSERT_TRUE(hall.perform(
        session, {Session::make_step<LedgerFeed>(session, FakeHall::kRun, follow, sink)}));
    if (follow) std::ranges::sort(rows, {}, &LedgerRow::train);
    ASSERT_EQ(rows.size(), kTrains);
    for (unsigned n = 0; n < kTrains; ++n) {
      EXPECT_EQ(rows[n].train, FakeHall::kFirst + n);
      for (unsigned module = 0; module < 4; ++module) {
        EXPECT_EQ(rows[n].good().contains(module), has(n, module)) << n;
      }
    }
  }
}

TEST_F(Blocks, FetchedFilesShowJustTheFramesOfTheRows) {
  record();
  const FetchReport report = fetch();
  EXPECT_EQ(report.trains, kTrains - 1);
  EXPECT_EQ(report.bytes, hall.catalog.find(FakeHall::kRun)->stored_bytes);
  expect_read(0, kTrains - 1);
}

TEST_F(Blocks, AFolderWithoutFramesKnowsItsSavedTrains) {
  record();
  fetch({.modules = ModuleSet{}});
  RunReader reader(root);
  EXPECT_THAT(reader.index().gaps, IsEmpty());
  for (unsigned n = 0; n < 24; ++n) {
    EXPECT_EQ(reader.index().trains.find(FakeHall::kFirst + n).has_value(),
              n < kTrains && n != kLost)
        << n;
  }
  EXPECT_EQ(reader.frames_by_ledger(FakeHall::kFirst + 20).first, 2);

  fs::remove(root / ledger_file_name({FakeHall::kRun, 0}, Processing::raw));
  EXPECT_EQ(RunReader(root).index().gaps.size(), 1);
}

TEST_F(Blocks, ThatInterleaveGiveRowsInOrderAPartAtATime) {
  record();
  const trainline::Run& run = *hall.catalog.find(FakeHall::kRun);
  LedgerSpill ledger(1);
  ledger.add(verdicts);
  LedgerRows rows;
  ledger.read(run, [&](const LedgerRows& part, bool) {
    rows.insert(rows.end(), part.begin(), part.end());
  });
  EXPECT_EQ(rows.size(), kTrains);
  EXPECT_EQ(rows, rows_of(verdicts, run.step()));
}

TEST_F(Blocks, AreRebuiltFromParity) {
  record();
  hall.disks[0].clear();
  EXPECT_EQ(fetch().rebuilt_trains, kTrains - 1);
  expect_read(0, kTrains - 1);
}

TEST_F(Blocks, AChoiceOfTrainsMayBeginAndEndWithinThem) {
  record();
  EXPECT_EQ(fetch({.trains = std::pair(FakeHall::kFirst + 3, FakeHall::kFirst + 11)}).trains, 9);
  expect_read(3, 11);
}

TEST_F(Blocks, VerifyCountsTrains) {
  record();
  for (auto& disk : hall.disks) {
    std::erase_if(disk, [](const auto& it) { return it.first.train == FakeHall::kFirst; });
  }
  VerifyReport report;
  Session session(hall, hall.config, {});
  ASSERT_TRUE(hall.perform(session, {verify_step(session, FakeHall::kRun, true, report)}));
  EXPECT_EQ(report.trains, kTrains - 1);
  EXPECT_EQ(report.unreadable_trains, 5);
}

}  // namespace
}  // namespace trainline
