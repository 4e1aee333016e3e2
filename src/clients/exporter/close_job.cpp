#include <algorithm>
#include <ranges>
#include <regex>
#include <set>

#include "client/fetch/descriptions.h"
#include "client/runs/run_facts.h"
#include "exporter/job.h"

namespace trainline::exporter {
namespace {

namespace fs = std::filesystem;
using Batch = Manifest::Batch;
using Indexes = std::vector<std::uint32_t>;

// Of these ranges, those whose files the manifest does not list, or not as they are.
Indexes find_unlisted(const Destination& destination, Indexes ranges) {
  if (!destination.is_open()) return ranges;
  const fs::path& folder = destination.folder();
  const Manifest manifest = read_manifest(folder, destination.heading().run).value_or(Manifest{});
  const auto is_there = [&](const FileSum& sum) {
    return stamp_of(folder / sum.name) && sum_file(folder, sum.name) == sum;
  };
  std::erase_if(ranges, [&](std::uint32_t range) {
    const auto batch = manifest.batches.find({Batch::Kind::frames, range});
    return batch != manifest.batches.end() && batch->second.files &&
           std::ranges::all_of(*batch->second.files, is_there);
  });
  destination.require_open();
  return ranges;
}

// The folder was whole once, and still has these ranges.
bool has_kept(const Destination& destination, const Indexes& ranges) {
  if (!find_unlisted(destination, ranges).empty()) return false;
  const std::optional<Manifest> manifest =
      read_manifest(destination.folder(), destination.heading().run);
  return manifest && manifest->has_been_complete;
}

void remove_jobs_drafts(const fs::path& folder, RunId run) {
  const std::string prefix = drafts_prefix(run);
  const std::regex job_number("[0-9a-f]{16}");
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    std::error_code still_in_use;
    const std::string name = entry.path().filename();
    if (name.starts_with(prefix) && std::regex_match(name.substr(prefix.size()), job_number)) {
      fs::remove_all(entry.path(), still_in_use);
    }
  }
}

// Reads back all but the frames, which have been, and ends the manifest.
bool seal(const Destination& destination, const Manifest& manifest, ManifestWriter& writer,
          bool is_whole, bool is_alone) {
  const fs::path& folder = destination.folder();
  destination.require_whole_ranges(manifest);
  for (const Batch& batch : manifest.batches | std::views::values) {
    if (batch.kind == Batch::Kind::frames) continue;
    for (const FileSum& sum : batch.files.value_or(std::vector<FileSum>{})) {
      if (const auto change = find_change(folder, sum)) {
        throw std::runtime_error("what was written reads back wrong: " + *change);
      }
      DiskFile(folder / sum.name, DiskFile::Mode::read_only).sync();  // It may have been copied in.
      sync_folder((folder / sum.name).parent_path());
    }
  }
  clear_drafts(folder, manifest);
  if (is_alone) remove_jobs_drafts(folder, manifest.run);
  writer.end(is_whole);
  sync_folder(folder.parent_path());
  destination.require_open();
  return true;
}

// Adds what a fetched folder has besides its frames.
class CloseJob final : public Job {
 public:
  CloseJob(Workshop& shop, const ExportJob& order, const Export& copy)
      : Job(shop, order, copy), tally_(run().tally) {
    for (const auto& [range, done] : copy.ranges) {
      if (done.listed) listed_.push_back(range);
    }
    unlisted_.start(session().host(), std::bind_front(find_unlisted, destination(), listed_));
  }

  Outcome advance() override {
    if (unlisted_.result() == nullptr) return std::nullopt;
    if (!unlisted_.result()->empty()) return list_again(*unlisted_.result());
    const std::optional<bool> whole = is_whole();
    if (!whole) return std::nullopt;
    if (!opening_) opening_.emplace(session(), destination());
    FetchContext& context = opening_->context();
    if (!opening_->advance() || !has_tables(context) || !constants_.load(context) ||
        !descriptions_.write(context, report_)) {
      return std::nullopt;
    }
    if (sealed_.idle()) {
      sealed_.start(session().host(),
                    [destination = destination(), manifest = context.manifest,
                     writer = context.writer, is_whole = *whole, is_alone = is_alone()] {
                      return seal(destination, manifest, *writer, is_whole, is_alone);
                    });
    }
    if (sealed_.result() == nullptr) return std::nullopt;
    return {{FinishExport{order().run, order().id, tally_}}};
  }

 private:
  // An `export` into the archive may have put back a freed range that the archive's own has lost.
  // And a folder may have freed ranges from before its archive got a new label. Nothing until that
  // has been looked at.
  std::optional<bool> is_whole() {
    std::set<std::uint32_t> listed(listed_.begin(), listed_.end());
    for (const Export& other : run().exports) {
      if (other.archive != ArchiveId{} || destination().folder() != other.folder) continue;
      for (const auto& [range, done] : other.ranges) {
        if (done.listed) listed.insert(range);
      }
    }
    if (listed.size() == decided_ranges(run())) return true;
    if (!destination().is_archive()) return false;
    if (kept_.idle()) {
      Indexes others;
      for (std::uint32_t range = 0; range < decided_ranges(run()); ++range) {
        if (!listed.contains(range)) others.push_back(range);
      }
      kept_.start(session().host(), std::bind_front(has_kept, destination(), others));
    }
    return kept_.result() == nullptr ? std::nullopt : std::optional(*kept_.result());
  }

  [[nodiscard]] bool is_alone() const {
    return std::ranges::none_of(run().exports, [this](const Export& other) {
      return other.id != order().id && other.state == Export::State::writing &&
             other.archive == ArchiveId{} && destination().folder() == other.folder;
    });
  }

  [[nodiscard]] std::vector<Command> list_again(const Indexes& ranges) const {
    std::vector<Command> commands;
    for (const std::uint32_t range : ranges) {
      if (!run().is_placed(range)) continue;
      commands.emplace_back(NoteExport{{order().run, range},
                                       order().id,
                                       run().placement(range)->ledger,
                                       NoteExport::Finding::missing});
    }
    return commands;
  }

  bool has_tables(FetchContext& context) {
    if (has_tables_ || tally_.total() == 0) return true;
    if (!tables_) {
      tables_ = fetch_tables(context, {Batch::Kind::tables, 0, run().first, run().last.value()});
    }
    return has_tables_ = advance_wholly(*tables_);
  }

  Tally tally_;
  Indexes listed_;
  DiskWork<Indexes> unlisted_;
  DiskWork<bool> kept_;
  std::optional<Opening> opening_;
  std::unique_ptr<BatchFetch> tables_;
  bool has_tables_ = false;
  FolderConstants constants_;
  Descriptions descriptions_;
  FetchReport report_;
  DiskWork<bool> sealed_;
};

}  // namespace

std::unique_ptr<Job> close_job(Workshop& shop, const ExportJob& order, const Export& copy) {
  return std::make_unique<CloseJob>(shop, order, copy);
}

}  // namespace trainline::exporter
