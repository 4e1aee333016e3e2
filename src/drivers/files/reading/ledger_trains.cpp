#include "files/reading/ledger_trains.h"

#include <algorithm>
#include <stdexcept>
#include <string>
#include <vector>

#include "catalog/mode_names.h"
#include "files/hdf5.h"
#include "files/layout/run_tables.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;
using hdf5::checked;
using hdf5::Handle;

constexpr hsize_t kRowsAtOnce = 1 << 15;

template <class T>
std::vector<T> read_rows(hid_t dataset, hid_t type, hsize_t first, hsize_t count) {
  const Handle in_file(H5Dget_space(dataset));
  checked(H5Sselect_hyperslab(in_file, H5S_SELECT_SET, &first, nullptr, &count, nullptr));
  std::vector<T> values(count);
  checked(H5Dread(dataset, type, Handle(H5Screate_simple(1, &count, nullptr)), in_file, H5P_DEFAULT,
                  static_cast<void*>(values.data())));
  return values;
}

}  // namespace

const FileSum* ledger_file_in(const Manifest::Batch& tables, RunId run) {
  if (!tables.files) return nullptr;
  const RangeKey sequence{run, tables.sequence};
  const auto found = std::ranges::find_if(*tables.files, [&](const FileSum& it) {
    return it.name == ledger_file_name(sequence, Processing::raw) ||
           it.name == ledger_file_name(sequence, Processing::offset);
  });
  return found == tables.files->end() ? nullptr : &*found;
}

void add_saved_trains(const fs::path& folder, const FileSum& file, std::string_view further,
                      std::size_t place, TrainPlaces& trains) {
  if (const auto change = find_change(folder, file)) throw std::runtime_error(*change);
  const auto lock = hdf5::lock();
  const Handle opened = hdf5::open_to_read(folder / file.name);
  const std::string group = "INSTRUMENT/" + ledger_source_of(further);
  const Handle ids(H5Dopen2(opened, (group + "/trainId").c_str(), H5P_DEFAULT));
  const Handle outcomes(H5Dopen2(opened, (group + "/outcome").c_str(), H5P_DEFAULT));
  const Handle text(H5Dget_type(outcomes));
  const hsize_t rows = hdf5::extent_of(ids).at(0);
  for (hsize_t first = 0; first < rows; first += kRowsAtOnce) {
    const hsize_t count = std::min(kRowsAtOnce, rows - first);
    const std::vector all = read_rows<TrainId>(ids, H5T_NATIVE_UINT64, first, count);
    const std::vector names = read_rows<char*>(outcomes, text, first, count);
    std::vector<TrainId> saved;
    for (std::size_t row = 0; row < count; ++row) {
      const std::string_view name = names[row] != nullptr ? names[row] : "";
      if (name == outcome_name(Outcome::complete) || name == outcome_name(Outcome::partial)) {
        saved.push_back(all[row]);
      }
      H5free_memory(names[row]);
    }
    trains.set(saved, place);
  }
}

std::optional<Processing> processing_by_ledger(const fs::path& folder, const Manifest& manifest) {
  for (const Manifest::Batch* tables : manifest.all(Manifest::Batch::Kind::tables)) {
    const FileSum* file = ledger_file_in(*tables, manifest.run);
    if (file == nullptr) continue;
    try {
      const auto lock = hdf5::lock();
      const std::string name =
          hdf5::text_attribute(hdf5::open_to_read(folder / file->name), "processing");
      const auto* const known = std::ranges::find(kProcessings, name);
      if (known != kProcessings.end()) return static_cast<Processing>(known - kProcessings.begin());
    } catch (const std::runtime_error&) {
      continue;  // Whoever needs the file's rows is told.
    }
  }
  return std::nullopt;
}

}  // namespace trainline
