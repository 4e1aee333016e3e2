#include "client/fetch/fetch.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <list>
#include <ranges>

#include "catalog/tracks.h"
#include "client/fetch/curves_fetch.h"
#include "client/fetch/descriptions.h"
#include "client/fetch/fetch_folder.h"
#include "client/fetch/fetch_plan.h"
#include "client/runs/run_facts.h"
#include "client/runs/run_wait.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;
using Batch = Manifest::Batch;

// Of compressed frames between storage and the disk. One more train may come on top.
constexpr std::int64_t kMostBytesHeld = std::int64_t{768} << 20;
// So that the link stays busy while a range is surveyed or its files are fsynced. Each has a file
// for each module, and holds its range's ledger.
std::size_t most_open_batches(ModuleSet modules, const RunSettings& run) {
  constexpr std::size_t kMostTrains = 1 << 17;
  const auto by_files =
      std::clamp<std::size_t>(96 / std::max<std::size_t>(modules.size(), 1), 6, 24);
  return std::clamp<std::size_t>(kMostTrains / run.trains_per_file, 2, by_files);
}
// How often a fetch that follows a run begins new files. Shorter times give more, smaller ones.
constexpr Duration kFollowEvery = 1500ms;
// Short files stay this long while a run records, for readers that have opened them.
constexpr Duration kKeepShortFiles = 3min;
// A run this near its last trigger is waited for: a stop takes effect a moment ahead.
constexpr Duration kAboutToEnd = 1s;
// A source is waited for if its time runs out within this.
constexpr Duration kSourcePatience = 10s;
// Devices' values reach the catalog up to about 0.7 s after their trains' verdicts.
constexpr Duration kValuesPatience = 3s;

void add_to(FetchReport& total, const FetchReport& part) {
  std::ranges::copy(part.files, std::back_inserter(total.files));
  std::ranges::copy(part.tables, std::back_inserter(total.tables));
  std::ranges::copy(part.losses, std::back_inserter(total.losses));
  std::ranges::copy(part.notes, std::back_inserter(total.notes));
  if (part.offsets) total.offsets = part.offsets;
  total.trains += part.trains;
  total.bytes += part.bytes;
  total.kept_trains += part.kept_trains;
  total.rebuilt_trains += part.rebuilt_trains;
  total.silent = total.silent | part.silent;
}

// Cuts the wanted trains into batches as they become readable, and has each fetched.
class Fetch {
 public:
  Fetch(Session& session, RunId run, fs::path folder, FetchOptions options, FetchReport& report)
      : context_{session, run, std::move(folder)},
        report_(report),
        options_(options),
        run_has_ended_(finish_step(session, run, Unsealed::will_do)) {}

  bool operator()() {
    if (phase_ == Phase::opening) open();
    advance_batches();
    if (phase_ == Phase::constants && (is_idle() || !context_.constants.empty()) &&
        load_constants()) {
      waiting_ = std::exchange(resumed_, {});
      phase_ = Phase::trains;
    }
    if (phase_ != Phase::trains) return false;

    const Run& run = context_.session.run(context_.run);
    leave_trains_without_values(run);
    const TrainId end = wanted_end();
    retry_frames(run);
    cut_frames(run, end);
    cut_frames_behind(end);
    cut_tables(run, end);
    join_short_batches(run, end);
    advance_batches();
    if (is_idle() && std::min(frames_end_, run.undecided) < end) {
      is_sealed_or_stuck_ = run_has_ended_();  // It also tells the user what is being waited for.
      return false;
    }
    report_progress(run);
    if (!is_idle() || !is_joined_ || !descriptions_.write(context_, report_)) return false;
    finish(run, end);
    return true;
  }

 private:
  enum class Phase : std::uint8_t { opening, constants, trains };
  struct Retry {
    std::uint64_t after = 0;  // When so many batches have come whole.
    std::uint64_t gap = 1;
  };

