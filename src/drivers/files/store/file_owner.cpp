#include "files/store/file_owner.h"

#include <algorithm>

#include "files/names.h"
#include "files/store/label_file.h"
#include "files/store/seal.h"

namespace trainline {
namespace {

// A file that is damaged at both ends is known by a record. This much has at least one.
constexpr std::uint64_t kSearchBytes = 128 << 20;

FileOwner judge(const DiskFile& file, FileKey key, const std::optional<RunLabel>& run) {
  if (run && names_another_run(file, *run)) return FileOwner::another_run;
  if (!is_exdf_name(file.path().filename().native()) || (run && names_run(file, *run))) {
    return FileOwner::this_run;
  }
  const std::optional<Seal> seal = read_seal(file, key);
  const Log log =
      seal ? seal->log() : scan_log(file, key, std::min(file.stamp().size, kSearchBytes));
  if (has_trains_of_another(log, run)) return FileOwner::another_run;
  if (seal || !log.records.empty()) return FileOwner::this_run;
  return file.has_bad_sector() ? FileOwner::hidden : FileOwner::nobody;
}

}  // namespace

FileOwner owner_of(const std::filesystem::path& path, FileKey key,
                   const std::optional<RunLabel>& run) {
  try {
    return judge(DiskFile(path, DiskFile::Mode::read_only), key, run);
  } catch (const std::system_error& error) {
    if (!is_refusal(error.code()) || !is_exdf_name(path.filename().native())) throw;
    return FileOwner::hidden;
  }
}

bool has_trains_of_another(const Log& log, const std::optional<RunLabel>& run) {
  return run && !log.records.empty() &&
         !(run->fits(log.records.begin()->first) && run->fits(log.records.rbegin()->first));
}

}  // namespace trainline
