#include "client/verify/freed_audit.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "catalog/exports.h"
#include "catalog/saved_trains.h"
#include "client/fetch/folder_copy.h"
#include "files/folders/range_files.h"
#include "files/names.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

struct Flaws {
  ModuleSet modules;
  std::vector<std::string> causes;
};

Flaws find_flaws(const fs::path& folder, const RangeFiles& files, RangeFiles::Depth depth) try {
  if (files.modules().empty()) return {};
  if (!stamp_of(folder / manifest_name(files.range().run)))
    throw std::runtime_error("it is not there");
  Flaws flaws;
  for (const unsigned module : files.modules().members()) {
    if (auto flaw = files.find_flaw(folder, module, depth)) {
      flaws.modules.insert(module);
      flaws.causes.push_back(*flaw + ", and the hall no longer has its own copy");
    }
  }
  return flaws;
} catch (const std::runtime_error& error) {
  return {
      files.modules(),
      {fmt::format("the trains that the hall no longer has are in the archive at {0}, which this "
                   "machine cannot read ({1}); run `trainline verify {0}` where it is mounted",
                   folder.string(), error.what())}};
}

bool is_readable(const Folders& folders, const RangeFiles& files, const Verdict& verdict,
                 ModuleSet modules) try {
  for (const unsigned module : (modules & verdict.present()).members()) {
    read_any_copy(folders, files.name_of(module), {files.range(), module_part(module)}, verdict);
  }
  return true;
} catch (const std::runtime_error&) {
  return false;
}

// Nobody is told to keep an export or a former archive, so a copy there does not make all well.
bool is_meant_to_keep(const Session& session, RangeKey range, const fs::path& folder) {
  if (folder.parent_path() == session.config().archive.dir) return true;
  const Run& run = session.run(range.run);
  if (const Export* only = freed_to(run, range.index)) return folder == only->folder;
  // A catalog that has been put back does not know which archive a range was freed to.
  return std::ranges::any_of(run.exports, [&](const Export& copy) {
    return copy.archive != ArchiveId{} && folder == copy.folder;
  });
}

}  // namespace

std::vector<fs::path> folders_with(const Session& session, RangeKey range) {
  const Run& run = session.run(range.run);
  std::vector<fs::path> folders;
  const auto add = [&](const fs::path& folder) {
    if (std::ranges::count(folders, folder) == 0) folders.push_back(folder);
  };
  if (const Export* only = freed_to(run, range.index)) add(only->folder);
  for (const Export& copy : run.exports | std::views::reverse) {
    if (copy.archive != ArchiveId{}) add(copy.folder);
  }
  for (const Export& copy : run.exports | std::views::reverse) {
    if (copy.range(range.index).listed) add(copy.folder);
    for (const std::string& folder : copy.former_folders) add(folder);
  }
  // An archive that has been given a new label and a new path passes for another one.
  if (const auto& archive = session.config().archive; archive.exists()) {
    add(archive.dir / run_folder_name(main_of(run.id)));
  }
  return folders;
}

FreedAudit::FreedAudit(Session& session, RangeKey range, const LedgerBlock& verdicts,
                       bool read_all) {
  const Run& run = session.run(range.run);
  std::vector<std::pair<fs::path, bool>> folders;
  for (const fs::path& folder : folders_with(session, range)) {
    folders.emplace_back(folder, is_meant_to_keep(session, range, folder));
  }
  std::ranges::stable_partition(folders, [](const auto& folder) { return folder.second; });
  findings_.start(
      session.host(), [folders, read_all, files = RangeFiles(run, range.index, verdicts)] {
        Findings findings;
        using enum RangeFiles::Depth;
        ModuleSet lacking = files.modules();
        for (const auto& [folder, is_keeper] : folders) {
          const Flaws flaws = find_flaws(folder, files, read_all ? every_byte : index);
          if (findings.shortfalls.empty() || (is_keeper && flaws.causes.empty())) {
            findings.shortfalls = flaws.causes;
          } else if (!(lacking - flaws.modules).empty()) {
            findings.shortfalls.push_back(
                fmt::format("keep {}, which has files that the archive lacks", folder.string()));
          }
          lacking = lacking & flaws.modules;
          if (flaws.causes.empty()) break;
        }
        const auto paths = folders | std::views::keys;
        const Folders all(paths.begin(), paths.end());
        LedgerBlock unreadable = files.saved();
        std::erase_if(unreadable,
                      [&](const Verdict& it) { return is_readable(all, files, it, lacking); });
        findings.unreadable_trains = count_saved_trains(unreadable);
        return findings;
      });
}

}  // namespace trainline
