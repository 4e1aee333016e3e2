#include "client/fetch/batch_fetch.h"

#include <algorithm>
#include <regex>

#include "client/fetch/fetch_plan.h"
#include "client/fetch/later_keys.h"
#include "files/layout/run_tables.h"
#include "files/names.h"

namespace trainline {

namespace fs = std::filesystem;

namespace {

// A fetch that was killed may have left some that it had not listed yet.
void add_unlisted_masters(const fs::path& folder, RunId run, std::vector<FileSum>& files) {
  const std::regex master(run_folder_name(run) + R"((-\d{3})?\.nxs)");
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const std::string name = entry.path().filename();
    if (std::regex_match(name, master) && std::ranges::count(files, name, &FileSum::name) == 0) {
      files.push_back({name});
    }
  }
}

}  // namespace

RunSettings FetchContext::settings() const {
  RunSettings settings = session.run(run).settings;
  if (is_export) return settings;
  if (!manifest.selection.as_photons)
    return without_old_defaults(std::move(settings), session.config());
  settings = with_later_keys(std::move(settings), session.config());
  settings.processing = Processing::photons;
  return settings;
}

void FetchContext::note(const Manifest::Batch& batch) {
  manifest.add(batch);
  if (writer) writer->note(batch);
}

fs::path BatchFetch::folder() const {
  return context_.writer ? drafts_folder(context_.folder, context_.run) : context_.folder;
}

bool BatchFetch::advance() {
  if (!is_checked_) {
    if (!check()) return false;
    is_checked_ = true;
    // Noted before the files are written, so that an edit meanwhile leaves them out of date.
    if (!batch_.files) {
      const Run& run = context_.session.run(context_.run);
      batch_.label_edits = run.settings.labels.edits;
      batch_.steps = steps_in(run, batch_);
      batch_.given_up = given_up_in(run, batch_);
      batch_.layout = layout_of(run.settings);
    }
  }
  if (!batch_.files && !fetch()) return false;
  if (!written_ || !context_.writer) return true;
  if (batch_.replaces.empty()) return publish();
  return !batch_.files || replace();
}

bool BatchFetch::check() {
  if (!batch_.files) return true;
  if (intact_.idle()) {
    listed_ = *batch_.files;
    intact_.start(context_.session.host(), [folder = context_.folder, files = listed_]() mutable {
      std::erase_if(files,
                    [&](const FileSum& sum) { return find_change(folder, sum).has_value(); });
      return files;
    });
  }
  if (intact_.result() == nullptr) return false;
  if (*intact_.result() != listed_ || (batch_.lacks_masks && !context_.constants.empty())) {
    batch_.files.reset();
    return true;
  }
  for (const FileSum& sum : *batch_.files) report_file(sum.name);
  report_.trains = report_.kept_trains = batch_.saved_trains;
  report_.bytes = batch_.stored_bytes;
  return true;
}

bool BatchFetch::fetch() {
  if (!written_) {
    written_ = write();
    if (!written_) return false;
    for (const fs::path& file : written_->files) report_file(file.lexically_relative(folder()));
    if (!context_.writer) return true;  // Whoever lists drafts sums them.
    sums_.start(context_.session.host(), [folder = folder(), written = *written_] {
      std::vector<FileSum> sums = written.sums;
      for (const fs::path& file : std::span(written.files).subspan(sums.size())) {
        sums.push_back(sum_file(folder, file.lexically_relative(folder)));
      }
      return sums;
    });
  }
  if (sums_.result() == nullptr) return false;
  if (!written_->whole) return true;
  batch_.files = *sums_.result();
  batch_.saved_trains = report_.trains;
  batch_.stored_bytes = report_.bytes;
  batch_.lacks_masks = written_->lacks_masks;
  return true;
}

bool BatchFetch::publish() {
  if (published_.idle()) {
    // If some files could not be written again, the old ones stay listed, and `verify` names those.
    std::vector<FileSum> drafts = *sums_.result();
    if (!batch_.files && !intact_.idle()) {
      std::erase_if(drafts, [this](const FileSum& draft) {
        return std::ranges::count(*intact_.result(), draft.name, &FileSum::name) != 0;
      });
    }
    // A batch that is written whether or not it is there comes without its files.
    if (const auto same = context_.manifest.batches.find(batch_.id());
        listed_.empty() && same != context_.manifest.batches.end() && same->second.files) {
      listed_ = *same->second.files;
    }
    published_.start(context_.session.host(), [folder = context_.folder, run = context_.run, drafts,
                                               listed = listed_, lock = context_.writer] {
      return publish_drafts(folder, run, drafts, listed);
    });
  }
  if (published_.result() == nullptr) return false;
  report_.notes = *published_.result();
  if (batch_.files) context_.note(batch_);
  return true;
}

bool BatchFetch::replace() {
  using Kind = Manifest::Batch::Kind;
  Manifest& manifest = context_.manifest;
  if (published_.idle()) {
    std::vector<FileSum> old;
    for (const std::uint32_t sequence : batch_.replaces) {
      if (const auto& files = manifest.batches.at({batch_.kind, sequence}).files) {
        old.insert(old.end(), files->begin(), files->end());
      } else if (batch_.kind == Kind::frames) {
        // Some modules of a batch that was not whole may be there, unlisted.
        const RunSettings settings = context_.settings();
        for (const unsigned module : manifest.selection.modules.members()) {
          old.push_back({visible_name({{context_.run, sequence}, module_part(module)},
                                      settings.processing, settings.detector_in_names())});
        }
      } else if (batch_.kind == Kind::tables) {
        // A fetch may have been killed between naming and listing them.
        const Processing processing = context_.settings().processing;
        old.push_back({readings_file_name({context_.run, sequence}, processing)});
        old.push_back({ledger_file_name({context_.run, sequence}, processing)});
      }
    }
    // A master file would read the frames of files that are gone as its fill value.
    for (const Manifest::Batch* descriptions : manifest.all(Kind::crystallography)) {
      std::ranges::copy_if(descriptions->files.value_or(std::vector<FileSum>{}),
                           std::back_inserter(old), [&](const FileSum& sum) {
                             return batch_.kind == Kind::frames && sum.name.ends_with(".nxs");
                           });
    }
    const auto same = manifest.batches.find(batch_.id());
    const bool is_listed = same != manifest.batches.end() && same->second.first == batch_.first &&
                           same->second.last == batch_.last;
    published_.start(context_.session.host(),
                     [folder = context_.folder, old, batch = batch_, is_listed,
                      writer = context_.writer, run = context_.run]() mutable {
                       if (!is_listed && batch.kind == Kind::frames)
                         add_unlisted_masters(folder, run, old);
                       return replace_files(folder, run, old, batch, is_listed, *writer);
                     });
  }
  if (published_.result() == nullptr) return false;
  report_.notes = *published_.result();
  manifest.add(batch_);
  return true;
}

void BatchFetch::report_file(const std::string& name) {
  const fs::path file = context_.folder / name;
  if (batch_.kind == Manifest::Batch::Kind::frames) report_.files.push_back(file);
  if (batch_.kind == Manifest::Batch::Kind::tables) report_.tables.push_back(file);
  if (file.filename() == "offset.h5") report_.offsets = file;
}

}  // namespace trainline
