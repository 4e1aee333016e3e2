#include "files/reading/fetched_scan.h"

#include <map>
#include <stdexcept>
#include <utility>

#include "files/folders/manifest.h"
#include "files/hdf5.h"
#include "files/layout/exdf_index.h"
#include "files/layout/run_tables.h"
#include "files/layout/step_table.h"
#include "files/reading/ledger_trains.h"

namespace trainline {

namespace fs = std::filesystem;

std::vector<fs::path> ledger_files(const fs::path& folder, RunId run, Processing processing) {
  const std::optional<Manifest> manifest = read_manifest(folder);
  if (!manifest) return {folder / ledger_file_name({run, 0}, processing)};
  std::vector<fs::path> files;
  for (const Manifest::Batch* batch : manifest->all(Manifest::Batch::Kind::tables)) {
    const FileSum* sum = ledger_file_in(*batch, run);
    if (sum == nullptr) continue;
    if (find_change(folder, *sum)) {
      throw std::runtime_error((folder / sum->name).string() + " is not intact; fetch again");
    }
    files.push_back(folder / sum->name);
  }
  return files;
}

FetchedScan read_scan(const fs::path& folder, RunId run, Processing processing) {
  FetchedScan scan;
  std::map<std::size_t, ListedStep> steps;  // A step is in each file that has some of its trains.
  for (const fs::path& path : ledger_files(folder, run, processing)) {
    const auto lock = hdf5::lock();
    const hdf5::Handle file = hdf5::open_to_read(path);
    const std::string metadata = std::string("METADATA/") + kMetadataName;
    scan.metadata = hdf5::has(file, metadata) ? hdf5::read_texts(file, metadata).at(0) : "{}";
    for (const ListedStep& step : read_steps(file)) steps.insert_or_assign(step.number, step);
  }
  for (auto& [number, step] : steps) scan.steps.push_back(std::move(step));
  return scan;
}

}  // namespace trainline
