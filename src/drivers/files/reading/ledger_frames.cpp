#include "files/reading/ledger_frames.h"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "files/hdf5.h"
#include "files/layout/run_tables.h"
#include "files/reading/ledger_trains.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;
using hdf5::checked;
using hdf5::Handle;

// A fetch writes a train's tables just after its frames.
constexpr Duration kTablesPatience = 5s;

// All of a column, or the first row of a table.
template <class T>
std::vector<T> read_line(hid_t file, const char* path) {
  const Handle dataset(H5Dopen2(file, path, H5P_DEFAULT));
  std::vector<hsize_t> extent = hdf5::extent_of(dataset);
  if (extent.size() == 2) extent.front() = 1;
  const Handle stored(H5Dget_space(dataset));
  const std::vector<hsize_t> corner(extent.size());
  checked(
      H5Sselect_hyperslab(stored, H5S_SELECT_SET, corner.data(), nullptr, extent.data(), nullptr));
  const hsize_t size = checked(H5Sget_select_npoints(stored));
  std::vector<T> values(size);
  checked(H5Dread(dataset, hdf5::type_of<T>(), Handle(H5Screate_simple(1, &size, nullptr)), stored,
                  H5P_DEFAULT, values.data()));
  return values;
}

fs::path find_table(const ReadingIndex& index, Processing processing, TrainId train) {
  const auto deadline = std::chrono::steady_clock::now() + kTablesPatience;
  while (const std::optional<Manifest> manifest = read_manifest(index.folder, index.run)) {
    for (const Manifest::Batch* batch : manifest->all(Manifest::Batch::Kind::tables)) {
      if (train < batch->first || train > batch->last) continue;
      const FileSum* sum = ledger_file_in(*batch, index.run);
      if (sum != nullptr && !find_change(index.folder, *sum)) return index.folder / sum->name;
    }
    if (manifest->ended || std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error(fmt::format("{} has no intact DA02 file with train {}; fetch again",
                                           index.folder.string(), raw(train)));
    }
    std::this_thread::sleep_for(50ms);
  }
  return index.folder / ledger_file_name({index.run, 0}, processing);
}

}  // namespace

std::optional<std::uint32_t> LedgerFrames::count_of(TrainId train) const {
  if (train < first || (train - first) % step != 0) return std::nullopt;
  const std::uint64_t row = (train - first) / step;
  return row < counts.size() ? std::optional(counts[row]) : std::nullopt;
}

LedgerFrames read_ledger_frames(const ReadingIndex& index, Processing processing, TrainId train) {
  const fs::path path = find_table(index, processing, train);
  const auto lock = hdf5::lock();
  const Handle file = hdf5::open_to_read(path);
  const Handle sources(H5Gopen2(file, "INSTRUMENT", H5P_DEFAULT));
  const std::string further = index.manifest ? index.manifest->source_name : "";
  const Handle ledger(H5Gopen2(sources, ledger_source_of(further).c_str(), H5P_DEFAULT));
  const Handle results(H5Gopen2(sources, results_source_of(further).c_str(), H5P_DEFAULT));
  LedgerFrames found{.counts = read_line<std::uint32_t>(ledger, "frames")};
  const Handle ids(H5Dopen2(ledger, "trainId", H5P_DEFAULT));
  const auto id_at = [&](hsize_t row) {
    return TrainId{hdf5::read_row<std::uint64_t>(ids, row).at(0)};
  };
  if (!found.counts.empty()) found.first = id_at(0);
  if (found.counts.size() > 1) found.step = std::max<std::uint64_t>(1, id_at(1) - found.first);
  if (!found.count_of(train)) {
    throw std::runtime_error(fmt::format("{} lacks train {}", path.string(), raw(train)));
  }
  if (checked(H5Lexists(results, "frames", H5P_DEFAULT)) != 0) {
    found.pulses = read_line<std::uint32_t>(results, "frames/pulseId");
  }
  return found;
}

}  // namespace trainline
