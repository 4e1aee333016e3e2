#include <fmt/format.h>

#include <algorithm>

#include "catalog/exports.h"
#include "exporter/job.h"
#include "files/layout/constants_files.h"

namespace trainline::exporter {
namespace {

namespace fs = std::filesystem;
using Depth = RangeFiles::Depth;
using Finding = NoteExport::Finding;

constexpr std::size_t kMostConstantsKept = 8;

// A link, of either kind, may lead to the very file that the hall is going to free.
bool is_link(const fs::path& file) {
  return fs::is_symlink(file) || (stamp_of(file) && fs::hard_link_count(file) > 1);
}

// An operator's folder gets what is left of a range. An archive gets only whole files.
RangeFiles::Gaps gaps_allowed(const Run& run, std::uint32_t range, const Export& copy) {
  const bool is_in_archive = std::ranges::any_of(run.exports, [&](const Export& it) {
    return it.archive != ArchiveId{} && it.folder == copy.folder;
  });
  if (is_in_archive || run.placement(range)->loss().is_nothing()) return {};
  return damage_of(run).spans;
}

// A file is written as a draft, fsynced, and read back. Only then does it get its name, so two
// exporters may write the same one. A file that is there already is read, and kept if it is right.
class WriteJob final : public Job {
 public:
  WriteJob(Workshop& shop, const ExportJob& order, const Export& copy)
      : Job(shop, order, copy), gaps_(gaps_allowed(run(), order.ranges.front(), copy)) {}
  ~WriteJob() override {
    if (!frames_) return;
    session().host().offload(Host::Pool::write,
                             [drafts = frames_->folder] { fs::remove_all(drafts); }, {});
  }

  Outcome advance() override {
    if (!ranges() || !is_open()) return std::nullopt;
    if (!frames_) {
      const std::optional<ModuleSet> wrong = check_files(destination().folder(), sight().there, {});
      if (!wrong) return std::nullopt;
      if (Outcome loss = note_lost_only_copies(*wrong | (wanted() & sight().absent))) return loss;
      begin_drafts(*wrong | (wanted() - sight().there));
    }
    if (!has_drafts()) return std::nullopt;
    if (published_.idle()) {
      const std::optional<ModuleSet> wrong = check_files(frames_->folder, drafted(), gaps_);
      if (!wrong) return std::nullopt;
      if (!wrong->empty() && !losses_.empty()) {
        throw std::runtime_error(fmt::format("{}", fmt::join(losses_, "; ")));
      }
      if (!wrong->empty()) throw std::runtime_error("what was written reads back wrong: " + flaw_);
      published_.start(session().host(), publisher());
    }
    if (published_.result() == nullptr) return std::nullopt;
    return {{note(range(), *published_.result(), order().modules)}};
  }

  [[nodiscard]] std::uint64_t held_bytes() const override {
    return fetch_ ? fetch_->held_bytes() : 0;
  }
  [[nodiscard]] bool has_frames_to_write() const override {
    return !frames_ || (fetch_ && !fetch_->has_written());
  }

 private:
  // What the folder has for the job's modules.
  struct Sight {
    std::map<unsigned, Bytes> constants;
    ModuleSet there;
    ModuleSet absent;
  };

  const Range& range() { return ranges()->front(); }
  ModuleSet wanted() { return order().modules & range().files.modules(); }
  [[nodiscard]] const Sight& sight() const { return **looked_.result(); }
  [[nodiscard]] ModuleSet drafted() const { return frames_->manifest.selection.modules; }

  // This export is going to fail and be forgotten, so the archive's own is told first. The job is
  // then given again.
  Outcome note_lost_only_copies(ModuleSet modules) {
    const std::uint32_t index = range().files.range().index;
    const Export* only = freed_to(run(), index);
    if (modules.empty() || only == nullptr || destination().folder() != only->folder ||
        !only->range(index).listed) {
      return std::nullopt;
    }
    NoteExport loss = note(range(), Finding::missing, modules);
    loss.id = only->id;
    if (only->state == Export::State::writing) return {{loss}};
    // There is nothing to write, and in a former archive nobody would close it again.
    return {{loss, FinishExport{order().run, only->id, run().tally}}};
  }

  // The first exporter to find the folder without its manifest or constants writes those.
  bool is_open() {
    if (opening_ && !opening_->advance()) return false;
    opening_.reset();
    // On a thread where it does not queue behind other jobs' frames.
    if (looked_.idle()) looked_.start(session().host(), looker(), Host::Pool::compute);
    if (looked_.result() == nullptr) return false;
    if (*looked_.result()) return true;
    looked_ = {};
    has_opened_ = true;
    opening_.emplace(session(), destination());
    return false;
  }

  // It gives nothing if the folder has yet to be opened.
  std::function<std::optional<Sight>()> looker() {
    const RunSettings& settings = run().settings;
    Sight known;
    std::map<unsigned, std::uint32_t> to_read;
    for (const auto& [module, digest] : digests()) {
      if (shop().constants.contains(digest)) {
        known.constants[module] = shop().constants.at(digest);
      } else {
        to_read[module] = digest.crc;
      }
    }
    return [destination = destination(), shape = settings.shape, known, to_read, ranges = ranges(),
            ordered = order().modules, must_work = has_opened_]() mutable -> std::optional<Sight> {
      if (must_work) destination.require_open();
      if (!must_work && !destination.is_open()) return std::nullopt;
      try {
        for (const auto& [module, crc] : to_read) {
          known.constants[module] =
              read_constants(destination.folder(), destination.heading().run, shape, module, crc);
        }
      } catch (const std::runtime_error&) {
        if (must_work) throw;
        return std::nullopt;
      }
      const RangeFiles& files = ranges->front().files;
      for (const unsigned module : ordered.members()) {
        const std::string name = files.name_of(module);
        if (!stamp_of(destination.folder() / name)) {
          if (!must_work && has_draft(destination.folder(), destination.heading().run, name))
            return std::nullopt;
          known.absent.insert(module);
        } else if (!is_link(destination.folder() / name)) {
          known.there.insert(module);
        }
        files.require_nothing_more(destination.folder(), module);
      }
      known.there = known.there & files.modules();
      return known;
    };
  }

