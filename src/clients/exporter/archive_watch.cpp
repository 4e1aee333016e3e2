#include "exporter/archive_watch.h"

#include <unistd.h>

#include <functional>
#include <set>

#include "files/folders/archive_label.h"
#include "files/folders/manifest.h"
#include "files/names.h"

namespace trainline::exporter {
namespace {

constexpr Duration kReadEvery = 500ms;
constexpr Duration kHangsAfter = 5s;

std::string why_unwritable(const std::filesystem::path& dir) try {
  if (::access(dir.c_str(), W_OK) != 0) {
    throw std::system_error(errno, std::generic_category(), "it cannot write to " + dir.string());
  }
  require_file_locks(dir);
  return {};
} catch (const std::system_error& error) {
  return error.what();
}

RunId newest_run_in(const std::filesystem::path& dir, HallId hall) {
  std::set<RunId, std::greater<>> runs;
  std::error_code unlistable;  // It can still be written to.
  for (const auto& entry : std::filesystem::directory_iterator(dir, unlistable)) {
    if (const auto run = parse_run_folder_name(entry.path().filename().native())) runs.insert(*run);
  }
  for (const RunId run : runs) {
    try {
      const auto found = read_manifest(dir / run_folder_name(run), {}, ManifestLines::heading);
      if (found && found->hall == hall && found->run == run) return run;
    } catch (const std::runtime_error&) {
      continue;  // Nothing shows that it is a run.
    }
  }
  return {};
}

}  // namespace

bool ArchiveWatch::advance() {
  const std::filesystem::path& dir = session_.config().archive.dir;
  const Instant now = session_.host().now();
  if (ended_.ready()) {
    try {
      if (const std::exception_ptr error = ended_.take()) std::rethrow_exception(error);
      archive_ = read_->archive;
      trouble_ = read_->trouble;
      newest_ = read_->newest;
    } catch (const std::runtime_error& error) {
      archive_ = {};
      trouble_ = error.what();
    }
  }
  if (ended_.waiting() && now - began_ > kHangsAfter) {
    archive_ = {};
    trouble_ = dir.string() + " does not answer";
  }
  const bool has_looked = archive_ != ArchiveId{} || !trouble_.empty();
  if (dir.empty() || ended_.waiting() || now - began_ < kReadEvery) return has_looked;
  began_ = now;
  session_.host().offload(
      Host::Pool::source,
      [read = read_, dir, hall = session_.catalog().hall()] {
        const ArchiveId found = identify_archive(dir, hall);
        *read = {found, why_unwritable(dir),
                 found == read->archive ? read->newest : newest_run_in(dir, hall)};
      },
      ended_.expect());
  return has_looked;
}

void ArchiveWatch::fill_in(ExportPoll& poll) const {
  poll.archive = archive_;
  poll.archive_trouble = trouble_;
  poll.newest_archived = newest_;
  poll.archive_dir = session_.config().archive.dir;
}

}  // namespace trainline::exporter
