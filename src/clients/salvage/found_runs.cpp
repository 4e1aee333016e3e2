#include "salvage/found_runs.h"

#include <fmt/core.h>

#include <algorithm>
#include <exception>
#include <functional>
#include <iterator>
#include <set>
#include <stdexcept>
#include <tuple>
#include <utility>

#include "catalog/replay.h"
#include "files/folders/manifest.h"
#include "files/names.h"
#include "files/store/disk_catalog_file.h"
#include "files/store/label_file.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

bool has_a_halls_name(const fs::path& path) {
  const std::string name = path.filename();
  return name == "runs" || name.starts_with("catalog-") || parse_node_name(name) ||
         parse_run_folder_name(name);
}

// A link may stand for any folder of a node, or for one that holds those, such as a disk's.
bool is_a_halls_link(const fs::path& link) {
  std::error_code leads_nowhere;
  return has_a_halls_name(link) ||
         std::ranges::any_of(fs::directory_iterator(link, leads_nowhere), has_a_halls_name,
                             &fs::directory_entry::path);
}

}  // namespace

FoundRuns::FoundRuns(std::span<const fs::path> folders) {
  for (const fs::path& folder : folders) search(fs::canonical(folder));
  std::ranges::stable_sort(copies_, std::greater{}, &Catalog::changes);
  place_unlabelled();
  if (!runs.empty()) add_saved_runs();
  std::ranges::sort(runs, {}, [this](const FoundRun& run) {
    const std::vector<const Catalog*> copies = copies_with(run);
    return std::tuple(run.id, copies.empty() ? std::ssize(copies_) : copies[0] - copies_.data(),
                      run.label.value_or(RunLabel{}).run);
  });
}

std::vector<const Catalog*> FoundRuns::copies_with(const FoundRun& run) const {
  std::vector<const Catalog*> copies;
  for (const Catalog& copy : copies_) {
    const Run* known = copy.find(run.id);
    if (known != nullptr && (!run.label || known->uid == run.label->run)) copies.push_back(&copy);
  }
  return copies;
}

void FoundRuns::search(const fs::path& folder) try {
  if (const std::optional<RunId> id = parse_run_folder_name(folder.filename().native())) {
    if (fs::exists(folder / kManifestName)) return;
    // It is searched too, since a backup's folder may have such a name.
    add_run_folder(*id, fs::canonical(folder));
  }
  if (folder.filename() == "lost+found" || !searched_.insert(fs::canonical(folder)).second) return;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const std::string name = entry.path().filename();
    std::error_code unreadable;
    if (entry.is_symlink(unreadable) && !is_a_halls_link(entry.path())) continue;
    if (entry.is_directory(unreadable)) {
      search(entry.path());
    } else if (unreadable) {
      problems.push_back(fmt::format("{}: {}", entry.path().string(), unreadable.message()));
    } else if (name.starts_with("catalog-") && name != "catalog-mark") {
      read_copy(entry.path());
    }
  }
} catch (const std::runtime_error& error) {
  problems.emplace_back(error.what());
}

void FoundRuns::read_copy(const fs::path& file) try {
  const DiskFile opened(file, DiskFile::Mode::read_only);
  std::optional<Catalog> copy =
      replay(DiskCatalogFile::records_in(opened.read(0, opened.stamp().size).text()));
  const auto is_same = [&](const Catalog& it) { return position_of(it) == position_of(*copy); };
  if (copy && std::ranges::none_of(copies_, is_same)) copies_.push_back(std::move(*copy));
} catch (const std::runtime_error& error) {
  problems.push_back(fmt::format("{}: {}", file.string(), error.what()));
}

void FoundRuns::add_run_folder(RunId id, const fs::path& folder) {
  std::optional<RunLabel> label;
  try {
    label = LabelFile<RunLabel>(folder).get().label;
  } catch (const std::exception& error) {
    problems.push_back(fmt::format("the label of {}: {}", folder.string(), error.what()));
  }
  auto run = std::ranges::find_if(
      runs, [&](const FoundRun& it) { return it.id == id && it.label == label; });
  if (run == runs.end()) run = runs.insert(run, {id, label});
  if (std::ranges::count(run->folders, folder) == 0) run->folders.push_back(folder);
}

// A folder with no label is read with each run of its number, since its files say whose they are.
void FoundRuns::place_unlabelled() {
  for (FoundRun& unlabelled : runs) {
    if (unlabelled.label) continue;
    const std::vector<fs::path> folders = unlabelled.folders;
    for (FoundRun& run : runs) {
      if (!run.label || run.id != unlabelled.id) continue;
      std::ranges::copy(folders, std::back_inserter(run.folders));
      unlabelled.folders.clear();
    }
    if (const std::vector<const Catalog*> copies = copies_with(unlabelled); !copies.empty()) {
      unlabelled.label = label_of(copies.front()->hall(), *copies.front()->find(unlabelled.id));
    }
  }
  std::erase_if(runs, [](const FoundRun& run) { return run.folders.empty(); });
}

// So that a run of which the folders have nothing is missed.
void FoundRuns::add_saved_runs() {
  std::set<HallId> halls;
  for (const Catalog& copy : copies_) {
    if (!halls.insert(copy.hall()).second) continue;
    for (const auto& entry : copy.runs()) {
      const Run& known = entry.second;
      const std::uint64_t saved = known.tally.complete + known.tally.partial;
      if (known.deleted || saved == 0) continue;
      auto run = std::ranges::find_if(runs, [&](const FoundRun& it) {
        return it.id == known.id && it.label && it.label->run == known.uid;
      });
      if (run == runs.end()) run = runs.insert(run, {known.id, label_of(copy.hall(), known)});
      run->saved_trains = saved;
    }
  }
}

}  // namespace trainline