  [[nodiscard]] bool is_idle() const { return waiting_.empty() && open_.empty() && !join_; }
  [[nodiscard]] bool has_room_for_batch() const {
    return open_.size() < most_open_batches(context_.manifest.selection.modules,
                                            context_.session.run(context_.run).settings);
  }
  // A choice of no module is a fetch without frames.
  [[nodiscard]] bool wants_constants() const {
    return context_.session.run(context_.run).settings.needs_constants() &&
           !context_.manifest.selection.modules.empty();
  }
  [[nodiscard]] WallTime hall_time() const {
    return context_.session.hall_time().value_or(context_.session.host().wall());
  }
  [[nodiscard]] FetchPlan plan() const {
    return {context_.manifest, context_.session.run(context_.run), had_doubles_};
  }

  void open() {
    const Run& run = context_.session.run(context_.run);
    Manifest& manifest = context_.manifest = manifest_for(context_.session, run.id, options_);
    make_fetch_folder(context_.folder);
    take_folder(context_);
    context_.follows = options_.follow && !run.all_decided();
    had_doubles_ = manifest.has_doubles();
    count_unnoted_given_up(manifest, run);
    frames_end_ = tables_end_ = joined_end_ = plan().begin();
    if (wants_constants() && !manifest.batches.contains({Batch::Kind::constants, 0})) {
      context_.note({Batch::Kind::constants});
    }
    for (const Batch* batch : manifest.all(Batch::Kind::constants)) waiting_.push_back(*batch);
    for (const auto& [kind, end] :
         {std::pair(Batch::Kind::frames, &frames_end_), {Batch::Kind::tables, &tables_end_}}) {
      for (const Batch* batch : manifest.all(kind)) {
        if (kind == Batch::Kind::frames) fill_gap_before(batch->first, run);
        resumed_.push_back(*batch);
        *end = std::max(*end, batch->last + run.step());
      }
    }
    const WallTime soon = hall_time() + kAboutToEnd;
    const Run& whole = context_.session.run(main_of(run.id));
    const bool has_triggers_to_come = state_of(whole, soon) == RunState::recording &&
                                      manifest.selection.last > whole.settings.beat.train_at(soon);
    const bool may_take_long = run.settings.source && run.last && !run.all_decided() &&
                               run.settings.beat.trigger_of(*run.last) + run.settings.source->late >
                                   soon + kSourcePatience;
    if (!options_.follow && (has_triggers_to_come || may_take_long)) so_far_ = run.undecided;
    if (so_far_ && is_left_open(run) && run.newest_decided >= plan().begin()) {
      behind_end_ = plan().end_of_range(run.newest_decided);
    }
    values_due_ = context_.session.host().now() + kValuesPatience;
    phase_ = Phase::constants;
  }

  // An export lists its ranges in any order, so one that has failed may have left gaps.
  void fill_gap_before(TrainId next, const Run& run) {
    while (frames_end_ < std::min(next, plan().end())) {
      const TrainId cut = std::min(next, plan().end_of_range(frames_end_));
      resumed_.push_back(plan().batch(Batch::Kind::frames, frames_end_, cut - run.step()));
      context_.note(resumed_.back());
      frames_end_ = cut;
    }
  }

  // For the frames' masks, and to count photons. True once they are ready, or there are none.
  bool load_constants() {
    const RunSettings& settings = context_.session.run(context_.run).settings;
    const Manifest::Selection& selection = context_.manifest.selection;
    const std::vector<std::string>& losses = reports_[{Batch::Kind::constants, 0}].losses;
    if (!losses.empty() && selection.as_photons) {
      throw ClientError(ClientError::Kind::failed, losses.front());
    }
    if (!wants_constants() || !losses.empty()) return true;
    if (!constants_.load(context_)) return false;
    if (!selection.as_photons) return true;
    for (const auto& [module, constants] : context_.constants) {
      context_.calibrators[module] = std::make_shared<const Calibrator>(
          settings.shape, module, constants, settings.processing, context_.settings().conversion,
          !settings.notes_unstated);
    }
    return true;
  }

