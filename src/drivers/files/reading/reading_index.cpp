#include "files/reading/reading_index.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <thread>

#include "catalog/run_folder_name.h"
#include "files/folders/replacement.h"
#include "files/hdf5.h"
#include "files/reading/ledger_trains.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

// A fetch that is replacing files needs two fsyncs.
constexpr Duration kReplacingPatience = 10s;
// Later ones are checked as they are read, so that a long run opens as fast as a short one.
constexpr std::size_t kBatchesCheckedAtOnce = 32;

}  // namespace

ReadingIndex::ReadingIndex(const fs::path& folder, RunId track)
    : folder(fs::absolute(folder)), run(track) {
  if (!fs::is_directory(folder)) throw std::invalid_argument(folder.string() + " is no folder");
  const auto deadline = std::chrono::steady_clock::now() + kReplacingPatience;
  while (true) {
    const std::optional<FileStamp> before = stamp_of(folder / manifest_name(track));
    const bool was_replacing = is_replacing_files(folder, track);
    read();
    const bool may_pass = was_replacing || is_replacing_files(folder, track) ||
                          stamp_of(folder / manifest_name(track)) != before;
    if (gaps.empty() || !may_pass || std::chrono::steady_clock::now() > deadline) break;
    std::this_thread::sleep_for(20ms);
  }
  if (run == RunId{}) throw std::invalid_argument(folder.string() + " holds no fetched run");
}

void ReadingIndex::read() {
  files.clear();
  trains = {};
  gaps.clear();
  manifest = read_manifest(folder, run);
  if (manifest && !is_track(run)) run = manifest->run;
  std::map<std::uint32_t, Files> present;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const std::optional<FileKey> key = module_file_key(entry.path().filename());
    if (!key || track_suffix(key->range.run) != track_suffix(run)) continue;
    if (run != RunId{} && run != key->range.run) {
      throw std::invalid_argument(folder.string() + " holds files of several runs");
    }
    run = key->range.run;
    present[key->range.index][key->part.index] = {entry.path().filename()};
    modules.insert(key->part.index);
  }
  if (manifest) return add_listed(present);
  for (const auto& [sequence, batch] : present)
    add(batch, fmt::format("the trains of S{:05}", sequence));
}

void ReadingIndex::add_listed(const std::map<std::uint32_t, Files>& present) {
  modules = manifest->selection.modules;
  if (modules.empty()) return add_from_tables();
  for (const Manifest::Batch* batch : manifest->all(Manifest::Batch::Kind::frames)) {
    const std::string which = fmt::format("trains {} to {}", raw(batch->first), raw(batch->last));
    if (!batch->files) {
      // Later batches may be in already, but a reader that polls must meet trains in their order.
      if (!manifest->ended) return;
      const auto found = present.find(batch->sequence);
      add(found == present.end() ? Files{} : found->second, which);
    } else if (!batch->files->empty()) {
      Files listed;
      for (const FileSum& sum : *batch->files) {
        if (const auto key = module_file_key(sum.name)) listed[key->part.index] = sum;
      }
      if (!add_unopened(*batch, listed)) add(listed, which);
    }
  }
  if (manifest->complete && gaps.empty()) note_unlisted(present);
}

void ReadingIndex::add_from_tables() {
  files.emplace_back();
  for (const Manifest::Batch* batch : manifest->all(Manifest::Batch::Kind::tables)) {
    const FileSum* file = ledger_file_in(*batch, run);
    if (file == nullptr && !manifest->ended) return;
    try {
      if (file == nullptr) throw std::runtime_error("it has not been written");
      add_saved_trains(folder, *file, manifest->source_name, 0, trains);
    } catch (const std::runtime_error& error) {
      gaps.push_back(fmt::format("the ledger of trains {} to {} ({})", raw(batch->first),
                                 raw(batch->last), error.what()));
    }
  }
}

