#include "files/folders/replacement.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <regex>
#include <set>

#include "files/folders/archive_label.h"
#include "files/hdf5.h"
#include "files/names.h"
#include "files/part_file.h"
#include "files/store/seal.h"
#include "files/subfolders.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

fs::path leaving_folder(const fs::path& folder, RunId id) {
  return drafts_folder(folder, id) / "leaving";
}

// NFS and FUSE keep a removed file under such a name, in its folder, until it is closed.
bool outlives_its_removal(const fs::directory_entry& entry) {
  const std::string name = entry.path().filename();
  return name.starts_with(".nfs") || name.starts_with(".fuse_hidden");
}

// Freeing the files' space is slow, and readers wait until their folder has lost its name.
void discard_leaving(const fs::path& folder, RunId id) {
  fs::path gone = drafts_folder(folder, id) / "gone";
  for (unsigned number = 2; fs::exists(fs::symlink_status(gone)); ++number) {
    gone.replace_filename(fmt::format("gone-{}", number));
  }
  fs::rename(leaving_folder(folder, id), gone);
  for (const auto& entry : std::vector(fs::directory_iterator(gone), fs::directory_iterator())) {
    if (!outlives_its_removal(entry)) fs::remove(entry);
  }
  if (fs::is_empty(gone)) fs::remove(gone);
}

// Whether no edit would leave a file like that.
bool is_wrecked(const fs::path& file) try {
  if (file.extension() != ".nxs") return fs::is_empty(file);
  const auto lock = hdf5::lock();
  hdf5::open_to_read(file);
  return false;
} catch (const std::runtime_error&) {
  return true;
}

bool is_intact(const fs::path& folder, const FileSum& sum) { return !find_change(folder, sum); }

// Modules and trains.
using Fragments = std::set<std::pair<unsigned, TrainId>>;

// None unless it is a module's file whose index can be read.
Fragments fragments_in(const fs::path& folder, const std::string& name) {
  const std::optional<FileKey> key = module_file_key(name);
  if (!key) return {};
  const auto seal = read_seal(DiskFile(folder / name, DiskFile::Mode::read_only), *key);
  if (!seal) return {};
  Fragments fragments;
  for (const TrainId train : seal->trains_with_frames()) fragments.emplace(key->part.index, train);
  return fragments;
}

void move_file(const fs::path& from, const fs::path& to) try {
  make_subfolders(to.parent_path());
  fs::rename(from, to);
} catch (const fs::filesystem_error& error) {
  // A subfolder may be a link to another disk.
  if (error.code() != std::errc::cross_device_link) throw;
  PartFile copy(to);
  fs::copy_file(from, copy.disk().path(), fs::copy_options::overwrite_existing);
  copy.finish();
  fs::remove(from);
}

// A user may have a folder of the same name, so only what a fetch of this run writes is removed.
void remove_drafts(const fs::path& drafts, RunId run) {
  const std::regex own(fmt::format(
      R"(((RAW|CORR)-R{:04}-\w+-S\d+\.h5|(offset|pixels)\.h5|{}(\.geom|(-\d+)?\.nxs))(\.part)?)",
      run_number(run), run_folder_name(run)));
  for (const fs::directory_entry& entry : fs::directory_iterator(drafts)) {
    const std::string name = entry.path().filename();
    if (!fs::is_directory(entry.symlink_status())) {
      if (std::regex_match(name, own)) fs::remove(entry.path());
    } else if (std::regex_match(name, std::regex(R"(calibration|leaving|gone(-\d+)?)"))) {
      remove_drafts(entry.path(), run);
    }
  }
  if (fs::is_empty(drafts)) fs::remove(drafts);
}

// The manifest may have been removed since a failed replacement left only copies in `place`.
void put_back_unlisted(const fs::path& place, const fs::path& folder, const Manifest& manifest) {
  if (!fs::is_directory(place)) return;
  for (const fs::directory_entry& entry : fs::directory_iterator(place)) {
    const std::string name = entry.path().filename();
    const std::optional<FileKey> key = module_file_key(name);
    if (key && key->range.run == manifest.run && key->range.index < Manifest::Batch::kFirstShort &&
        !stamp_of(folder / name)) {
      move_file(entry.path(), folder / name);
      sync_folder(folder);
    }
  }
}

