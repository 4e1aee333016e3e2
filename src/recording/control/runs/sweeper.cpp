#include "control/runs/sweeper.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <tuple>
#include <utility>

#include "catalog/tracks.h"
#include "catalog/trigger_time.h"
#include "control/log/quorum.h"
#include "control/runs/lost_blocks.h"
#include "control/runs/storage_word.h"
#include "protocol/survey/adoption.h"

namespace trainline {
namespace {

// Reports are up to 200 ms old, so a train may be on its way between two nodes in one sweep.
constexpr Duration kSweepEvery = 500ms;
// Salvage adds modules first and parity then, so it does not end just as it has got somewhere.
constexpr Duration kTimeForNextPieces = 3s;

// Without those that were drained.
unsigned count_absent(const HallView& view, Role role) {
  return std::ranges::count_if(view.peers(), [&](const auto& it) {
    return it.first.role == role && !view.is_up(it.first) && it.second.report.duty != Duty::drained;
  });
}

StorageSet seen_with_own_folder(const HallView& view, StorageSet nodes) {
  StorageSet seen;
  for (const unsigned node : nodes.members()) {
    const HallView::Peer& peer = view.peer(storage_node(node));
    if (peer.reported && !peer.report.storage.wrong_folder) seen.insert(node);
  }
  return seen;
}

// With copies, of the attempt that has most. Builders that keep trying add some, but get no
// further.
std::size_t count_pieces(const Run& run, const Survey& survey, TrainId train) {
  std::map<AttemptId, std::size_t> counts;
  std::size_t most = 0;
  for (const Holding* it : pieces_with(run, survey, train)) {
    most = std::max(most, counts[it->info.key.attempt] += it->nodes.size());
  }
  return most;
}

// Those with a piece of the train that the verdict does not list.
StorageSet nodes_with_more(const Run& run, const Survey& survey, TrainId train,
                           const Verdict& verdict) {
  StorageSet nodes;
  for (const Holding* it : pieces_with(run, survey, train)) {
    const PieceKey& key = it->info.key;
    const bool is_listed = key.attempt == verdict.attempt && verdict.has({key.part});
    if (!is_listed && key.attempt != kTrialAttempt) nodes = nodes | it->nodes;
  }
  return nodes;
}

// How many modules the trains of a saved verdict lack, on average.
double incompleteness(const Verdict& verdict) {
  const ModuleSet present = verdict.present();
  double lacking = static_cast<double>(verdict.pieces.size() - present.size());
  for (const BlockGap& gap : verdict.block.gaps) {
    lacking += 1.0 * (gap.modules & present).size() * gap.trains.count / verdict.trains();
  }
  return lacking;
}

}  // namespace

void Sweeper::on_tick(bool is_coordinator) {
  surveyor_.on_tick();
  if (const Duration wait = swept_ + kSweepEvery - host_.now(); wait > 0ns) {
    if (is_coordinator) host_.tick_within(wait);
    return;
  }
  swept_ = host_.now();
  if (const Epoch now = keeper_.catalog().epoch(); std::exchange(epoch_, now) != now) {
    seen_.clear();
    orphaned_.clear();
  }
  const std::set<TrainKey> seen_before = std::exchange(seen_, {});
  std::map<TrainKey, Instant> orphaned_before = std::exchange(orphaned_, {});
  orphans_.watch_storage();
  std::erase_if(salvaging_, [&](const auto& it) { return keeper_.catalog().is_closed(it.first); });
  warnings_.clear();
  waits_.clear();
  if (is_cut_off()) cut_off_at_ = swept_;
  suppliers_.listen(cut_off_at_ == swept_ || !keeper_.writable());
  const bool sweeps_tracks = is_coordinator || (keeper_.writable() && suppliers_.knows_them_best());
  if (!sweeps_tracks || cut_off_at_ == swept_ || !view_.knows_the_time()) {
    could_store_at_ = swept_;
    return;
  }

  if (is_coordinator && config_.detector_number == 0)
    suppliers_.add_warnings(keeper_.catalog(), warnings_);
  std::map<RangeKey, std::vector<Orphan>> due;
  const Instant heard_enough = heard_enough_until();
  for (const RunId id : keeper_.catalog().open_runs_and_tracks()) {
    const Run& run = *keeper_.catalog().find(id);
    if (!sweeps(run) || (!is_coordinator && !run.settings.source)) continue;
    std::vector<Orphan> orphans = run.settings.source
                                      ? suppliers_.find_orphans(keeper_.catalog(), run)
                                      : orphans_.find(run, *keeper_.catalog().find(main_of(id)));
    for (const Orphan& orphan : orphans) {
      orphaned_.insert(*orphaned_before.try_emplace({id, orphan.train}, swept_).first);
    }
    std::erase_if(orphans, [&](const Orphan& it) {
      return orphaned_.at({id, it.train}) > heard_enough;
    });
    set_aside_doubted(run, orphans);
    // No run ends before its newest verdict, so verdicts wait until the log has taken the stop.
    const std::optional<TrainId> end = earlier_end(run, orphans);
    if (end) keeper_.propose({StopRun{id, *end, EndCause::hall_down}});
    for (const Orphan& orphan : orphans) {
      seen_.insert({id, orphan.train});
      if (!end && seen_before.contains({id, orphan.train}))
        due[run.range_of(orphan.train)].push_back(orphan);
    }
  }

  prolong_salvage();
  note_waits();

  // A node that knows more than the catalog may know that its pieces were cut from their run.
  StorageSet storage;
  for (const NodeId node : view_.up(Role::storage)) {
    if (view_.peer(node).report.storage.folder.is_checked) storage.insert(node.index);
  }
  for (auto& [range, orphans] : due) {
    if (!surveying_.insert(range).second) continue;
    surveyor_.survey(
        range, storage, false, HallView::kGrace,
        [this, orphans = std::move(orphans)](const std::shared_ptr<Survey>& survey) {
          surveying_.erase(survey->range);
          decide(*survey, orphans);
        },
        std::bind_front(&Sweeper::can_do_without_slow_disks, this));
  }
}

// The main detector's sweeper also takes the tracks of detectors that have left the hall.
bool Sweeper::sweeps(const Run& run) const {
  const DetectorId detector = run.settings.shape.detector;
  const auto has_it = [&](const FurtherDetector& it) {
    return it.detector.shape.detector == detector;
  };
  return config_.detector_number == 0 ? std::ranges::none_of(config_.further, has_it)
                                      : detector == config_.detector.shape.detector;
}

// A source often leaves trains out, and one that it has stored can be read from the other nodes.
// Of the detector's trains, a slow disk may have the modules that they lack.
bool Sweeper::can_do_without_slow_disks(const Survey& survey) const {
  const Catalog& catalog = keeper_.catalog();
  const Run* run = catalog.find(survey.range.run);
  if (run == nullptr || !run->settings.source) return false;
  const TrainId first = run->range_first(survey.range.index);
  const StorageSet speakers = speakers_for(view_, *run, first);
  const StorageSet heard = (speakers & survey.answered) - survey.failed - survey.withholding;
  return survey.problems.empty() &&
         can_do_without(catalog, *run, nodes_to_hear(config_, catalog, *run, first) - heard);
}

// Builders are at work, and their verdicts have no way here.
bool Sweeper::is_cut_off() const {
  return whole_.up(Role::frontend).empty() && whole_.up(Role::builder).empty() &&
         std::ranges::any_of(view_.up(Role::storage), [&](NodeId node) {
           return view_.peer(node).report.storage.has_builders;
         });
}

// A train that nobody has held since then waits for no node. One that has lately fallen silent is
// waited for, but only once for each train, since it may keep crashing. After a cut, links come
// back one by one.
Instant Sweeper::heard_enough_until() const {
  Instant until = swept_;
  for (const auto& [node, peer] : view_.peers()) {
    const Duration silence = std::min(view_.silence(node), swept_ - cut_off_at_);
    if (node.role != Role::control && !view_.is_up(node) && silence <= HallView::kGrace) {
      until = std::min({until, peer.came_up, swept_ - HallView::kGrace});
    }
  }
  return until;
}

// The control nodes may be the ones that are cut off, while a builder that they do not hear stores
// the train.
bool Sweeper::is_in_doubt(const Run& run, const Orphan& orphan) const {
  const bool may_be_cut_off = count_absent(view_, Role::builder) != 0 &&
                              (orphan.reason == Reason::frontend_silent ||
                               2 * view_.up(Role::storage).size() < config_.hall.storage ||
                               (count_absent(view_, Role::frontend) != 0 &&
                                count_absent(view_, Role::storage) >
                                    keeper_.catalog().protection_of(run.settings).floor.any));
  return may_be_cut_off || orphan.reason == Reason::hall_down ||
         orphan.train <= run.in_doubt_through;
}

// Leaves out the trains of which too few storage nodes can speak. The oldest has the fewest.
void Sweeper::set_aside_doubted(const Run& run, std::vector<Orphan>& orphans) {
  const auto is_wanted = [&](const Orphan& orphan) { return !run.gives_up_on(orphan.train); };
  const auto oldest = std::ranges::find_if(orphans, is_wanted);
  if (oldest == orphans.end() || !is_in_doubt(run, *oldest)) return;
  const StorageSet heard = speakers_for(view_, run, oldest->train);
  const StorageSet absent = nodes_to_hear(config_, keeper_.catalog(), run, oldest->train) - heard;
  if (can_do_without(keeper_.catalog(), run, absent)) return;
  std::erase_if(orphans, [&](const Orphan& it) { return is_wanted(it) && is_in_doubt(run, it); });
  warnings_.push_back(fmt::format(
      "run {} stays open after an outage, because {} may have saved trains of it. Start them with "
      "their own folders. If those are gone for good, run `trainline recover --give-up`",
      run_number(run.id), list_storage(absent)));
}

// The run keeps every train that can have been in flight when the hall went down.
std::optional<TrainId> Sweeper::earlier_end(const Run& run,
                                            const std::vector<Orphan>& orphans) const {
  const auto dark = std::ranges::find(orphans, Reason::hall_down, &Orphan::reason);
  if (dark == orphans.end()) return std::nullopt;
  const Beat& beat = run.settings.beat;
  const WallTime went_down = beat.trigger_of(std::max(dark->train, run.newest_decided));
  // Builders go on storing while the control nodes are down, so storage may have later ones.
  const std::optional<std::uint32_t> range = last_range_on_disk(view_, run);
  const TrainId stored = range ? run.range_last(*range) : TrainId{};
  const TrainId last =
      std::min(beat.train_at(view_.hall_time()),
               std::max(stored, beat.train_at(went_down + config_.recovery.patience)));
  if (run.last && *run.last <= std::max(last, earliest_end(keeper_.catalog(), run)))
    return std::nullopt;
  return last;
}

void Sweeper::decide(const Survey& survey, const std::vector<Orphan>& orphans) {
  const Run* run = keeper_.catalog().find(survey.range.run);
  if (run == nullptr) return;
  const StorageSet heard =
      (speakers_for(view_, *run, orphans.front().train) & survey.answered) - survey.failed;
  std::vector<std::pair<TrainId, Verdict>> adopted;  // By the orphan for which it is the best.
  std::vector<Verdict> lost;
  std::set<TrainId> settled;
  const ReportEdges edges(view_);
  for (std::span<const Orphan> rest = orphans; !rest.empty();) {
    const std::span<const Orphan> alike = rest.first(count_alike(*run, survey, rest));
    rest = rest.subspan(alike.size());
    const std::optional<Verdict> verdict = decide(*run, survey, heard, alike.front());
    if (!verdict) continue;
    for (const Orphan& orphan : alike) settled.insert(settled.end(), orphan.train);
    if (verdict->saved()) {
      adopted.emplace_back(alike.front().train, *verdict);
    } else {
      lose(*run, *verdict, alike, edges, lost);
    }
  }

  // Where blocks overlap, the first verdict counts.
  std::ranges::stable_sort(adopted, {}, [&](const auto& it) {
    return std::pair(run->cell_of(it.first), incompleteness(it.second));
  });
  std::vector<Command> commands;
  std::set<AttemptId> proposed;
  for (auto& [orphan, verdict] : adopted) {
    if (verdict.block.count == 0 ||
        (may_adopt(*run, verdict, orphan, settled) && proposed.insert(verdict.attempt).second)) {
      commands.emplace_back(Decide{run->id, std::move(verdict)});
    }
  }
  for (Verdict& verdict : lost) commands.emplace_back(Decide{run->id, std::move(verdict)});
  std::ranges::stable_sort(commands, {}, [&](const Command& it) {
    return run->cell_of(std::get<Decide>(it).verdict.train);
  });
  gate_.screen(commands);
  keeper_.propose(std::move(commands));
}

void Sweeper::lose(const Run& run, const Verdict& loss, std::span<const Orphan> alike,
                   const ReportEdges& edges, std::vector<Verdict>& verdicts) const {
  if (run.settings.source) {
    for (const Orphan& orphan : alike) {
      Verdict own = loss;
      own.train = orphan.train;
      take_time(*keeper_.catalog().find(main_of(run.id)), run, own);
      add_lost(run, std::move(own), verdicts);
    }
    return;
  }
  std::optional<Verdict> explained;
  for (const Orphan& orphan : alike) {
    if (!explained || edges.part(explained->train, orphan.train)) {
      explained = loss;
      explained->train = orphan.train;
      orphans_.explain_lost(*explained);
    }
    Verdict own = *explained;
    own.train = orphan.train;
    estimate_time(run, own);
    add_lost(run, std::move(own), verdicts);
  }
}

std::size_t Sweeper::count_alike(const Run& run, const Survey& survey,
                                 std::span<const Orphan> orphans) const {
  const auto standing_of = [&](const Orphan& it) {
    const TrainKey train{run.id, it.train};
    return std::tuple(it.reason,
                      seen_.contains(train) ? std::optional(orphaned_.at(train)) : std::nullopt,
                      it.train <= run.in_doubt_through, run.gives_up_on(it.train));
  };
  const TrainId last = last_with_same_pieces(run, survey, orphans.front().train);
  const auto standing = standing_of(orphans.front());
  std::size_t count = 1;
  while (count < orphans.size() && orphans[count].train <= last &&
         standing_of(orphans[count]) == standing) {
    ++count;
  }
  return count;
}

// An attempt decides all of its open trains, and a better one may be on its way for some of them.
// Those that are no orphans may never become any, as when the detector has stopped.
bool Sweeper::may_adopt(const Run& run, const Verdict& verdict, TrainId orphan,
                        const std::set<TrainId>& settled) const {
  const bool has_waited = host_.now() - orphaned_.at({run.id, orphan}) > config_.recovery.patience;
  const TrainId last = run.last_of(verdict);
  for (auto train = run.first_open(verdict.train, last); train;
       train = run.first_open(*train + run.step(), last)) {
    if (!settled.contains(*train) && (orphaned_.contains({run.id, *train}) || !has_waited)) {
      return false;
    }
  }
  return true;
}

std::optional<Verdict> Sweeper::decide(const Run& run, const Survey& survey, StorageSet heard,
                                       const Orphan& orphan) {
  if (!seen_.contains({run.id, orphan.train})) return {};  // Someone has it now.
  const bool gives_up = run.gives_up_on(orphan.train);
  const StorageSet all = nodes_to_hear(config_, keeper_.catalog(), run, orphan.train);
  const bool has_proof = can_do_without(keeper_.catalog(), run, all - heard);
  const bool may_have_been_saved = is_in_doubt(run, orphan) && has_proof;
  note_progress(run, survey, orphan.train);
  // A train that cannot reach its aim in time is still saved, if it meets the floor.
  const StorageSet takers = is_salvage_overdue({run.id, orphan.train})
                                ? StorageSet{}
                                : view_.working_storage() & survey.answered;
  Adoption adoption = adopt(run, keeper_.catalog().rule_for(run.settings), survey, orphan.train,
                            takers, may_have_been_saved);
  // A train that can be read without one node may have been saved with it.
  const bool is_unproven =
      is_in_doubt(run, orphan) && !(adoption.readable ? (all - heard).empty() : has_proof);
  if (adoption.safe && adoption.safe->outcome == Outcome::partial) {
    const bool was_interrupted =
        orphan.reason == Reason::hall_down && is_unfinished(survey, *adoption.safe);
    adoption.safe->reason = is_unproven ? Reason::given_up : Reason::hall_down;
    if (!is_unproven && !was_interrupted)
      orphans_.explain_partial(run, orphan.train, *adoption.safe);
  }
  // What an earlier survey found is not gone because a node could not list it this time.
  if (const auto so_far = salvaging_.find({run.id, orphan.train});
      so_far != salvaging_.end() && adoption.modules() < so_far->second.modules) {
    const bool was_lately_read = host_.now() - so_far->second.read_at < config_.recovery.patience;
    if (!is_salvage_overdue(so_far->first) || (was_lately_read && !gives_up)) return {};
  }
  const bool others_may_know_more =
      adoption.readable && !gives_up && is_unfinished(survey, *adoption.readable);
  const StorageSet unheard = all - survey.answered;
  if (others_may_know_more && awaits_any_of(unheard | survey.failed, {run.id, orphan.train})) {
    return {};
  }
  // A node that has just reported is surveyed only once it has checked its folder.
  if (orphan.train <= run.in_doubt_through && adoption.modules() < run.settings.shape.modules &&
      awaits_any_of(seen_with_own_folder(view_, unheard), {run.id, orphan.train})) {
    return {};
  }
  if (adoption.readable) {
    salvage(run, survey, orphan.train, *adoption.readable);
    if (!gives_up || !is_salvage_overdue({run.id, orphan.train})) return {};
  }
  if (is_unproven && !gives_up) return {};

  const Verdict lost{.train = orphan.train,
                     .outcome = Outcome::lost,
                     .reason = is_unproven ? Reason::given_up : orphan.reason};
  Verdict verdict = adoption.safe.value_or(lost);
  if (run.settings.source) take_time(*keeper_.catalog().find(main_of(run.id)), run, verdict);
  if (verdict.outcome != Outcome::complete) {
    verdict.more_on = nodes_with_more(run, survey, orphan.train, verdict);
    verdict.maybe_more_on = unheard | (all & survey.failed);
  }
  return verdict;
}

// Such a node may have the modules that the others lack, or the ledger of freed trains.
bool Sweeper::awaits_any_of(StorageSet late, TrainKey train) const {
  const Duration patience = config_.recovery.patience;
  return host_.now() - orphaned_.at(train) < patience &&
         std::ranges::any_of(late.members(), [&](unsigned node) {
           return view_.silence(storage_node(node)) < patience;
         });
}

// Has storage add the pieces that the train lacks.
void Sweeper::salvage(const Run& run, const Survey& survey, TrainId orphan,
                      const Verdict& verdict) {
  const Salvaging fresh{host_.now() + config_.recovery.patience, count_pieces(run, survey, orphan),
                        host_.now()};
  Salvaging& so_far = salvaging_.try_emplace({run.id, orphan}, fresh).first->second;
  if (verdict.present().size() >= so_far.modules) so_far.read_at = host_.now();
  so_far.modules = std::max(so_far.modules, verdict.present().size());
  const RunSettings rule = keeper_.catalog().rule_for(run.settings);
  const StorageSet working = view_.working_storage() & survey.answered;
  const StorageSet roomy = working - view_.full_storage();
  const StorageSet nodes = meets_floor(rule, roomy) ? roomy : working;
  so_far.without_room = {};
  for (const auto& [node, request] : plan_salvage(rule, survey, verdict, nodes)) {
    if (!roomy.contains(node)) so_far.without_room.insert(node);
    host_.send(storage_node(node), request);
  }
}

void Sweeper::note_progress(const Run& run, const Survey& survey, TrainId train) {
  const auto found = salvaging_.find({survey.range.run, train});
  if (found == salvaging_.end()) return;
  Salvaging& so_far = found->second;
  const std::size_t pieces = count_pieces(run, survey, train);
  const bool has_advanced = pieces > so_far.pieces && so_far.without_room.empty();
  so_far.pieces = std::max(so_far.pieces, pieces);
  const StorageSet roomy = view_.working_storage() - view_.full_storage();
  if (has_advanced || !(so_far.without_room & roomy).empty()) {
    so_far.busy_until = std::max(so_far.busy_until, host_.now() + kTimeForNextPieces);
  }
  so_far.without_room = so_far.without_room - roomy;
  if (!has_advanced) return;
  oldest_advanced_ = std::min(oldest_advanced_.value_or(so_far.began), so_far.began);
}

// The patience begins anew whenever too few nodes work, and while storage works off the trains that
// came with this one or before it. A train that is given up has
// it only once, and not at all if storage has taken nothing for that long.
void Sweeper::prolong_salvage() {
  const Duration patience = config_.recovery.patience;
  const StorageSet working = view_.working_storage();
  const bool has_room = view_.full_storage().empty();
  const Protection& protection = keeper_.catalog().roster().protection;
  if (protection.can_meet(protection.floor, working - view_.full_storage())) {
    could_store_at_ = swept_;
  }
  const std::optional<Instant> advanced = std::exchange(oldest_advanced_, std::nullopt);
  for (auto& [train, so_far] : salvaging_) {
    const Run* run = keeper_.catalog().find(train.run);
    if (!seen_.contains(train)) continue;
    if (run->gives_up_on(train.train)) {
      const Instant due = std::min(so_far.began, could_store_at_) + patience;
      so_far.until = std::min(so_far.until, std::max(due, swept_ + kTimeForNextPieces));
      continue;
    }
    if (has_room && !meets_floor(keeper_.catalog().rule_for(run->settings), working)) {
      so_far.until = swept_ + patience;
    }
    if (advanced && *advanced < so_far.began + patience && !is_salvage_overdue(train)) {
      so_far.busy_until = std::max(so_far.busy_until, swept_ + patience);
    }
  }
}

void Sweeper::note_waits() {
  const Catalog& catalog = keeper_.catalog();
  for (const RunId id : catalog.open_runs_and_tracks()) {
    const Run& run = *catalog.find(id);
    if (!sweeps(run)) continue;
    std::optional<std::string> wait = wait_for_storage(run);
    if (auto for_constants = gate_.wait_of(run); !wait) wait = std::move(for_constants);
    if (!wait || !waits_.try_emplace(run_number(id), *wait).second) continue;
    warnings_.push_back(fmt::format("run {} stays open, and waits for {}", run_number(id), *wait));
  }
}

// Nothing while storage is only working off a backlog.
std::optional<std::string> Sweeper::wait_for_storage(const Run& run) const {
  const Duration patience = config_.recovery.patience;
  Duration waited{};
  bool is_overdue = false;
  for (auto it = salvaging_.lower_bound({run.id, {}});
       it != salvaging_.end() && it->first.run == run.id; ++it) {
    if (!seen_.contains(it->first)) continue;
    waited = std::max(waited, swept_ - it->second.began);
    is_overdue |= is_salvage_overdue(it->first);
  }
  const StorageSet working = view_.working_storage();
  const StorageSet full = working & view_.full_storage();
  const bool can_store = meets_floor(keeper_.catalog().rule_for(run.settings), working - full);
  if (waited < kTellOfWaitAfter || (can_store && !is_overdue)) return std::nullopt;
  if (can_store) {
    return fmt::format(
        "the parity that some of its trains lack, which the storage nodes fail to make. See that "
        "they reach each other{}",
        kAdviceToGiveUp);
  }
  const StorageSet absent =
      (keeper_.catalog().roster().storage() - view_.draining_storage()) - working;
  std::vector<std::string> awaited;
  if (!absent.empty()) awaited.push_back(list_storage(absent));
  if (!full.empty()) awaited.push_back("room on " + list_storage(full));
  if (awaited.empty()) awaited.emplace_back("more storage nodes");
  return fmt::format(
      "{}, because too few storage nodes can write the parity that some of its trains lack{}",
      fmt::join(awaited, " or "), waited > patience ? kAdviceToGiveUp : "");
}

bool Sweeper::is_salvage_overdue(TrainKey train) const {
  const auto found = salvaging_.find(train);
  return found != salvaging_.end() &&
         host_.now() > std::max(found->second.until, found->second.busy_until);
}

}  // namespace trainline