  [[nodiscard]] std::map<unsigned, Digest> digests() const {
    std::map<unsigned, Digest> found;
    if (!run().settings.needs_constants()) return found;
    const Run& dark = *session().catalog().find(run().settings.dark_run);
    for (const unsigned module : order().modules.members()) {
      found[module] = dark.constants[module].digest;
    }
    return found;
  }

  // Those of these modules whose files are missing or wrong, once all have been read.
  std::optional<ModuleSet> check_files(const fs::path& folder, ModuleSet modules,
                                       const RangeFiles::Gaps& gaps) {
    ModuleSet wrong;
    bool have_ended = true;
    for (const unsigned module : modules.members()) {
      auto& check = checks_[module];
      if (check.idle()) {
        check.start(
            session().host(),
            [ranges = ranges(), folder, module, gaps] {
              return ranges->front().files.find_flaw(folder, module, Depth::every_byte, gaps);
            },
            Host::Pool::read);
      }
      have_ended = have_ended && check.result() != nullptr;
      if (!have_ended || !*check.result()) continue;
      wrong.insert(module);
      flaw_ = **check.result();
    }
    if (!have_ended) return std::nullopt;
    checks_.clear();
    return wrong;
  }

  void begin_drafts(ModuleSet modules) {
    const std::string name =
        fmt::format("{}{:016x}", drafts_prefix(order().run), session().host().random());
    frames_.emplace(FetchContext{.session = session(),
                                 .run = order().run,
                                 .folder = destination().folder() / name,
                                 .manifest = destination().heading(),
                                 .constants = sight().constants});
    frames_->manifest.selection.modules = modules;
    if (!modules.empty()) fetch_ = fetch_frames(*frames_, range().batch);
    if (shop().constants.size() > kMostConstantsKept) shop().constants.clear();
    for (const auto& [module, digest] : digests()) {
      shop().constants[digest] = frames_->constants.at(module);
    }
  }

  bool has_drafts() {
    if (!fetch_) return true;
    frames_->room = shop().room;
    const bool has_ended = gaps_.empty() ? advance_wholly(*fetch_) : fetch_->advance();
    shop().room = frames_->room;
    if (has_ended) losses_ = std::exchange(fetch_, nullptr)->report().losses;
    return has_ended;
  }

  std::function<Finding()> publisher() {
    return [destination = destination(), ranges = ranges(), drafts = frames_->folder,
            modules = drafted(), gaps = gaps_] {
      const fs::path& folder = destination.folder();
      const RangeFiles& files = ranges->front().files;
      destination.require_open();
      for (const unsigned module : modules.members()) {
        const std::string name = files.name_of(module);
        if (!gaps.empty() && !stamp_of(drafts / name)) continue;  // Nothing is left of it.
        // A file that is there may have pieces that the hall has lost since.
        const bool is_whole = gaps.empty() || !files.find_flaw(drafts, module, Depth::index);
        if (!stamp_of(folder / name) || files.find_flaw(folder, module, Depth::every_byte,
                                                        is_whole ? RangeFiles::Gaps{} : gaps)) {
          files.require_nothing_more(folder, module);
          if (stamp_of(folder / name)) set_aside(folder, name);
        } else if (!is_link(folder / name)) {
          continue;  // Another was quicker.
        }
        fs::rename(drafts / name, folder / name);
      }
      std::error_code still_in_use;
      fs::remove_all(drafts, still_in_use);
      // Once files are called written, a folder with no manifest is taken for another one.
      DiskFile(folder / manifest_name(destination.heading().run), DiskFile::Mode::read_only).sync();
      sync_folder(folder);
      sync_folder(folder.parent_path());
      Finding finding = Finding::written;
      for (const unsigned module : modules.members()) {
        if (gaps.empty() || !files.find_flaw(folder, module, Depth::index)) continue;
        if (const auto flaw = files.find_flaw(folder, module, Depth::index, gaps)) {
          throw std::runtime_error(*flaw);
        }
        finding = Finding::written_with_gaps;
      }
      destination.require_open();
      return finding;
    };
  }

  RangeFiles::Gaps gaps_;
  std::vector<std::string> losses_;  // What the drafts lack.
  DiskWork<std::optional<Sight>> looked_;
  std::optional<Opening> opening_;
  bool has_opened_ = false;
  std::map<unsigned, DiskWork<std::optional<std::string>>> checks_;  // By module.
  std::string flaw_;
  std::optional<FetchContext> frames_;
  std::unique_ptr<BatchFetch> fetch_;
  DiskWork<Finding> published_;
};

}  // namespace

std::unique_ptr<Job> write_job(Workshop& shop, const ExportJob& order, const Export& copy) {
  return std::make_unique<WriteJob>(shop, order, copy);
}

}  // namespace trainline::exporter