  // The train after the last that this call fetches, as far as is known.
  [[nodiscard]] TrainId wanted_end() const {
    return std::min(plan().end(), so_far_.value_or(plan().end()));
  }

  // The trains before it have their verdicts, and their devices' values if they will ever have.
  [[nodiscard]] TrainId readable_end(const Run& run) const {
    if (is_track(run.id)) return run.undecided;
    const bool records_devices =
        run.unread != run.first || recording_fingerprint(context_.session.config().devices) != 0;
    const bool are_due = context_.session.host().now() >= values_due_;
    // This client's file may lack the devices, and a choice of trains is not renewed at the run's
    // end.
    const bool may_record_devices =
        !are_due && context_.manifest.selection.last != Manifest::Selection{}.last;
    if (!(records_devices || may_record_devices) || is_sealed_or_stuck_ || (so_far_ && are_due)) {
      return run.undecided;
    }
    return end_of_values(run);
  }

  [[nodiscard]] TrainId end_of_values(const Run& run) const {
    TrainId end = std::max(run.unread, frames_end_);
    while (end < run.undecided && run.is_placed(run.range_of(end).index)) {
      end = run.range_last(run.range_of(end).index) + run.step();
    }
    return std::min(end, run.undecided);
  }

  // Readers of a followed folder stop at the first batch that is not whole.
  void retry_frames(const Run& run) {
    if (!options_.follow || run.all_decided() || join_) return;
    for (auto& [id, retry] : retries_) {
      const auto batch = context_.manifest.batches.find(id);
      if (retry.after > whole_batches_ || batch == context_.manifest.batches.end()) continue;
      retry.after = UINT64_MAX;
      if (batch->second.files) continue;
      // So the files of the last try stay, unless this one is whole.
      waiting_.emplace_back(batch->second).replaces = {id.second};
    }
  }

  // Only a later batch that is whole shows that storage answers again.
  void plan_retry(const Batch& ended) {
    if (ended.kind != Batch::Kind::frames) return;
    if (ended.files) {
      ++whole_batches_;
      return;
    }
    Retry& retry = retries_[ended.id()];
    retry.after = whole_batches_ + retry.gap;
    retry.gap *= 2;
  }

  // A fetch of the trains so far leaves to a later one those whose values are late.
  void leave_trains_without_values(const Run& run) {
    Session& session = context_.session;
    if (!so_far_ || is_track(run.id) || session.host().now() < values_due_) return;
    const bool may_have_first_to_come =
        recording_fingerprint(session.config().devices) != 0 && !session.mirror().in_contact();
    if (run.unread != run.first || may_have_first_to_come) {
      so_far_ = std::min(*so_far_, end_of_values(run));
    }
  }

  void cut_frames(const Run& run, TrainId end) {
    const Instant now = context_.session.host().now();
    // A fetch that has fallen behind cuts nothing, so its next files are larger.
    while (frames_end_ < end && waiting_.empty() && has_room_for_batch()) {
      const TrainId whole = std::min(end, plan().end_of_range(frames_end_));
      const TrainId cut = std::min(whole, readable_end(run));
      const bool is_due = options_.follow && now - cut_at_ >= kFollowEvery;
      if (cut <= frames_end_ || (cut < whole && !is_due)) return;
      add(plan().batch(Batch::Kind::frames, frames_end_, cut - run.step()));
      frames_end_ = cut;
      if (cut < whole) cut_at_ = now;
      advance_batches();
    }
  }

  // Unlike a train that is only under way, the oldest open one may never get a verdict by itself.
  [[nodiscard]] bool is_left_open(const Run& run) const {
    return run.undecided <= run.in_doubt_through &&
           run.undecided < std::min(run.newest_decided, context_.manifest.selection.last);
  }

