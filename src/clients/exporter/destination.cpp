#include "exporter/destination.h"

#include <fmt/format.h>

#include "client/fetch/fetch_folder.h"
#include "files/folders/archive_label.h"
#include "files/store/label_file.h"
#include "files/store/stored_run_folder.h"

namespace trainline::exporter {
namespace {

namespace fs = std::filesystem;
using Batch = Manifest::Batch;

[[noreturn]] void fail_as_gone(const fs::path& folder) {
  throw std::runtime_error(
      fmt::format("{} lacks what has been written to it; all storage nodes must have the same "
                  "folder mounted there",
                  folder.string()));
}

}  // namespace

Destination::Destination(const Session& session, RunId run, const Export& copy)
    : folder_(copy.folder),
      archive_(copy.archive),
      archive_dirs_{session.config().archive.dir},
      first_(session.run(run).range_first(0)),
      range_span_(raw(session.run(run).range_first(1)) - raw(first_)),
      heading_(manifest_for(session, run, {})),
      has_begun_(!copy.ranges.empty()) {
  for (const Export& other : session.run(run).exports) {
    if (other.archive != ArchiveId{}) archive_dirs_.insert(fs::path(other.folder).parent_path());
  }
}

// Release 0.2.0 gave short batches the numbers that ranges have.
void Destination::require_whole_ranges(const Manifest& manifest) const {
  for (const auto& [id, batch] : manifest.batches) {
    const bool is_whole = batch.kind == Batch::Kind::frames
                              ? batch.first == first_ + batch.sequence * range_span_
                              : batch.sequence == 0;
    if (is_whole) continue;
    throw std::runtime_error(folder_.string() +
                             " holds short files, of a fetch while the run was recording; fetch it "
                             "again to join them, or choose another folder");
  }
}

void Destination::require_right_place() const {
  const fs::path parent = folder_.parent_path();
  std::error_code unreadable;  // Then it cannot be written either.
  const fs::path real_parent = fs::weakly_canonical(folder_, unreadable).parent_path();
  if (archive_dirs_.contains(parent) || (!unreadable && archive_dirs_.contains(real_parent))) {
    const ArchiveId found =
        identify_archive(archive_dirs_.contains(parent) ? parent : real_parent, heading_.hall);
    if (is_archive() && found != archive_) {
      throw std::runtime_error("another archive has taken the place of " + parent.string());
    }
  }
  if (is_stored_run_folder(folder_)) {
    throw std::runtime_error(folder_.string() +
                             " leads into a storage node's own store, whose files are no copies");
  }
}

void Destination::make_folder() const {
  if (!archive_dirs_.contains(folder_.parent_path())) return make_fetch_folder(folder_);
  require_right_place();
  make_folder_in_archive(folder_);
}

bool Destination::is_open() const {
  require_right_place();
  const std::optional<Manifest> found = read_manifest(
      folder_, heading_.run, has_begun_ ? ManifestLines::heading : ManifestLines::all);
  if (!found) {
    if (has_begun_ && !is_archive()) fail_as_gone(folder_);
    return false;
  }
  require_same_fetch(folder_, *found, heading_);
  require_whole_ranges(*found);
  return true;
}

void Destination::require_open() const {
  if (!is_open()) fail_as_gone(folder_);
}

Opening::Opening(Session& session, const Destination& destination)
    : context_{.session = session,
               .run = destination.heading().run,
               .folder = destination.folder(),
               .manifest = destination.heading(),
               .is_export = true} {
  destination.make_folder();
  take_folder(context_);
  if (!session.run(context_.run).settings.needs_constants()) return;
  const auto listed = context_.manifest.all(Batch::Kind::constants);
  constants_ =
      fetch_constants(context_, listed.empty() ? Batch{Batch::Kind::constants} : *listed.front());
}

bool Opening::advance() {
  if (constants_ && advance_wholly(*constants_)) constants_.reset();
  return !constants_;
}

bool advance_wholly(BatchFetch& fetch) {
  if (!fetch.advance()) return false;
  if (!fetch.report().losses.empty()) throw std::runtime_error(fetch.report().losses.front());
  return true;
}

}  // namespace trainline::exporter
