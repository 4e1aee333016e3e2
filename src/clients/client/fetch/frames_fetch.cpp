#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "catalog/damage.h"
#include "catalog/exports.h"
#include "catalog/saved_trains.h"
#include "client/fetch/batch_fetch.h"
#include "client/fetch/file_lane.h"
#include "client/fetch/folder_copy.h"
#include "client/runs/ledger_pages.h"
#include "client/runs/run_facts.h"
#include "client/verify/freed_audit.h"
#include "files/names.h"
#include "protocol/transfer/bundle.h"
#include "storage/share.h"

namespace trainline {
namespace {

// Bounds the requests that storage nodes must queue. Tiny trains share theirs, so more may go.
constexpr std::size_t kMostTrainsInFlight = 32;

// Why a train cannot be read from a folder.
struct Flaw {
  ModuleSet modules;
  std::string cause;
  std::optional<std::size_t> only_piece;  // Its place in the batch, if the others may be sound.
};

// A train's pieces from fetched folders. If it throws, `suspects` are the modules that it is about.
RangeReader::Pieces read_copies(const Folders& folders, const std::vector<FileSum>& files,
                                const Verdict& verdict, ModuleSet modules, ModuleSet& suspects) {
  suspects = ModuleSet::first(ModuleSet::kCapacity);
  const bool is_any_there = std::ranges::any_of(folders, [](const std::filesystem::path& folder) {
    std::error_code unreadable;
    return std::filesystem::is_directory(folder, unreadable);
  });
  RangeReader::Pieces pieces;
  for (const FileSum& sum : files) {
    const std::optional<FileKey> key = module_file_key(sum.name);
    if (!key || !modules.contains(key->part.index)) continue;
    if (is_any_there) (suspects = {}).insert(key->part.index);
    pieces.emplace(key->part, read_any_copy(folders, sum.name, *key, verdict));
  }
  suspects = modules;
  if (pieces.size() != modules.size()) throw std::runtime_error("a module has no file there");
  return pieces;
}

// A program stores its pieces before their triggers' times are known. One that was rebuilt has them
// from its verdict, and must give the same file.
void forget_times(PieceInfo& info) {
  info.triggered_at = {};
  for (BlockTrain& train : info.block.trains) train = {.frames = train.frames};
}

// Gathers the batch's saved trains into one file for each module. If pieces cannot be had, the file
// gets the others. The batch is then not whole, so the next fetch writes it again.
class FramesFetch final : public BatchFetch {
 public:
  FramesFetch(FetchContext& context, const Manifest::Batch& batch)
      : BatchFetch(context, batch),
        session_(context.session),
        report_(own_report()),
        range_(session_.run(context.run).range_of(batch.first)),
        ledger_(std::in_place, session_, context.run, range_.index, range_.index + 1) {}

  [[nodiscard]] std::uint64_t held_bytes() const override;

 private:
  struct Gathering {
    Pending<std::optional<RangeReader::Pieces>> pieces;
    std::uint64_t bytes = 0;
  };

  // The trains that one module's file lacks.
  struct Gap {
    std::uint64_t trains = 0;
    TrainId first{};
    TrainId last{};
    std::string cause;  // Of the first.
  };

  std::optional<Written> write() override;
  void open_files(LedgerBlock verdicts);
  bool have_survey();
  void ask(std::int64_t& room);
  void ask_folders(Folders folders, std::vector<FileSum> files, const Verdict& verdict,
                   Gathering& train);
  [[nodiscard]] const std::vector<FileSum>* short_files_with(TrainId train) const;
  [[nodiscard]] std::vector<FileSum> archived_files() const;
  void collect();
  void accept(const Verdict& verdict, const RangeReader::Pieces& pieces);
  void start_over();
  bool try_next_archive();
  [[nodiscard]] bool is_hopeless(const Verdict& verdict) const;
  void give_up_on(const Verdict& verdict);
  void leave_out(const Verdict& verdict, ModuleSet modules, const std::string& cause);
  [[nodiscard]] std::string why_lost(const Verdict& verdict) const;
  void report_gaps();
  void give_up_on_archive();
  [[nodiscard]] ModuleSet wanted_of(const Verdict& verdict) const;
  [[nodiscard]] ModuleSet without_copy(const Verdict& verdict) const;
  [[nodiscard]] std::uint64_t step() const { return session_.run(range_.run).step(); }
  [[nodiscard]] FileKey file_for(unsigned module) const {
    return {{range_.run, batch().sequence}, module_part(module)};
  }