[[noreturn]] void fail_as_in_the_way(const fs::path& path) {
  throw std::runtime_error(path.string() +
                           " is in the way, and is not as Trainline left it; move it elsewhere");
}

// Returns where it is now, from `folder`.
std::string move_to_changed(const fs::path& folder, const std::string& name) {
  fs::path place = fs::path("changed") / name;
  for (unsigned copy = 2; fs::exists(folder / place); ++copy) {
    place = fs::path("changed") / std::to_string(copy) / name;
  }
  move_file(folder / name, folder / place);
  sync_folder((folder / place).parent_path());
  return place;
}

// Does all its reading when it is made, so that the files then change places in a moment.
class Replacement {
 public:
  // The `old` files are to go, and so are any others that have the drafts' names.
  Replacement(fs::path folder, RunId id, std::vector<FileSum> drafts, std::vector<FileSum> old)
      : folder_(std::move(folder)), id_(id), drafts_(std::move(drafts)) {
    for (const FileSum& draft : drafts_) {
      if (std::ranges::count(old, draft.name, &FileSum::name) == 0) old.push_back({draft.name});
    }
    std::erase_if(old, [this](const FileSum& sum) { return !stamp_of(folder_ / sum.name); });
    if (old.empty()) return;
    const Fragments successors = read_back();
    for (const FileSum& sum : old) {
      if (!std::ranges::includes(successors, fragments_in(folder_, sum.name))) {
        throw FolderIsFuller(folder_ / sum.name);
      }
      has_changed_[sum.name] = !is_as_written(sum);
    }
  }

  // Those whose names no draft has.
  void take_out_old() {
    for (const auto& [name, has_changed] : has_changed_) {
      if (std::ranges::count(drafts_, name, &FileSum::name) != 0) continue;
      if (has_changed) {
        notes_.push_back(set_aside(folder_, name));
      } else {
        fs::rename(folder_ / name, leaving_folder(folder_, id_) / name);
      }
    }
    sync_folder(folder_);
  }

  void move_in_drafts() {
    std::set<fs::path> parents{folder_};
    for (const FileSum& draft : drafts_) {
      if (has_changed_[draft.name]) notes_.push_back(set_aside(folder_, draft.name));
      move_file(drafts_folder(folder_, id_) / draft.name, folder_ / draft.name);
      parents.insert((folder_ / draft.name).parent_path());
    }
    std::ranges::for_each(parents, sync_folder);
  }

  [[nodiscard]] const Notes& notes() const { return notes_; }

 private:
  [[nodiscard]] Fragments read_back() const {
    Fragments fragments;
    for (const FileSum& draft : drafts_) {
      if (const auto change = find_change(drafts_folder(folder_, id_), draft)) {
        throw std::runtime_error("what was written reads back wrong: " + *change);
      }
      fragments.merge(fragments_in(drafts_folder(folder_, id_), draft.name));
    }
    return fragments;
  }

  [[nodiscard]] bool is_as_written(const FileSum& listed) const {
    const FileSum found = sum_file(folder_, listed.name);
    // A module's file that was never listed still has checksums of its own.
    const bool is_known = found == listed || std::ranges::count(drafts_, found) != 0 ||
                          (listed.bytes == 0 && module_file_key(listed.name));
    return is_known && is_intact(folder_, found);
  }

  fs::path folder_;
  RunId id_;
  std::vector<FileSum> drafts_;
  std::map<std::string, bool> has_changed_;  // Of the files that are to go.
  Notes notes_;
};

}  // namespace

fs::path drafts_folder(const fs::path& folder, RunId id) {
  return folder / (".drafts" + track_suffix(id));
}

std::string set_aside(const fs::path& folder, const std::string& name) {
  return fmt::format("{} was edited, damaged or written by an earlier release. It is now {}.", name,
                     move_to_changed(folder, name));
}

Notes publish_drafts(const fs::path& folder, RunId id, const std::vector<FileSum>& drafts,
                     const std::vector<FileSum>& listed) {
  std::vector<FileSum> old;
  std::ranges::copy_if(listed, std::back_inserter(old), [&](const FileSum& sum) {
    return std::ranges::count(drafts, sum.name, &FileSum::name) != 0;
  });
  Replacement replacement(folder, id, drafts, std::move(old));
  replacement.move_in_drafts();
  return replacement.notes();
}