  // Their tables must wait, as those have a row for every train.
  void cut_frames_behind(TrainId end) {
    while (frames_end_ >= end && frames_end_ < std::min(behind_end_, plan().end())) {
      const TrainId first = std::exchange(frames_end_, plan().end_of_range(frames_end_));
      add(plan().batch(Batch::Kind::frames, first,
                       frames_end_ - context_.session.run(context_.run).step()));
    }
  }

  // The trains before it have been fetched, or given up.
  [[nodiscard]] TrainId fetched_end(Batch::Kind kind) const {
    TrainId end = kind == Batch::Kind::frames ? frames_end_ : tables_end_;
    for (const auto& fetch : open_) {
      if (fetch->batch().kind == kind) end = std::min(end, fetch->batch().first);
    }
    return end;
  }

  // Tables come after their trains' frames, so that readers meet no train whose frames are to come.
  void cut_tables(const Run& run, TrainId end) {
    if (!waiting_.empty() || fetched_end(Batch::Kind::tables) < tables_end_) return;
    // A join may change the form that new tables must have.
    if (context_.tables_are_outgrown || (join_ && join_->batch().kind == Batch::Kind::tables))
      return;
    const TrainId fetched = std::min(fetched_end(Batch::Kind::frames), run.undecided);
    const bool is_live = options_.follow && !run.all_decided();
    if (fetched <= tables_end_ || (fetched < end && !is_live)) return;
    add(plan().batch(Batch::Kind::tables, tables_end_, fetched - run.step()));
    tables_end_ = fetched;
  }

  // One at a time and in order: those that are old while the run records, and at its end the rest.
  void join_short_batches(const Run& run, TrainId end) {
    if (join_ || is_joined_ || !waiting_.empty()) return;
    const bool is_fetched = open_.empty() && tables_end_ >= end;
    // Any that could not be joined before get another try.
    if (is_fetched && !std::exchange(is_last_pass_, true)) joined_end_ = plan().begin();
    const TrainId old = run.settings.beat.train_at(hall_time() - kKeepShortFiles);
    TrainId due = std::min({is_fetched ? end : old, fetched_end(Batch::Kind::frames),
                            fetched_end(Batch::Kind::tables)});
    if (is_fetched && so_far_) due = frames_end_;
    const auto start = [this](Batch::Kind kind, TrainId first, TrainId after) {
      const std::optional<Batch> batch = plan().join(kind, first, after);
      if (!batch) return false;
      if (batch->sequence >= Batch::kFirstShort) ++context_.manifest.short_batches[kind];
      join_ = fetch_batch(*batch);
      return true;
    };
    if (context_.tables_are_outgrown) {
      if (fetched_end(Batch::Kind::tables) < tables_end_) return;
      context_.tables_are_outgrown = false;
      if (!is_fetched && start(Batch::Kind::tables, plan().begin(), tables_end_)) return;
    }
    if (const auto trains = std::exchange(tables_to_join_, std::nullopt); trains && !is_fetched) {
      if (start(Batch::Kind::tables, trains->first, trains->second)) return;
    }
    while (joined_end_ < std::min(due, plan().end()) && plan().end_of_range(joined_end_) <= due) {
      const TrainId first = std::exchange(joined_end_, plan().end_of_range(joined_end_));
      if (!start(Batch::Kind::frames, first, joined_end_)) continue;
      tables_to_join_.emplace(first, joined_end_);
      return;
    }
    is_joined_ = is_fetched;
    if (is_fetched && plan().begin() < end) start(Batch::Kind::tables, plan().begin(), tables_end_);
  }

  void add(const Batch& batch) {
    context_.note(batch);
    waiting_.push_back(batch);
  }

  std::unique_ptr<BatchFetch> fetch_batch(const Batch& batch) {
    constexpr std::array kFetchers{fetch_constants, fetch_frames, fetch_tables};
    return kFetchers.at(raw(batch.kind))(context_, batch);
  }

