#include "client/fetch/other_copy.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <ranges>
#include <set>
#include <thread>

#include "catalog/run_folder_name.h"
#include "catalog/tracks.h"
#include "client/runs/run_facts.h"
#include "files/folders/archive_label.h"
#include "files/folders/manifest.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;
using WhyNoCopy = std::optional<std::string>;

constexpr Duration kLongestLook = 5s;
constexpr Duration kLongestReading = 60s;

enum class Depth : std::uint8_t { sizes, every_byte };

WhyNoCopy find_lack_in(const Manifest& manifest, const Run& run) {
  if (manifest.selection != Manifest::Selection{ModuleSet::first(run.settings.shape.modules)}) {
    return "that folder now has only a choice of its trains or modules, or has them as photons";
  }
  if (!manifest.complete) return "its manifest is not complete";
  const std::uint64_t saved = run.tally.complete + run.tally.partial;
  if (manifest.saved_trains() < saved) {
    return fmt::format("that folder has only {} of its {} saved trains", manifest.saved_trains(),
                       saved);
  }
  // A salvage calls its folder complete if that has all that it could read.
  std::uint64_t bytes = 0;
  for (const Manifest::Batch* batch : manifest.all(Manifest::Batch::Kind::frames)) {
    bytes += batch->stored_bytes;
  }
  if (bytes < run.stored_bytes) return "some of its trains lack modules in that folder";
  return std::nullopt;
}

WhyNoCopy find_lack(const Run& run, const Export& copy, Depth depth) try {
  const fs::path folder = copy.folder;
  const std::optional<Manifest> manifest = read_manifest(folder, run.id);
  if (!manifest || manifest->uid != run.uid) return "this machine does not find it there";
  if (copy.archive != ArchiveId{}) identify_archive(folder.parent_path(), manifest->hall);
  if (WhyNoCopy lack = find_lack_in(*manifest, run)) return lack;
  for (const auto& [id, batch] : manifest->batches) {
    for (const FileSum& sum : batch.files.value_or(std::vector<FileSum>{})) {
      const std::optional<FileStamp> stamp = stamp_of(folder / sum.name);
      if (!stamp) return sum.name + " is missing there";
      if (fs::is_symlink(folder / sum.name)) return sum.name + " is only a link there";
      if (stamp->size != sum.bytes || (depth == Depth::every_byte && find_change(folder, sum))) {
        return sum.name + " has changed there";
      }
    }
  }
  return std::nullopt;
} catch (const std::runtime_error& error) {
  return fmt::format("this machine cannot look there ({})", error.what());
}

WhyNoCopy find_lack_in_time(const Run& run, const Export& copy, Depth depth) {
  std::packaged_task look(find_lack);
  auto lack = look.get_future();
  std::thread(std::move(look), run, copy, depth).detach();
  const Duration patience = depth == Depth::sizes ? kLongestLook : kLongestReading;
  if (lack.wait_for(patience) == std::future_status::ready) return lack.get();
  if (depth == Depth::sizes) return "that folder does not answer in time";
  return fmt::format(
      "its files there cannot all be read in {:.0f} s (`trainline verify {}` takes the time)",
      to_seconds(patience), copy.folder);
}

WhyNoCopy find_lack_with_tracks(const Run& run, std::span<const Run> tracks, const Export& copy) {
  WhyNoCopy lack = find_lack_in_time(run, copy, Depth::sizes);
  if (!lack) lack = find_lack_in_time(run, copy, Depth::every_byte);
  for (const Run& track : tracks) {
    if (lack) break;
    lack = find_lack_in_time(track, copy, Depth::every_byte);
    if (lack) lack = fmt::format("as for {}, {}", source_name_of(track.settings), *lack);
  }
  return lack;
}

OtherCopy proved(const Export& copy) {
  return {true, fmt::format("It is archived in {}, which stays.", copy.folder)};
}

}  // namespace

OtherCopy find_other_copy(const Run& run, std::span<const Run> tracks,
                          const ArchiveConfig& archive) {
  std::vector<std::string> doubts;
  std::set<std::string> seen;
  for (const Export& copy : run.exports | std::views::reverse) {
    if (copy.state != Export::State::complete || !seen.insert(copy.folder).second) continue;
    const WhyNoCopy lack = find_lack_with_tracks(run, tracks, copy);
    if (!lack) return proved(copy);
    doubts.push_back(fmt::format("to {}, but {}", copy.folder, *lack));
  }
  // What was freed to an earlier archive reaches today's by hand, and may have moved with it since.
  if (archive.exists() &&
      std::ranges::any_of(run.placements | std::views::values, &Placement::is_freed)) {
    const Export copy{.folder = archive.dir / run_folder_name(run.id)};
    if (!seen.contains(copy.folder) && !find_lack_with_tracks(run, tracks, copy))
      return proved(copy);
  }
  if (!doubts.empty()) {
    return {false, fmt::format("It was exported {}, so there may be no other whole copy.",
                               fmt::join(doubts, ", and "))};
  }
  const Export* copy = foremost_export(run);
  if (copy == nullptr || listed_trains(run, *copy) == 0) return {false, "It is not archived."};
  return {false, fmt::format("It is not archived: {} has only {} of {} trains.", copy->folder,
                             listed_trains(run, *copy), run.tally.total())};
}

}  // namespace trainline