  Session& session_;
  FetchReport& report_;
  RangeKey range_;
  std::optional<LedgerPages> ledger_;   // Until it has been read.
  LedgerBlock saved_;                   // Each counts only for trains of the batch.
  std::map<unsigned, FileLane> lanes_;  // By module.
  Written written_;

  Pending<std::shared_ptr<Survey>> survey_;
  Instant survey_at_{};
  std::size_t collected_ = 0;        // Of `saved_`.
  std::deque<Gathering> gathering_;  // The trains after those.
  std::uint64_t gathering_bytes_ = 0;
  std::optional<Folders> archive_;  // Where the trains are read, once the hall has freed them.
  // Where they are read although the catalog does not call them freed, and how many such archives
  // have been tried for the next train.
  std::optional<std::string> last_resort_;
  std::size_t archives_tried_ = 0;
  std::shared_ptr<Flaw> flaw_ = std::make_shared<Flaw>();  // The latest.
  std::map<std::pair<TrainId, AttemptId>, ModuleSet> given_up_;
  std::map<unsigned, Gap> gaps_;  // By module.
  ModuleSet with_frames_;
  bool has_waited_in_vain_ = false;
  bool has_failed_ = false;
  bool reads_leftovers_ = false;  // The archive has failed, and storage has frames after all.
  unsigned failures_ = 0;         // Of the next train to collect.
};

std::optional<FramesFetch::Written> FramesFetch::write() {
  if (ledger_) {
    std::optional<LedgerPage> page = ledger_->next();
    if (!page) return std::nullopt;
    ledger_.reset();
    if (!page->verdicts) {
      report_.losses.push_back(describe_unreadable_ledger(session_.run(range_.run), range_.index));
      return Written{.whole = false};
    }
    open_files(std::move(*page->verdicts));
  }
  collect();
  if (freed_to(session_.run(range_.run), range_.index) != nullptr && gathering_.empty() &&
      !reads_leftovers_) {
    archive_ = folders_with(session_, range_);
  }
  if (collected_ < saved_.size() && (archive_ || last_resort_ || have_survey())) {
    session_.reader().bundle([this] { ask(context().room); });
  }

  bool written = collected_ == saved_.size();
  if (written) report_gaps();
  for (auto& [module, lane] : lanes_) {
    if (collected_ == saved_.size()) lane.close();
    lane.advance();
    written = written && lane.path();
  }
  if (!written) return std::nullopt;
  for (const auto& [module, lane] : lanes_) written_.files.push_back(*lane.path());
  return written_;
}

void FramesFetch::open_files(LedgerBlock verdicts) {
  for (Verdict& verdict : verdicts) {
    if (narrow(verdict, batch().first, batch().last, step())) saved_.push_back(std::move(verdict));
  }
  const FetchContext& fetch = context();
  if (fetch.manifest.selection.modules.empty())
    report_.trains = count_saved_trains(std::exchange(saved_, {}));
  if (saved_.empty()) return;
  for (const unsigned module : fetch.manifest.selection.modules.members()) {
    FileContents contents = contents_of(session_.catalog(), range_.run, saved_, module);
    contents.settings = fetch.settings();
    // A mask that lacked the bad pixels would mislead, so lost constants leave a file without one.
    std::optional<FrameMarks> marks;
    if (fetch.constants.contains(module)) {
      marks.emplace(contents.settings, fetch.constants.at(module));
    } else if (!contents.settings.needs_constants()) {
      marks.emplace(contents.settings, Bytes{});
    }
    written_.lacks_masks = !marks;
    lanes_.try_emplace(module, session_.host(), folder(), file_for(module), std::move(contents),
                       label_of(fetch.manifest.hall, session_.run(range_.run)),
                       fetch.calibrators.empty() ? nullptr : fetch.calibrators.at(module),
                       std::move(marks));
  }
}

std::uint64_t FramesFetch::held_bytes() const {
  std::uint64_t bytes = gathering_bytes_;
  for (const auto& [module, lane] : lanes_) bytes += lane.unwritten_bytes();
  return bytes;
}

bool FramesFetch::have_survey() {
  if (survey_.idle() && session_.host().now() >= survey_at_) {
    session_.reader().survey(range_, /*audit=*/false, survey_.expect(), saved_);
  }
  if (!survey_.ready()) return false;
  const StorageSet all = StorageSet::first(session_.config().hall.storage);
  report_.silent = report_.silent | (all - survey_.peek()->answered);
  return true;
}

void FramesFetch::ask(std::int64_t& room) {
  // After a failure, the train that failed goes alone.
  const bool are_tiny = std::ranges::max(saved_[collected_].pieces).size <= kLargestBundledPiece;
  const std::size_t most = failures_ != 0 ? 1 : are_tiny ? kMostBundledPieces : kMostTrainsInFlight;
  while (room > 0 && gathering_.size() < most && collected_ + gathering_.size() < saved_.size()) {
    const Verdict& verdict = saved_[collected_ + gathering_.size()];
    const std::vector<FileSum>* copies =
        are_tiny ? nullptr : short_files_with(saved_trains(verdict, step()).front());
    if (copies == nullptr && !archive_ && !last_resort_ && is_hopeless(verdict))
      give_up_on(verdict);
    std::vector<Part> wanted;
    for (const unsigned module : wanted_of(verdict).members()) {
      wanted.push_back(module_part(module));
    }
    Gathering& train = gathering_.emplace_back(Gathering{.bytes = stored_bytes(verdict)});
    gathering_bytes_ += train.bytes;
    room -= static_cast<std::int64_t>(train.bytes);
    if (copies != nullptr) {
      ask_folders({context().folder}, *copies, verdict, train);
    } else if (archive_) {
      ask_folders(*archive_, archived_files(), verdict, train);
    } else if (last_resort_) {
      ask_folders({*last_resort_}, archived_files(), verdict, train);
    } else {
      session_.reader().gather(survey_.peek(), verdict, std::move(wanted), train.pieces.expect());
    }
  }
}

void FramesFetch::ask_folders(Folders folders, std::vector<FileSum> files, const Verdict& verdict,
                              Gathering& train) {
  const auto pieces = std::make_shared<std::optional<RangeReader::Pieces>>();
  const auto suspects = std::make_shared<ModuleSet>();
  session_.host().offload(
      Host::Pool::read,
      [pieces, suspects, folders = std::move(folders), files = std::move(files), verdict,
       modules = wanted_of(verdict)] {
        *pieces = read_copies(folders, files, verdict, modules, *suspects);
      },
      [pieces, suspects, flaw = flaw_, id = &verdict - saved_.data(),
       done = train.pieces.expect()](const std::exception_ptr& failure) {
        try {
          if (failure) std::rethrow_exception(failure);
        } catch (const DamagedTrain& error) {
          *flaw = {*suspects, error.what(), id};
        } catch (const std::exception& error) {
          *flaw = {*suspects, error.what()};
        }
        done(std::move(*pieces));
      });
}

std::vector<FileSum> FramesFetch::archived_files() const {
  const RunSettings& settings = session_.run(range_.run).settings;
  std::vector<FileSum> files;
  files.reserve(lanes_.size());
  for (const auto& [module, lane] : lanes_) {
    files.push_back({visible_name({range_, module_part(module)}, settings.processing,
                                  settings.detector_in_names())});
  }
  return files;
}

// Joining short files need not burden the hall, unless they have failed or hold other pieces.
const std::vector<FileSum>* FramesFetch::short_files_with(TrainId train) const {
  const Manifest& manifest = context().manifest;
  if (has_failed_ || manifest.selection.as_photons) return nullptr;
  for (const std::uint32_t sequence : batch().replaces) {
    const Manifest::Batch& old = manifest.batches.at({batch().kind, sequence});
    if (old.first <= train && train <= old.last && old.files) return &*old.files;
  }
  return nullptr;
}

void FramesFetch::collect() {
  while (!gathering_.empty() && gathering_.front().pieces.ready()) {
    if (!gathering_.front().pieces.peek()) {
      // The trains behind it still take up memory until they end.
      const auto ended = [](const Gathering& train) { return train.pieces.ready(); };
      if (std::ranges::all_of(gathering_, ended)) start_over();
      return;
    }
    accept(saved_[collected_++], *gathering_.front().pieces.take());
    gathering_bytes_ -= gathering_.front().bytes;
    gathering_.pop_front();
  }
}

void FramesFetch::accept(const Verdict& verdict, const RangeReader::Pieces& pieces) {
  if (std::exchange(failures_, 0) != 0 && !last_resort_) session_.recovered();
  archives_tried_ = 0;
  const std::size_t trains = saved_trains(verdict, step()).size();
  report_.trains += trains;
  if (!archive_ && !without_copy(verdict).empty()) report_.rebuilt_trains += trains;
  const auto clipped = std::make_shared<const std::vector<ClippedFrames>>(
      clipped_frames_of(verdict, !context().constants.empty()));
  for (auto [part, piece] : pieces) {
    report_.bytes += piece.bytes.size();
    if (session_.run(range_.run).settings.source) forget_times(piece.info);
    lanes_.at(part.index)
        .add({std::move(piece), stretches_of(verdict, part.index, step()), clipped});
    with_frames_.insert(part.index);
  }
}

// Repair may have moved the pieces since the survey, or a node may have come back.
void FramesFetch::start_over() {
  gathering_.clear();
  gathering_bytes_ = 0;
  const bool had_failed = std::exchange(has_failed_, true);
  last_resort_.reset();
  if (archive_) {
    const Placement* placement = session_.catalog().placement(range_);
    // Of a range that has moved since it was freed, only a try shows whether enough is left.
    reads_leftovers_ = had_failed && placement != nullptr &&
                       (is_whole_on_storage(session_.run(range_.run), *placement) ||
                        (placement->homes.empty() && placement->has_frames()));
    if (reads_leftovers_) {
      archive_.reset();
    } else if (had_failed) {
      give_up_on_archive();
    }
  } else if (const auto retry_at = session_.retry_at(++failures_)) {
    survey_ = {};
    survey_at_ = *retry_at;
  } else if (!try_next_archive()) {
    give_up_on(saved_[collected_]);
    has_waited_in_vain_ = true;
    failures_ = 0;
    archives_tried_ = 0;
  }
}

// A catalog that has been put back does not know what has been freed since.
bool FramesFetch::try_next_archive() {
  std::size_t passed = 0;
  for (const Export& copy : session_.run(range_.run).exports) {
    if (copy.archive == ArchiveId{} || passed++ < archives_tried_) continue;
    ++archives_tried_;
    last_resort_ = copy.folder;
    return true;
  }
  return false;
}

// Only the first train that cannot be had is waited for, and none that the catalog calls destroyed.
bool FramesFetch::is_hopeless(const Verdict& verdict) const {
  const Run& run = session_.run(range_.run);
  ModuleSet destroyed;
  for (const BlockSpan& trains : verdict.alike()) {
    destroyed = destroyed | destroyed_modules(run, verdict.train + trains.offset * step());
  }
  const auto is_archive = [](const Export& it) { return it.archive != ArchiveId{}; };
  if ((!has_waited_in_vain_ && destroyed.empty()) || std::ranges::any_of(run.exports, is_archive)) {
    return false;
  }
  const ModuleSet missing = without_copy(verdict);
  return !missing.empty() && (has_waited_in_vain_ || (missing - destroyed).empty()) &&
         !can_rebuild(verdict.present(), survey_.peek()->copies_of(verdict));
}

void FramesFetch::give_up_on(const Verdict& verdict) {
  ModuleSet lost = without_copy(verdict);
  if (lost.empty()) lost = wanted_of(verdict);
  leave_out(verdict, lost, why_lost(verdict));
}

void FramesFetch::leave_out(const Verdict& verdict, ModuleSet modules, const std::string& cause) {
  written_.whole = false;
  ModuleSet& given_up = given_up_[{verdict.train, verdict.attempt}];
  given_up = given_up | modules;
  for (const unsigned module : modules.members()) {
    for (const PieceStretch& stretch : stretches_of(verdict, module, step())) {
      Gap& gap = gaps_[module];
      if (gap.trains == 0 || stretch.first() < gap.first) {
        gap.first = stretch.first();
        gap.cause = cause;
      }
      gap.trains += stretch.trains.count;
      gap.last = std::max(gap.last, stretch.last());
    }
  }
}

std::string FramesFetch::why_lost(const Verdict& verdict) const {
  std::string archives;
  for (const Export& copy : session_.run(range_.run).exports) {
    if (copy.archive == ArchiveId{} || !copy.range(range_.index).listed) continue;
    archives += "; nor can this machine read its archived copy in " + copy.folder;
  }
  const Survey& survey = *survey_.peek();
  // The catalog may name nodes that were added after this client read its file.
  const Placement* placement = session_.catalog().placement(range_);
  const StorageSet nodes =
      StorageSet::first(session_.config().hall.storage) |
      (placement != nullptr && placement->version != 0 ? placement->nodes : verdict.layout.nodes());
  const StorageSet unheard = (nodes - survey.answered) | survey.failed | survey.withholding;
  const std::string why =
      unheard.empty()
          ? "has no readable copy, and too little is left to rebuild it"
          : fmt::format("is out of reach while {} cannot be read", storage_names(unheard));
  return why + archives;
}

void FramesFetch::report_gaps() {
  for (const auto& [module, gap] : std::exchange(gaps_, {})) {
    if (!with_frames_.contains(module)) lanes_.erase(module);
    const RunSettings settings = context().settings();
    report_.losses.push_back(fmt::format(
        "{}: module {} of train {} {}{}",
        visible_name(file_for(module), settings.processing, settings.detector_in_names()), module,
        raw(gap.first), gap.cause,
        gap.trains == 1
            ? ""
            : fmt::format(". The file lacks {} trains, up to {}", gap.trains, raw(gap.last))));
  }
}

void FramesFetch::give_up_on_archive() {
  const std::string where =
      fmt::format("in the archive at {}, but {}", archive_.value().front().string(), flaw_->cause);
  // A file with a gap does not take the place of a listed one, and an export has no use for it.
  const auto listed = context().manifest.batches.find(batch().id());
  const bool is_listed = listed != context().manifest.batches.end() && listed->second.files;
  if (const auto place = flaw_->only_piece; place && context().writer && !is_listed) {
    return leave_out(saved_[*place], flaw_->modules, "has been freed, and is " + where);
  }
  for (const unsigned module : flaw_->modules.members()) lanes_.erase(module);
  if (lanes_.empty()) collected_ = saved_.size();
  written_.whole = false;
  report_.losses.push_back(fmt::format("the hall has freed {}, which are {}",
                                       trains_of(session_.run(range_.run), range_.index), where));
}

ModuleSet FramesFetch::wanted_of(const Verdict& verdict) const {
  ModuleSet open;
  for (const auto& [module, lane] : lanes_) open.insert(module);
  const auto given_up = given_up_.find({verdict.train, verdict.attempt});
  if (given_up != given_up_.end()) open = open - given_up->second;
  return verdict.present() & open;
}

ModuleSet FramesFetch::without_copy(const Verdict& verdict) const {
  ModuleSet modules = wanted_of(verdict);
  for (const auto& [part, nodes] : survey_.peek()->copies_of(verdict)) {
    if (part.kind == Part::Kind::module) modules.erase(part.index);
  }
  return modules;
}

}  // namespace

std::unique_ptr<BatchFetch> fetch_frames(FetchContext& context, const Manifest::Batch& batch) {
  return std::make_unique<FramesFetch>(context, batch);
}

}  // namespace trainline