  void advance_batches() {
    for (; !waiting_.empty() && has_room_for_batch(); waiting_.pop_front()) {
      open_.push_back(fetch_batch(waiting_.front()));
    }
    context_.room = kMostBytesHeld;
    for (const auto& fetch : open_) context_.room -= static_cast<std::int64_t>(fetch->held_bytes());
    open_.remove_if([this](const auto& fetch) {
      if (!fetch->advance()) return false;
      reports_[fetch->batch().id()] = fetch->report();
      plan_retry(fetch->batch());
      fetched_trains_ += fetch->report().trains;
      fetched_bytes_ += fetch->report().bytes;
      return true;
    });
    if (!join_) return;
    // New trains go first, and never wait for room that a join holds.
    context_.room =
        std::min(context_.room, kMostBytesHeld - static_cast<std::int64_t>(join_->held_bytes()));
    if (join_->advance()) end_join(*std::exchange(join_, nullptr));
  }

  void end_join(const BatchFetch& join) {
    const Batch& batch = join.batch();
    if (!batch.files) {
      if (is_last_pass_) {
        report_.notes.push_back(fmt::format(
            "The files of trains {} to {} could not be joined, or given new labels: {}.",
            raw(batch.first), raw(batch.last), join.report().losses.front()));
      }
      return;
    }
    FetchReport old;
    for (const std::uint32_t sequence : batch.replaces) {
      add_to(old, reports_.extract({batch.kind, sequence}).mapped());
    }
    // What the short batches had lost has been recovered.
    FetchReport& joined = reports_[batch.id()] = join.report();
    joined.kept_trains = old.kept_trains;
    joined.rebuilt_trains = std::max(joined.rebuilt_trains, old.rebuilt_trains);
    add_to(joined, {.silent = old.silent, .notes = old.notes});
  }

  void report_progress(const Run& run) {
    Progress progress{Progress::Stage::fetching, fetched_trains_,
                      run.tally.complete + run.tally.partial, fetched_bytes_};
    for (const auto& fetch : open_) {
      progress.trains += fetch->report().trains;
      progress.bytes += fetch->report().bytes;
    }
    context_.session.report(progress);
  }

  void finish(const Run& run, TrainId end) {
    for (const auto& [batch, report] : reports_) add_to(report_, report);
    std::ranges::sort(report_.files);
    report_.more_to_come =
        so_far_ && end <= std::min(context_.manifest.selection.last, run.last.value_or(end));
    for (const Batch& batch : context_.manifest.batches | std::views::values) {
      if (!batch.files || batch.given_up == given_up_in(run, batch)) continue;
      if (report_.more_to_come && batch.last >= end) continue;
      report_.losses.push_back(
          fmt::format("those of trains {} to {} that have been decided since; fetch again",
                      raw(batch.first), raw(batch.last)));
      break;
    }
    if (report_.more_to_come && is_left_open(run)) {
      report_.losses.push_back(fmt::format(
          "{}trains {} to {}, because train {} has had no verdict since an outage; `trainline "
          "status` says what the run waits for",
          behind_end_ == TrainId{} ? "" : "DA01 and DA02 of ", raw(std::max(end, plan().begin())),
          raw(std::min(run.newest_decided, context_.manifest.selection.last)), raw(run.undecided)));
    }
    if (auto loss = destroyed_curves(run, context_.manifest.selection)) {
      report_.losses.push_back(std::move(*loss));
    }
    clear_drafts(context_.folder, context_.manifest);
    context_.writer->end(report_.losses.empty() && !report_.more_to_come);
  }