// A manifest with no checksums can be damaged and still make sense.
void ReadingIndex::note_unlisted(const std::map<std::uint32_t, Files>& present) {
  std::set<std::string> listed;
  for (const Files& batch : files) {
    for (const FileSum& file : batch | std::views::values) listed.insert(file.name);
  }
  const auto is_left_out = [this](TrainId train) {
    const Manifest::Selection& wanted = manifest->selection;
    return wanted.first <= train && train <= wanted.last && !trains.find(train);
  };
  for (const Files& batch : present | std::views::values) {
    const FileSum& file = batch.begin()->second;
    if (listed.contains(file.name)) continue;
    try {
      if (std::ranges::none_of(seal_of(file).trains(), is_left_out)) continue;
    } catch (const std::runtime_error&) {
      continue;  // It is not a fetch's.
    }
    gaps.push_back(fmt::format("the trains of {} (the manifest does not list it)", file.name));
  }
}

bool ReadingIndex::add_unopened(const Manifest::Batch& batch, const Files& listed) {
  if (files.size() < kBatchesCheckedAtOnce || trains.spans().empty()) return false;
  const TrainPlaces::Span& before = trains.spans().back();
  const auto is_there = [this](const FileSum& file) {
    const std::optional<FileStamp> stamp = stamp_of(folder / file.name);
    return stamp && stamp->size == file.bytes;
  };
  if (batch.first <= before.last || batch.saved_trains != trains_per_file_ ||
      trains_per_file_ < 2 || listed.size() != modules.size() ||
      !std::ranges::all_of(listed | std::views::values, is_there)) {
    return false;
  }
  const std::uint64_t step = (batch.last - batch.first) / (trains_per_file_ - 1);
  if (step == 0 || batch.first + (trains_per_file_ - 1) * step != batch.last) return false;
  trains.append({batch.first, batch.last, step, files.size()});
  files.push_back(listed);
  return true;
}

void ReadingIndex::add(const Files& batch, const std::string& which_trains) {
  ModuleSet lacking = modules;
  std::optional<std::vector<TrainId>> held;
  Files readable;
  std::string first_cause;
  for (const auto& [module, file] : batch) {
    try {
      const std::optional<FileStamp> stamp = stamp_of(folder / file.name);
      if (!stamp) throw std::runtime_error(file.name + " is missing");
      if (!held || (file.bytes != 0 && file.bytes != stamp->size)) held = trains_in(file);
      readable[module] = file;
      lacking.erase(module);
    } catch (const std::runtime_error& error) {
      if (first_cause.empty()) first_cause = fmt::format(" ({})", error.what());
    }
  }
  if (!lacking.empty()) {
    const std::string what =
        lacking == modules ? "all modules" : fmt::format("modules {}", lacking.members());
    gaps.push_back(fmt::format("{} of {}{}", what, which_trains, first_cause));
  }
  if (!held) return;
  trains.set(*held, files.size());
  files.push_back(std::move(readable));
}

// HDF5's list has no checksum of its own.
std::vector<TrainId> ReadingIndex::trains_in(const FileSum& file) {
  const FileContents contents = seal_of(file).described();
  trains_per_file_ = contents.settings.trains_per_file;
  const auto lock = hdf5::lock();
  const hdf5::Handle opened = hdf5::open_to_read(folder / file.name);
  const hdf5::Handle ids(H5Dopen2(opened, "INDEX/trainId", H5P_DEFAULT));
  std::vector<TrainId> found(
      hdf5::checked(H5Sget_simple_extent_npoints(hdf5::Handle(H5Dget_space(ids)))));
  hdf5::checked(H5Dread(ids, H5T_NATIVE_UINT64, H5S_ALL, H5S_ALL, H5P_DEFAULT, found.data()));
  if (found != contents.trains) {
    throw std::runtime_error(file.name + " is damaged");
  }
  return found;
}

Seal ReadingIndex::seal_of(const FileSum& file) const {
  const std::optional<FileKey> key = module_file_key(file.name);
  std::optional<Seal> seal;
  if (key) seal = read_seal(DiskFile(folder / file.name, DiskFile::Mode::read_only), *key);
  const bool is_listed = file.bytes != 0;
  if (!seal || (is_listed && seal->checksum != file.crc)) {
    throw std::runtime_error(file.name + " is damaged, or is not the file that was fetched");
  }
  return std::move(*seal);
}

}  // namespace trainline
