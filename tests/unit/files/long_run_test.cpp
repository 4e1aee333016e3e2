#include <gtest/gtest.h>

#include <map>
#include <random>
#include <string>
#include <vector>

#include "files/hdf5.h"
#include "files/layout/run_tables.h"
#include "files/reading/train_places.h"
#include "fixture.h"

namespace trainline::test {
namespace {

// Each dataset's values as they are stored, or its texts.
std::map<std::string, std::string> datasets_in(const fs::path& path) {
  const auto lock = hdf5::lock();
  const hdf5::Handle file = hdf5::open_to_read(path);
  std::map<std::string, std::string> found;
  const auto note = [](hid_t, const char* name, const H5L_info_t*, void* all) {
    static_cast<std::map<std::string, std::string>*>(all)->try_emplace(name);
    return herr_t{0};
  };
  hdf5::checked(H5Lvisit(file, H5_INDEX_NAME, H5_ITER_INC, note, &found));
  for (auto& [name, bytes] : found) {
    const hdf5::Handle object(H5Oopen(file, name.c_str(), H5P_DEFAULT));
    if (H5Iget_type(object) != H5I_DATASET) continue;
    const hdf5::Handle type(H5Dget_type(object));
    const auto count = H5Sget_simple_extent_npoints(hdf5::Handle(H5Dget_space(object)));
    if (H5Tis_variable_str(type) <= 0) {
      bytes.resize(count * H5Tget_size(type));
      hdf5::checked(H5Dread(object, type, H5S_ALL, H5S_ALL, H5P_DEFAULT, bytes.data()));
      continue;
    }
    std::vector<char*> texts(count);
    hdf5::checked(
        H5Dread(object, type, H5S_ALL, H5S_ALL, H5P_DEFAULT, static_cast<void*>(texts.data())));
    for (char* text : texts) {
      bytes.append(text != nullptr ? text : "").append("\n");
      H5free_memory(text);
    }
  }
  return found;
}

void expect_the_same_table_in_parts(const RunSettings& settings) {
  const TempFolder temp;
  const trainline::Run run{
      .id = RunId{1}, .settings = settings, .first = TrainId{102}, .last = TrainId{121}};
  const auto written = [&](std::size_t rows_at_once) {
    LedgerSpill ledger(rows_at_once);
    for (std::uint32_t train = 100; train < 124; train += 2) {
      Verdict saved{TrainId{train + 1}, Outcome::partial, {}, AttemptId{1}, 3, {{9, 9}, {9, 9}}};
      saved.out_of_step[1] = {train};
      saved.result = TrainResult{.hits = train};
      // A stage that comes late, and gives ever more values.
      if (train > 110) saved.result->stages = {{.name = "late", .values = std::vector(train, 1.F)}};
      ledger.add({{TrainId{train}, Outcome::lost, Reason::overload}, saved});
      if (train == 110) ledger.flush(temp.path);
    }
    TableForm form;
    return datasets_in(export_ledger(temp.path, run, ledger, 0, form));
  };
  const auto whole = written(1000);
  EXPECT_EQ(whole.at("INDEX/trainId").size(), 20 * sizeof(TrainId));
  EXPECT_EQ(whole.at(std::string("INSTRUMENT/") + kResultsSource + "/stages/late/values").size(),
            20 * 120 * sizeof(float));
  for (const std::size_t rows : {1, 7, 10, 20}) EXPECT_EQ(written(rows), whole) << rows;
}

TEST(LongRun, ItsTableIsTheSameWhenWrittenAPartAtATime) {
  for (const Keep keep : {Keep::all, Keep::hits, Keep::spots}) {
    SCOPED_TRACE(static_cast<int>(keep));
    RunSettings settings{.shape = kTiny};
    settings.keep = keep;
    expect_the_same_table_in_parts(settings);
  }
}

TEST(LongRun, ItsTrainsAreFoundAsInAMap) {
  std::mt19937_64 random(1);
  TrainPlaces places;
  std::map<TrainId, std::size_t> expected;
  for (std::size_t place = 0; place < 200; ++place) {
    std::vector<TrainId> trains{TrainId{random() % 300}};
    const std::uint64_t step = 1 + random() % 3;
    while (random() % 8 != 0) trains.push_back(trains.back() + (random() % 6 == 0 ? 5 : step));
    places.set(trains, place);
    for (const TrainId train : trains) expected[train] = place;
    for (TrainId train{}; train < TrainId{500}; train = train + 1) {
      const auto next = expected.upper_bound(train);
      ASSERT_EQ(places.find(train),
                expected.contains(train) ? std::optional(expected[train]) : std::nullopt);
      ASSERT_EQ(places.after(train),
                next != expected.end() ? std::optional(next->first) : std::nullopt);
    }
  }
}

TEST(LongRun, EvenlySpacedTrainsTakeNoRoom) {
  std::vector<TrainId> trains;
  for (std::uint64_t train = 0; train < 3000; train += 3) trains.push_back(TrainId{train});
  TrainPlaces places;
  places.set(trains, 0);
  EXPECT_EQ(places.spans().size(), 1);
}

}  // namespace
}  // namespace trainline::test
