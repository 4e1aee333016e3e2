#include "files/reading/curve_reader.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

#include "files/hdf5.h"
#include "files/layout/curve_table.h"
#include "files/reading/fetched_scan.h"

namespace trainline {

CurveReader::CurveReader(const std::filesystem::path& folder, RunId run, Processing processing) {
  for (const std::filesystem::path& path : ledger_files(folder, run, processing)) {
    const auto lock = hdf5::lock();
    const hdf5::Handle file = hdf5::open_to_read(path);
    if (!hdf5::has(file, kIntegrationGroup)) {
      throw std::invalid_argument(fmt::format("run {} did not integrate", raw(run)));
    }
    q_ = hdf5::read_all<double>(file, fmt::format("{}/q", kIntegrationGroup));
    const hdf5::Handle ids(H5Dopen2(file, "INDEX/trainId", H5P_DEFAULT));
    Table& table = tables_.emplace_back(Table{.file = path, .trains = hdf5::extent_of(ids).at(0)});
    if (table.trains > 0) table.first = hdf5::read_row<std::uint64_t>(ids, 0).at(0);
    if (table.trains > 1) table.step = hdf5::read_row<std::uint64_t>(ids, 1).at(0) - table.first;
  }
  if (tables_.empty()) throw std::runtime_error(folder.string() + " has no DA02 file; fetch again");
}

std::vector<float> CurveReader::read(TrainId train) const {
  for (const Table& table : tables_) {
    const std::uint64_t ahead = raw(train) - table.first;
    if (raw(train) < table.first || ahead % table.step != 0) continue;
    if (ahead / table.step >= table.trains) continue;
    const auto lock = hdf5::lock();
    const hdf5::Handle file = hdf5::open_to_read(table.file);
    const hdf5::Handle curves(H5Dopen2(file, curves_path().c_str(), H5P_DEFAULT));
    return hdf5::read_row<float>(curves, ahead / table.step);
  }
  throw std::invalid_argument(fmt::format("the folder has no train {}", raw(train)));
}

}  // namespace trainline
