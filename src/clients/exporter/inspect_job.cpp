#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>

#include "catalog/exports.h"
#include "catalog/layout.h"
#include "client/pending.h"
#include "exporter/job.h"

namespace trainline::exporter {
namespace {

namespace fs = std::filesystem;
using Finding = NoteExport::Finding;

constexpr unsigned kMostMisses = 3;
constexpr Duration kLongestMissing = 10s;
constexpr unsigned kMissesForEachRewrite = 16;  // Once they are beyond both of those.

// Checks the indexes of files that have been written against the ledger. To list them, it then adds
// them to the manifest. To free them, it first reads all their bytes, and the manifest must have
// them as they are.
class InspectJob final : public Job {
 public:
  using Job::Job;

  Outcome advance() override {
    if (!ranges() || (frees() && !has_read_back())) return std::nullopt;
    if (found_.idle()) {
      found_.start(session().host(), [destination = destination(), ranges = ranges(),
                                      frees = frees(), sound = sound_] {
        return Inspection{inspect(destination, *ranges, frees ? &sound : nullptr),
                          std::chrono::steady_clock::now()};
      });
    }
    const std::optional<WallTime> hall_time = session().hall_time();
    if (found_.result() == nullptr || (frees() && !hall_time)) return std::nullopt;
    const auto& [findings, ended] = *found_.result();
    if (!frees()) require_progress(findings);
    std::vector<Command> commands;
    for (const Range& range : *ranges()) {
      const std::optional<ModuleSet>& missing = findings.at(commands.size());
      if (missing) {
        if (!has_its_frames(range)) return std::nullopt;
        commands.emplace_back(note(range, Finding::missing, *missing));
      } else if (frees()) {
        const WallTime proved_at = *hall_time - (session().host().steady() - ended);
        commands.emplace_back(FreeRange{range.files.range(), order().id, range.ledger, proved_at});
      } else {
        commands.emplace_back(note(range, Finding::listed));
      }
    }
    return commands;
  }

 private:
  // For each range, nothing if all is well, and otherwise the modules to write before it is listed.
  using Findings = std::vector<std::optional<ModuleSet>>;
  struct Inspection {
    Findings findings;
    Instant ended;
  };
  // By name, the files whose every byte was right, as they were before they were read.
  using SoundFiles = std::map<std::string, FileStamp>;

  [[nodiscard]] bool frees() const { return order().kind == ExportJob::Kind::free; }

  // A run may leave the archive once it is freed. If it cannot be written again, it is left alone.
  // False until the nodes have listed their leftovers, since the catalog knows only who has any.
  bool has_its_frames(const Range& range) {
    const Placement* placement = run().placement(range.files.range().index);
    if (!frees() || placement == nullptr || !placement->is_freed()) return true;
    if (is_whole_on_storage(run(), *placement)) {
      const LedgerBlock& saved = range.files.saved();
      auto& survey = surveys_[range.files.range()];
      if (survey.idle())
        session().reader().survey(range.files.range(), false, survey.expect(), saved);
      if (!survey.ready()) return false;
      const auto is_there = [&](const Verdict& verdict) {
        return can_rebuild(verdict.present(), survey.peek()->copies_of(verdict));
      };
      if (std::ranges::all_of(saved, is_there)) return true;
    }
    throw std::runtime_error(
        "some storage nodes still have frames that were freed, and keep them until the run is back "
        "in that folder or is deleted");
  }

  // A file that the archive lacks is written again. That never ends if its writer has it already.
  void require_progress(const Findings& findings) {
    if (std::ranges::any_of(findings, [](const auto& missing) { return !missing; })) {
      shop().misses.erase(order().id);
      return;
    }
    const Instant now = session().host().now();
    auto& [since, count] =
        shop().misses.try_emplace(order().id, Workshop::Misses{now}).first->second;
    ++count;
    if (count > kMostMisses && now - since > kLongestMissing &&
        count % kMissesForEachRewrite != 0) {
      throw std::runtime_error(
          "it does not find the files that other storage nodes have written there; all of them "
          "must have the same folder mounted");
    }
  }

  bool has_read_back() {
    bool have_ended = true;
    for (const Range& range : *ranges()) {
      for (const unsigned module : range.files.modules().members()) {
        const std::string name = range.files.name_of(module);
        auto& read = reads_[name];
        if (read.idle()) {
          read.start(
              session().host(),
              [folder = destination().folder(), kept = ranges(), files = &range.files, module] {
                return read_back(folder, *files, module);
              },
              Host::Pool::read);
        }
        have_ended = have_ended && read.result() != nullptr;
        if (have_ended && *read.result()) sound_.emplace(name, **read.result());
      }
    }
    return have_ended;
  }

