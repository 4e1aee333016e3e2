#include "client/freed_audit.h"

#include <fmt/format.h>

#include "catalog/exports.h"
#include "files/range_files.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> find_flaws(const fs::path& folder, const RangeFiles& files,
                                    RangeFiles::Depth depth) try {
  if (!stamp_of(folder / kManifestName)) throw std::runtime_error("it is not there");
  std::vector<std::string> flaws;
  for (const unsigned module : files.modules().members()) {
    if (auto flaw = files.find_flaw(folder, module, depth)) {
      flaws.push_back(*flaw + ", and the hall has freed its own copy");
    }
  }
  return flaws;
} catch (const std::runtime_error& error) {
  return {
      fmt::format("the trains that the hall has freed are in the archive at {0}, which this "
                  "machine cannot read ({1}); run `trainline verify {0}` where it is mounted",
                  folder.string(), error.what())};
}

// A catalog that has been put back does not know which archive a range was freed to.
std::vector<fs::path> folders_for(const Run& run, std::uint32_t range) {
  if (const Export* copy = freed_to(run, range)) return {copy->folder};
  std::vector<fs::path> folders;
  for (const Export& copy : run.exports) {
    if (copy.archive != ArchiveId{}) folders.emplace_back(copy.folder);
  }
  return folders;
}

}  // namespace

FreedAudit::FreedAudit(Session& session, RangeKey range, const LedgerBlock& verdicts,
                       bool read_all) {
  const Run& run = session.run(range.run);
  findings_.start(session.host(), [folders = folders_for(run, range.index), read_all,
                                   files = RangeFiles(run, range.index, verdicts)] {
    Findings findings;
    findings.trains = files.saved().size();
    for (const Verdict& verdict : files.saved()) findings.bytes += stored_bytes(verdict);
    using enum RangeFiles::Depth;
    for (const fs::path& folder : folders) {
      findings.shortfalls = find_flaws(folder, files, read_all ? every_byte : index);
      if (findings.shortfalls.empty()) break;
    }
    return findings;
  });
}

}  // namespace trainline