Notes replace_files(const fs::path& folder, RunId id, const std::vector<FileSum>& old,
                    const Manifest::Batch& batch, bool is_listed, ManifestWriter& writer) {
  Replacement replacement(folder, id, batch.files.value_or(std::vector<FileSum>{}), old);
  make_subfolders(leaving_folder(folder, id));
  replacement.take_out_old();
  // A fetch refuses a folder with files that its manifest does not know.
  if (is_listed) replacement.move_in_drafts();
  writer.note(batch);
  writer.sync();
  if (!is_listed) replacement.move_in_drafts();
  discard_leaving(folder, id);
  return replacement.notes();
}

bool is_replacing_files(const fs::path& folder, RunId id) {
  std::error_code unreadable;
  return fs::exists(leaving_folder(folder, id), unreadable);
}

bool has_draft(const fs::path& folder, RunId id, const std::string& name) {
  return stamp_of(drafts_folder(folder, id) / name) || stamp_of(leaving_folder(folder, id) / name);
}

void clear_drafts(const fs::path& folder, const Manifest& manifest) {
  const RunId id = manifest.run;
  const fs::path drafts = drafts_folder(folder, id);
  const fs::path leaving = leaving_folder(folder, id);
  const fs::file_status found = fs::symlink_status(drafts);
  if (!fs::exists(found)) return;
  if (!fs::is_directory(found)) fail_as_in_the_way(drafts);
  for (const Manifest::Batch& batch : manifest.batches | std::views::values) {
    // A master file may name files that are gone, and each fetch writes it anew.
    if (!batch.files || batch.kind == Manifest::Batch::Kind::crystallography) continue;
    for (const FileSum& sum : *batch.files) {
      if (stamp_of(folder / sum.name) || !has_draft(folder, id, sum.name)) continue;
      const bool goes_back = stamp_of(leaving / sum.name) && !is_intact(drafts, sum);
      move_file((goes_back ? leaving : drafts) / sum.name, folder / sum.name);
      sync_folder((folder / sum.name).parent_path());
    }
  }
  if (manifest.all(Manifest::Batch::Kind::frames).empty() &&
      is_an_archive(fs::canonical(folder).parent_path())) {
    for (const fs::path& place : {leaving, drafts}) put_back_unlisted(place, folder, manifest);
  }
  remove_drafts(drafts, manifest.run);
  for (const fs::path& needed : {leaving, drafts / "gone"}) {
    const fs::file_status left = fs::symlink_status(needed);
    if (fs::is_directory(left)
            ? !std::ranges::all_of(fs::directory_iterator(needed), outlives_its_removal)
            : fs::exists(left)) {
      fail_as_in_the_way(needed);
    }
  }
  if (fs::exists(leaving)) discard_leaving(folder, id);
}

std::vector<FileSum> renew_descriptions(const fs::path& folder, const std::vector<fs::path>& drafts,
                                        const std::vector<FileSum>& listed, Edits edits,
                                        Notes& notes) {
  const auto is_listed = [&](const FileSum& sum) { return std::ranges::count(listed, sum) != 0; };
  std::vector<FileSum> sums;
  for (const fs::path& draft : drafts) {
    const std::string name = draft.filename();
    const FileSum& fresh = sums.emplace_back(sum_file(draft.parent_path(), name));
    const FileSum found = stamp_of(folder / name) ? sum_file(folder, name) : fresh;
    if (found != fresh && !is_listed(found)) {
      if (edits == Edits::stay && is_listed(fresh) && !is_wrecked(folder / name)) {
        notes.push_back(name +
                        " has changed since it was fetched, and is left as it is. To renew it, "
                        "move it away and fetch again.");
        continue;
      }
      notes.push_back(set_aside(folder, name));
    }
    fs::rename(draft, folder / name);
  }
  for (const FileSum& old : listed) {
    if (std::ranges::count(sums, old.name, &FileSum::name) != 0 || !stamp_of(folder / old.name))
      continue;
    if (find_change(folder, old)) {
      notes.push_back(set_aside(folder, old.name));
    } else if (drafts.empty()) {
      // It may name frames that have been replaced since, so it cannot stay.
      notes.push_back(fmt::format("{} could not be renewed. It is now {}.", old.name,
                                  move_to_changed(folder, old.name)));
    } else {
      fs::remove(folder / old.name);
    }
  }
  return sums;
}

}  // namespace trainline