  FetchContext context_;
  FetchReport& report_;
  FetchOptions options_;
  Session::Step run_has_ended_;
  Phase phase_ = Phase::opening;
  FolderConstants constants_;
  Descriptions descriptions_;
  std::deque<Batch> resumed_;  // An earlier fetch's frames and tables, until the constants are in.
  std::deque<Batch> waiting_;
  std::list<std::unique_ptr<BatchFetch>> open_;
  std::map<Batch::Id, FetchReport> reports_;  // Of the batches that have ended.
  std::map<Batch::Id, Retry> retries_;
  std::uint64_t whole_batches_ = 0;
  std::uint64_t fetched_trains_ = 0;
  std::uint64_t fetched_bytes_ = 0;
  std::unique_ptr<BatchFetch> join_;
  TrainId joined_end_{};
  std::optional<std::pair<TrainId, TrainId>> tables_to_join_;  // Those of the last frames.
  bool had_doubles_ = false;
  bool is_last_pass_ = false;
  bool is_joined_ = false;
  TrainId frames_end_{};  // The trains before it are in some batch.
  TrainId tables_end_{};
  std::optional<TrainId> so_far_;  // Where it stops, if it does not wait for the run to end.
  TrainId behind_end_{};  // Where its frames stop, if some lie behind a train that is left open.
  Instant cut_at_{};
  Instant values_due_{};
  bool is_sealed_or_stuck_ = false;
};

// The detector's frames, and then each track. To follow a run, all go on together.
class FetchWithTracks {
 public:
  FetchWithTracks(Session& session, RunId run, fs::path folder, FetchOptions options,
                  FetchReport& report)
      : session_(session),
        run_(run),
        folder_(std::move(folder)),
        options_(options),
        report_(report) {}

  bool operator()() {
    if (parts_.empty()) {
      for (const RunId id : with_tracks(session_.run(run_))) parts_.emplace_back().id = id;
    }
    bool have_ended = true;
    for (Part& part : parts_) {
      if (part.has_ended || (!have_ended && !options_.follow)) continue;
      if (!part.fetch) begin(part);
      part.has_ended = (*part.fetch)();
      if (part.has_ended) part.fetch.reset();
      have_ended = have_ended && part.has_ended;
    }
    if (have_ended)
      std::ranges::for_each(parts_ | std::views::drop(1), [this](Part& it) { add_report(it); });
    return have_ended;
  }

 private:
  struct Part {
    RunId id{};
    FetchReport report;  // Of a track.
    std::unique_ptr<Fetch> fetch;
    bool has_ended = false;
  };

  void begin(Part& part) {
    FetchOptions of_track{.follow = options_.follow, .trains = options_.trains};
    if (const Run& run = session_.run(part.id); is_detector_track(run)) {
      // A choice of some modules is among the main detector's.
      if (options_.modules == ModuleSet{}) of_track.modules = ModuleSet{};
      const RunSettings& settings = run.settings;
      of_track.as_photons = options_.as_photons && settings.needs_constants();
      if (options_.as_photons && !of_track.as_photons && !settings.shape.counts_photons) {
        part.report.notes.emplace_back("It has no constants, so its frames are not photons.");
      }
    }
    part.fetch =
        std::make_unique<Fetch>(session_, part.id, folder_, is_track(part.id) ? of_track : options_,
                                is_track(part.id) ? part.report : report_);
  }

  void add_report(Part& track) {
    const std::string& name = source_name_of(session_.run(track.id).settings);
    FetchReport& own = track.report;
    report_.sources[name] = own.trains;
    report_.more_to_come = report_.more_to_come || own.more_to_come;
    for (std::string& loss : own.losses) loss.insert(0, name + ": ");
    for (std::string& note : own.notes) note.insert(0, name + ": ");
    std::ranges::copy(own.crystallography, std::back_inserter(report_.crystallography));
    own.offsets.reset();
    own.trains = own.kept_trains = own.rebuilt_trains = 0;
    add_to(report_, own);
  }

  Session& session_;
  RunId run_;
  fs::path folder_;
  FetchOptions options_;
  FetchReport& report_;
  std::list<Part> parts_;
};

}  // namespace

Session::Step fetch_step(Session& session, RunId run, fs::path folder, FetchOptions options,
                         FetchReport& report) {
  return Session::make_step<FetchWithTracks>(session, run, std::move(folder), options, report);
}

Session::Step fetch_one_step(Session& session, RunId run, fs::path folder, FetchOptions options,
                             FetchReport& report) {
  return Session::make_step<Fetch>(session, run, std::move(folder), options, report);
}

}  // namespace trainline
