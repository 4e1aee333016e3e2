#include "control/sweeper.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "catalog/exports.h"
#include "catalog/module_causes.h"
#include "control/room_forecast.h"
#include "control/storage_word.h"
#include "protocol/adoption.h"
#include "protocol/present_rule.h"

namespace trainline {
namespace {

// Reports are up to 200 ms old, so a train may be on its way between two nodes in one sweep.
constexpr Duration kSweepEvery = 500ms;
// Salvage adds modules first and parity then, so it does not end just as it has got somewhere.
constexpr Duration kTimeForNextPieces = 3s;
constexpr Duration kSearchForGivenUpEvery = 3s;
constexpr Duration kLongestReadout = 15s;  // A front-end with a slow clock is not waited for more.
constexpr std::size_t kMostOrphans = 10'000;  // In one sweep of one run.

// What a front-end saw of the train, if it gives the same reason.
std::string detail_in(const Report& report, TrainId train, Reason reason) {
  const auto next = report.details.upper_bound(train);
  const bool agrees = next != report.details.begin() && !std::prev(next)->second.empty() &&
                      std::ranges::any_of(report.trains, [&](const TrainSpan& span) {
                        return span.dropped == reason && span.first <= train && train <= span.last;
                      });
  return agrees ? std::prev(next)->second : std::string();
}

// A train that some node still holds is no orphan. Any other gets the reason that most front-ends
// give, since one that is cut off can be mistaken.
void heed_reports(const std::vector<const Report*>& reports, std::map<TrainId, Reason>& orphans) {
  std::map<std::pair<TrainId, Reason>, unsigned> votes;
  for (const Report* report : reports) {
    std::map<TrainId, Reason> given;  // A later span overrules an earlier one.
    for (const TrainSpan& span : report->trains) {
      const auto begin = orphans.lower_bound(span.first);
      const auto end = span.last < span.first ? begin : orphans.upper_bound(span.last);
      if (span.dropped == Reason::none) {
        orphans.erase(begin, end);
      } else if (span.dropped != Reason::not_read_out) {
        for (auto it = begin; it != end; ++it) given[it->first] = span.dropped;
      }
    }
    for (const auto& [train, reason] : given) {
      const auto orphan = orphans.find(train);
      if (orphan == orphans.end() || orphan->second == Reason::hall_down) continue;
      const unsigned count = ++votes[{train, reason}];
      // To one that is cut off, a builder that gave the train up seems to have died.
      const unsigned handicap = reason == Reason::builder_died ? 1 : 0;
      if (count >= votes[{train, orphan->second}] + handicap) orphan->second = reason;
    }
  }
}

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
    if (peer.reported && !peer.report.wrong_folder) seen.insert(node);
  }
  return seen;
}

// Only a front-end that has been up for a while can tell whether a detector has paused. With none,
// a train may be yet to come until the longest pause is over.
TrainId last_train_to_judge(const HallView& view, const Run& run) {
  const Beat& beat = run.settings.beat;
  const bool would_know = std::ranges::any_of(view.up(Role::frontend), [&](NodeId node) {
    return view.peer(node).report.uptime > HallView::kGrace + beat.period;
  });
  if (beat.anchors.empty() || run.end_cause != EndCause::none || would_know) return kNoHorizon;
  TrainId last = std::max(run.newest_decided, beat.train_at(view.hall_time() - kLongestJump));
  for (const HallView::Peer& peer : view.peers() | std::views::values) {
    if (peer.report.timing) last = std::max(last, peer.report.timing->newest);
  }
  return last;
}

// Of the attempt that has most. Builders that keep trying add pieces, but get no further.
std::size_t count_pieces(const Survey& survey, TrainId train) {
  std::map<AttemptId, std::size_t> counts;
  std::size_t most = 0;
  for (auto it = survey.pieces.lower_bound({survey.range, train, {}, {}});
       it != survey.pieces.end() && it->first.train == train; ++it) {
    most = std::max(most, ++counts[it->first.attempt]);
  }
  return most;
}

}  // namespace