  // Nothing unless the file is sound.
  static std::optional<FileStamp> read_back(const fs::path& folder, const RangeFiles& files,
                                            unsigned module) {
    const std::optional<FileStamp> stamp = stamp_of(folder / files.name_of(module));
    const auto flaw = files.find_flaw(folder, module, RangeFiles::Depth::every_byte);
    if (flaw) spdlog::warn("{}, so the hall keeps its own copy", *flaw);
    return flaw ? std::nullopt : stamp;
  }

  // The modules whose files were not sound, or have changed since.
  static ModuleSet find_unproved(const fs::path& folder, const RangeFiles& files,
                                 const SoundFiles& sound) {
    ModuleSet unproved;
    for (const unsigned module : files.modules().members()) {
      const auto found = sound.find(files.name_of(module));
      if (found == sound.end() || stamp_of(folder / found->first) != found->second) {
        unproved.insert(module);
      }
    }
    return unproved;
  }

  // `sound` is null if the ranges are to be listed.
  static Findings inspect(const Destination& destination, const std::vector<Range>& ranges,
                          const SoundFiles* sound) {
    const bool frees = sound != nullptr;
    const fs::path& folder = destination.folder();
    if (!destination.is_open()) return {ranges.size(), destination.heading().selection.modules};
    sync_folder(folder);  // A client of a network file system then sees the others' files too.
    const std::optional<Manifest> manifest = read_manifest(folder, destination.heading().run);
    Findings findings;
    std::vector<Manifest::Batch> to_list;
    for (const Range& range : ranges) {
      Manifest::Batch batch = range.batch;
      ModuleSet missing = sum_files(destination, range.files, batch.files.emplace());
      if (frees) missing = missing | find_unproved(folder, range.files, *sound);
      const bool is_listed = manifest && lists(*manifest, batch);
      const bool is_well = missing.empty() && (!frees || is_listed);
      findings.push_back(is_well ? std::nullopt : std::optional(missing));
      if (is_well && !is_listed) to_list.push_back(std::move(batch));
    }
    if (!to_list.empty()) {
      destination.require_open();
      ManifestWriter writer(folder, destination.heading().run);
      for (const Manifest::Batch& batch : to_list) writer.note(batch);
    }
    if (manifest || !to_list.empty()) {
      DiskFile(folder / manifest_name(destination.heading().run), DiskFile::Mode::read_only).sync();
      sync_folder(folder);
      sync_folder(folder.parent_path());
    }
    destination.require_open();
    return findings;
  }

  // Returns the modules whose files are missing or wrong.
  static ModuleSet sum_files(const Destination& destination, const RangeFiles& files,
                             std::vector<FileSum>& sums) {
    const auto look = [&](unsigned module) {
      auto flaw = files.find_flaw(destination.folder(), module, RangeFiles::Depth::index);
      if (const fs::path path = destination.folder() / files.name_of(module);
          fs::is_symlink(path)) {
        flaw = path.string() + " is only a link";
      }
      if (flaw) return std::pair(flaw, FileSum{});
      // Somebody else may have copied it there.
      DiskFile(destination.folder() / files.name_of(module), DiskFile::Mode::read_only).sync();
      return std::pair(flaw, sum_file(destination.folder(), files.name_of(module)));
    };
    // All at once, since each takes a dozen round trips to a network file system.
    std::map<unsigned, std::future<std::pair<std::optional<std::string>, FileSum>>> looks;
    for (const unsigned module : files.modules().members()) {
      looks[module] = std::async(std::launch::async, look, module);
    }
    ModuleSet missing;
    for (auto& [module, found] : looks) {
      const auto [flaw, sum] = found.get();
      if (!flaw) {
        sums.push_back(sum);
      } else if (destination.is_archive()) {
        missing.insert(module);
      } else {
        throw std::runtime_error(*flaw +
                                 ", though a storage node has written it; all of them must have "
                                 "the same folder mounted there");
      }
    }
    return missing;
  }

  static bool lists(const Manifest& manifest, const Manifest::Batch& batch) {
    const auto found = manifest.batches.find(batch.id());
    return found != manifest.batches.end() && found->second.files == batch.files &&
           found->second.last == batch.last;
  }

  std::map<std::string, DiskWork<std::optional<FileStamp>>> reads_;  // By name.
  SoundFiles sound_;
  DiskWork<Inspection> found_;
  std::map<RangeKey, Pending<std::shared_ptr<Survey>>> surveys_;
};

}  // namespace

std::unique_ptr<Job> inspect_job(Workshop& shop, const ExportJob& order, const Export& copy) {
  return std::make_unique<InspectJob>(shop, order, copy);
}

}  // namespace trainline::exporter