void Sweeper::on_tick(bool is_coordinator) {
  surveyor_.on_tick();
  if (const Duration wait = swept_ + kSweepEvery - host_.now(); wait > 0ns) {
    if (is_coordinator) host_.tick_within(wait);
    return;
  }
  swept_ = host_.now();
  // A merge may have reopened what the last sweep decided, and brings a node that is yet to be
  // asked.
  if (const auto now = keeper_.catalog().last_restore(); std::exchange(last_restore_, now) != now) {
    seen_.clear();
    orphaned_.clear();
  }
  const std::set<TrainKey> seen_before = std::exchange(seen_, {});
  std::map<TrainKey, Instant> orphaned_before = std::exchange(orphaned_, {});
  watch_storage();
  std::erase_if(salvaging_,
                [&](const auto& it) { return !keeper_.catalog().may_be_saved(it.first); });
  warnings_.clear();
  if (is_cut_off()) cut_off_at_ = swept_;
  if (!is_coordinator || cut_off_at_ == swept_ || !view_.knows_the_time()) return;

  std::map<RangeKey, std::vector<Orphan>> due;
  const Instant heard_enough = heard_enough_until();
  for (const RunId id : keeper_.catalog().open_runs()) {
    const Run& run = *keeper_.catalog().find(id);
    std::vector<Orphan> orphans = find_orphans(run);
    for (const Orphan& orphan : orphans) {
      orphaned_.insert(*orphaned_before.try_emplace({id, orphan.train}, swept_).first);
    }
    std::erase_if(orphans, [&](const Orphan& it) {
      return orphaned_.at({id, it.train}) > heard_enough;
    });
    set_aside_doubted(run, orphans);
    for (const Orphan& orphan : orphans) {
      seen_.insert({id, orphan.train});
      if (seen_before.contains({id, orphan.train}))
        due[run.range_of(orphan.train)].push_back(orphan);
    }
    const auto dark = std::ranges::find(orphans, Reason::hall_down, &Orphan::reason);
    if (dark != orphans.end()) close_interrupted(run, dark->train);
  }

  find_given_up(due);
  prolong_salvage();

  // A node that knows more than the catalog may know that its pieces were cut from their run.
  StorageSet storage;
  for (const NodeId node : view_.up(Role::storage)) {
    if (view_.peer(node).report.folder.is_checked) storage.insert(node.index);
  }
  for (auto& [range, orphans] : due) {
    if (!surveying_.insert(range).second) continue;
    surveyor_.survey(range, storage, false, HallView::kGrace,
                     [this, orphans = std::move(orphans)](const std::shared_ptr<Survey>& survey) {
                       surveying_.erase(survey->range);
                       decide(*survey, orphans);
                     });
  }
}

// A control node that hears no front-end either is more likely to be the one that is cut off.
void Sweeper::watch_storage() {
  const auto serving = std::ranges::count_if(
      view_.up(Role::storage), [&](NodeId node) { return !view_.peer(node).report.failing; });
  const bool is_out = serving < (config_.hall.redundancy ? 2 : 1) &&
                      !view_.up(Role::frontend).empty() && view_.knows_the_time();
  if (std::exchange(is_storage_out_, is_out) && is_out) storage_out_at_ = view_.hall_time();
}

// Builders are at work, and their verdicts have no way here.
bool Sweeper::is_cut_off() const {
  return view_.up(Role::frontend).empty() && view_.up(Role::builder).empty() &&
         std::ranges::any_of(view_.up(Role::storage),
                             [&](NodeId node) { return view_.peer(node).report.has_builders; });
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

std::vector<Sweeper::Orphan> Sweeper::find_orphans(const Run& run) const {
  const Beat& beat = run.settings.beat;
  const WallTime now = view_.hall_time();
  TrainId newest = beat.train_at(now - config_.detector.buffer);
  if (run.last) newest = std::min(newest, *run.last);
  Duration longest_uptime{};
  std::vector<const Report*> reports;
  for (const auto& [node, peer] : view_.peers()) {
    if (!peer.reported || view_.silence(node) > HallView::kGrace) continue;
    reports.push_back(&peer.report);
    if (!view_.is_up(node)) continue;
    longest_uptime = std::max(longest_uptime, peer.report.uptime);
    if (node.role == Role::frontend) {
      newest = std::min(newest,
                        std::max(peer.report.read_through, beat.train_at(now - kLongestReadout)));
    }
  }

  const Reason unreported =
      view_.up(Role::frontend).empty() ? Reason::frontend_silent : Reason::not_read_out;
  const TrainId surely_sent = last_train_to_judge(view_, run);
  std::map<TrainId, Reason> orphans;
  for (TrainId train = run.undecided; train <= newest && orphans.size() < kMostOrphans;
       train = train + run.step()) {
    if (run.has_verdict(train)) continue;
    const bool in_the_dark = beat.trigger_of(train) < now - longest_uptime;
    if (train > surely_sent && !in_the_dark) break;
    orphans[train] = in_the_dark ? Reason::hall_down : unreported;
  }
  // Each builder in turn would wait for room for the whole patience, so the limit is applied here.
  const bool full = is_storage_full(view_, run.settings);
  const std::map<TrainId, Reason> overdue(
      orphans.begin(),
      full ? orphans.upper_bound(beat.train_at(now - config_.recovery.patience)) : orphans.begin());
  heed_reports(reports, orphans);
  for (const auto& [train, reason] : overdue) {
    orphans[train] = reason == Reason::hall_down ? reason : Reason::storage_full;
  }

  std::vector<Orphan> found;
  found.reserve(orphans.size());
  for (const auto& [train, reason] : orphans) {
    Orphan& orphan = found.emplace_back(Orphan{train, reason});
    // A buffer that overflowed because there was nowhere to send its trains is not overload.
    if (reason == Reason::overload && beat.trigger_of(train) <= storage_out_at_) {
      orphan.reason = Reason::no_storage;
    }
    // Builders that cannot store their trains give them up, and decline new ones.
    if (full && (reason == Reason::overload || reason == Reason::no_storage ||
                 reason == Reason::no_builder)) {
      orphan.reason = Reason::storage_full;
    } else if (reason == Reason::no_storage && !view_.full_storage().empty() &&
               view_.up(Role::storage).size() == config_.hall.storage) {
      orphan.reason = Reason::storage_full;
    }
  }
  return found;
}

// The control nodes may be the ones that are cut off, while a builder that they do not hear stores
// the train.
bool Sweeper::is_in_doubt(const Run& run, const Orphan& orphan) const {
  const bool may_be_cut_off = count_absent(view_, Role::builder) != 0 &&
                              (orphan.reason == Reason::frontend_silent ||
                               2 * view_.up(Role::storage).size() < config_.hall.storage ||
                               (count_absent(view_, Role::frontend) != 0 &&
                                count_absent(view_, Role::storage) >= fewest_nodes(run.settings)));
  return may_be_cut_off || orphan.reason == Reason::hall_down ||
         orphan.train <= run.in_doubt_through;
}

// Leaves out the trains of which too few storage nodes can speak. The oldest has the fewest.
void Sweeper::set_aside_doubted(const Run& run, std::vector<Orphan>& orphans) {
  if (run.gives_up || orphans.empty() || !is_in_doubt(run, orphans.front())) return;
  const StorageSet heard = speakers_for(view_, run, orphans.front().train);
  if (heard.size() >= nodes_for_proof(config_, run)) return;
  std::erase_if(orphans, [&](const Orphan& orphan) { return is_in_doubt(run, orphan); });
  std::vector<NodeId> absent;
  for (const unsigned node : (StorageSet::first(config_.hall.storage) - heard).members()) {
    absent.push_back(storage_node(node));
  }
  warnings_.push_back(fmt::format(
      "run {} stays open after an outage, because {} may have saved trains of it. Start them with "
      "their own folders. If those are gone for good, run `trainline recover --give-up`",
      raw(run.id), fmt::join(node_names(absent), ", ")));
}

// A node may have come back with them.
void Sweeper::find_given_up(std::map<RangeKey, std::vector<Orphan>>& due) {
  if (host_.now() - searched_for_given_up_ < kSearchForGivenUpEvery) return;
  searched_for_given_up_ = host_.now();
  for (const Run& run : keeper_.catalog().runs() | std::views::values) {
    if (const auto last = run.may_be_longer() ? last_range_on_disk(view_, run) : std::nullopt) {
      for (RangeKey range = run.range_of(run.train_from(*run.last + 1)); range.index <= *last;
           ++range.index) {
        due.try_emplace(range);
      }
    }
    if (run.settings.dark && run.may_be_longer() && !run.deleted) {
      due.try_emplace(run.range_of(run.train_from(run.last.value() + 1)));
    }
    if (!run.by_reason.contains(Reason::given_up)) continue;
    for (const TrainId train : run.verdicts | std::views::keys) {
      if (run.is_given_up(train)) due[run.range_of(train)].push_back({train, Reason::given_up});
    }
  }
}

// The run keeps every train that can have been in flight when the hall went down.
void Sweeper::close_interrupted(const Run& run, TrainId first_orphan) {
  const Beat& beat = run.settings.beat;
  const WallTime went_down = beat.trigger_of(std::max(first_orphan, run.newest_decided));
  // Builders go on storing while the control nodes are down, so storage may have later ones.
  const std::optional<std::uint32_t> range = last_range_on_disk(view_, run);
  const TrainId stored = range ? run.range_last(*range) : TrainId{};
  const TrainId last =
      std::min(beat.train_at(view_.hall_time()),
               std::max(stored, beat.train_at(went_down + config_.recovery.patience)));
  if (!run.last || last < *run.last) {
    keeper_.propose({StopRun{run.id, last, EndCause::hall_down}});
  }
}

void Sweeper::decide(const Survey& survey, const std::vector<Orphan>& orphans) {
  const Run* run = keeper_.catalog().find(survey.range.run);
  if (run == nullptr) return;
  if (const auto last = run->may_be_longer() ? readable_past_the_end(*run, survey) : std::nullopt) {
    keeper_.propose({LengthenRun{run->id, *last}});
  } else if (run->settings.dark && run->may_be_longer()) {
    // Its constants wait for the word of all.
    const TrainId next = run->train_from(run->last.value() + 1);
    const StorageSet sure = (speakers_for(view_, *run, next) & survey.answered) - survey.failed;
    if (sure.size() >= config_.hall.storage && survey.range == run->range_of(next) &&
        last_range_on_disk(view_, *run) <= survey.range.index) {
      keeper_.propose({LengthenRun{run->id, run->last.value(), /*is_final=*/true}});
    }
  }
  if (orphans.empty()) return;
  const StorageSet heard =
      (speakers_for(view_, *run, orphans.front().train) & survey.answered) - survey.failed;
  std::vector<Command> commands;
  for (const Orphan& orphan : orphans) {
    if (auto command = decide(*run, survey, heard, orphan)) commands.push_back(std::move(*command));
  }
  keeper_.propose(std::move(commands));
}

// The train's builder cannot be asked, so this goes by the module's front-end.
Reason Sweeper::why_missing(const Run& run, TrainId train, NodeId frontend) const {
  if (config_.has(frontend) && view_.is_up(frontend)) {
    for (const TrainSpan& span : view_.peer(frontend).report.trains | std::views::reverse) {
      const bool is_its = span.first <= train && train <= span.last;
      if (is_its && span.dropped != Reason::none) return span.dropped;
    }
    // If it has been there ever since the train, it answers but no longer knows.
    const Duration uptime = view_.peer(frontend).report.uptime + view_.silence(frontend);
    if (view_.hall_time() - uptime < run.settings.beat.trigger_of(train)) {
      return Reason::no_builder;
    }
  }
  return Reason::frontend_silent;
}

void Sweeper::explain_partial(const Run& run, Verdict& verdict) const {
  const ModuleSet missing = ModuleSet::first(verdict.pieces.size()) - verdict.present();
  ModuleCauses causes;
  for (const unsigned module : missing.members()) {
    causes.add(module, why_missing(run, verdict.train, frontend_node(module)));
  }
  verdict.reason = causes.reason();
  verdict.detail = causes.detail();
}

std::optional<Command> Sweeper::decide(const Run& run, const Survey& survey, StorageSet heard,
                                       const Orphan& orphan) {
  const bool was_given_up = run.is_given_up(orphan.train);
  if (!was_given_up && !seen_.contains({run.id, orphan.train})) return {};  // Someone has it now.
  const bool may_have_been_saved =
      (was_given_up || is_in_doubt(run, orphan)) && heard.size() >= nodes_for_proof(config_, run);
  const std::size_t pieces = count_pieces(survey, orphan.train);
  if (const auto so_far = salvaging_.find({run.id, orphan.train});
      so_far != salvaging_.end() && pieces > so_far->second.pieces) {
    so_far->second.until = std::max(so_far->second.until, host_.now() + kTimeForNextPieces);
    so_far->second.pieces = pieces;
  }
  // A train that cannot be spread over machines in time is still saved, and spread when it is
  // sealed.
  const StorageSet takers = is_salvage_overdue({run.id, orphan.train})
                                ? StorageSet{}
                                : view_.working_storage() & survey.answered;
  Adoption adoption = adopt(run, present_rule(config_, run.settings), survey, orphan.train, takers,
                            may_have_been_saved);
  // A train that can be read without one node may have been saved with it.
  const unsigned needed = adoption.readable ? config_.hall.storage : nodes_for_proof(config_, run);
  const bool is_unproven = (was_given_up || is_in_doubt(run, orphan)) && heard.size() < needed;
  if (adoption.safe && adoption.safe->outcome == Outcome::partial) {
    const bool was_interrupted =
        orphan.reason == Reason::hall_down && is_unfinished(survey, *adoption.safe);
    adoption.safe->reason = is_unproven ? Reason::given_up : Reason::hall_down;
    if (!is_unproven && !was_interrupted) explain_partial(run, *adoption.safe);
  }
  if (was_given_up) {
    const Verdict& so_far = run.verdicts.at(orphan.train);
    const Verdict best = adoption.readable.value_or(adoption.safe.value_or(so_far));
    if (!best.has_more_than(so_far)) {
      if (!run.settings.dark || heard.size() < config_.hall.storage) return {};
      Verdict certain = so_far;
      certain.reason = Reason::hall_down;
      return ReviseVerdict{run.id, certain, /*is_final=*/true};
    }
    if (!adoption.readable) return ReviseVerdict{run.id, best};
    salvage(run, survey, best);
    return {};
  }
  // What an earlier survey found is not gone because a node could not list it this time.
  if (const auto so_far = salvaging_.find({run.id, orphan.train});
      so_far != salvaging_.end() && !is_salvage_overdue(so_far->first) &&
      adoption.modules() < so_far->second.modules) {
    return {};
  }
  const bool others_may_know_more =
      is_overdue(run, survey.range.index) ||
      (adoption.readable && !run.gives_up && is_unfinished(survey, *adoption.readable));
  const StorageSet unheard = StorageSet::first(config_.hall.storage) - survey.answered;
  if (others_may_know_more && awaits_any_of(unheard | survey.failed, {run.id, orphan.train})) {
    return {};
  }
  // A node whose catalog was merged in is surveyed only once it has accepted the result. The
  // others' disks may be as old as their catalog was.
  if (orphan.train <= run.in_doubt_through && adoption.modules() < run.settings.shape.modules &&
      awaits_any_of(seen_with_own_folder(view_, unheard), {run.id, orphan.train})) {
    return {};
  }
  if (adoption.readable && salvage(run, survey, *adoption.readable)) return {};
  if (is_unproven && !run.gives_up) return {};

  Verdict lost{.train = orphan.train,
               .outcome = Outcome::lost,
               .reason = is_unproven ? Reason::given_up : orphan.reason};
  for (const NodeId node : view_.up(Role::frontend)) {
    const Report& report = view_.peer(node).report;
    if (lost.detail.empty()) lost.detail = detail_in(report, orphan.train, orphan.reason);
    const auto& lost_packets = report.lost_packets;
    if (const auto found = lost_packets.find(orphan.train); found != lost_packets.end()) {
      lost.lost_packets[node.index] = found->second;
    }
  }
  return Decide{run.id, adoption.safe.value_or(lost)};
}

// Such a node may have the modules that the others lack, or the ledger of freed trains.
bool Sweeper::awaits_any_of(StorageSet late, TrainKey train) const {
  const Duration patience = config_.recovery.patience;
  return host_.now() - orphaned_.at(train) < patience &&
         std::ranges::any_of(late.members(), [&](unsigned node) {
           return view_.silence(storage_node(node)) < patience;
         });
}

// Has storage add the pieces that the train lacks. False once that has taken too long.
bool Sweeper::salvage(const Run& run, const Survey& survey, const Verdict& verdict) {
  const Salvaging fresh{host_.now() + config_.recovery.patience,
                        count_pieces(survey, verdict.train), host_.now()};
  Salvaging& so_far = salvaging_.try_emplace({run.id, verdict.train}, fresh).first->second;
  so_far.modules = std::max(so_far.modules, verdict.present().size());
  const RunSettings rule = present_rule(config_, run.settings);
  const StorageSet working = view_.working_storage() & survey.answered;
  const StorageSet roomy = working - view_.full_storage();
  const StorageSet nodes = roomy.size() >= fewest_nodes(rule) ? roomy : working;
  for (const auto& [node, request] : plan_salvage(rule, survey, verdict, nodes)) {
    host_.send(storage_node(node), request);
  }
  return !is_salvage_overdue({run.id, verdict.train});
}

// The patience begins anew whenever too few nodes work. Not so on full disks, since a run that is
// open cannot be deleted.
void Sweeper::prolong_salvage() {
  const Duration patience = config_.recovery.patience;
  const unsigned working = view_.working_storage().size();
  const bool has_room = view_.full_storage().empty();
  std::optional<RunId> held_up;
  for (auto& [train, so_far] : salvaging_) {
    const Run* run = keeper_.catalog().find(train.run);
    if (!seen_.contains(train) || run->gives_up) continue;
    if (has_room && working < fewest_nodes(run->settings)) so_far.until = swept_ + patience;
    if (swept_ < so_far.until && swept_ > so_far.began + patience) held_up = train.run;
  }
  if (!held_up) return;
  warnings_.push_back(fmt::format(
      "run {} stays open, because too few storage nodes can write the parity that some of its "
      "trains lack. To do without those trains, run `trainline recover --give-up`",
      raw(*held_up)));
}

bool Sweeper::is_salvage_overdue(TrainKey train) const {
  const auto found = salvaging_.find(train);
  return found != salvaging_.end() && host_.now() > found->second.until;
}

}  // namespace trainline
