#include "frontend/readout/digitizer.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <ranges>

#include "catalog/constants_coverage.h"
#include "catalog/ledger_row.h"
#include "catalog/pulse_plan.h"
#include "sources/burst.h"

namespace trainline {
namespace {

constexpr Duration kWarnFor = 60s;
constexpr std::size_t kMostAbsent = 20'000;  // More than the coordinator decides at once.
constexpr Duration kShortestPause = 50ms;
// A train that has waited this part of the buffer's time for a core is left for its builder to
// judge.
constexpr int kBehindAfterPart = 4;

// Why these are not the frames of the run's pulses, or would get other cells' offsets. With gain
// stages, any cell has its constants.
std::optional<ReadoutFault> misfit(const RunSettings& run, const Run* dark, unsigned module,
                                   const FramePattern& sent) {
  if (sent.frames != run.frames()) return other_frame_count(run.shape, sent.frames, run.frames());
  if (run.shape.stages() > 1) return std::nullopt;
  for (unsigned at = 0; at < sent.cells.size(); ++at) {
    const unsigned cell = sent.cells[at];
    const Pulse pulse = pulse_at(run.pulses, at);
    const unsigned wanted = !run.pulses.empty() && cell != pulse.cell
                                ? pulse.cell
                                : cell_of_row(run, dark, module, pulse.row).value_or(cell);
    if (cell == wanted) continue;
    return ReadoutFault{
        Reason::wrong_readout,
        fmt::format("sends cell {} for pulse {}, and the run has cell {}", cell, pulse.id, wanted)};
  }
  return std::nullopt;
}

// Why a `photons` run has no count for any pixel of some of these cells, and whether that is so of
// all of them.
std::pair<std::string, bool> uncounted(const RunSettings& run, const Run* dark, unsigned module,
                                       const FrameIntake::ReadTrain& train) {
  if (run.processing != Processing::photons || dark == nullptr) return {};
  const std::vector<unsigned> cells = cells_in_use(run, train.pattern);
  const std::string why = why_counts_are_lost(*dark, module, train.mode, cells, 1);
  if (why.empty()) return {};
  const bool are_all = std::ranges::none_of(cells, [&](const unsigned& cell) {
    return why_counts_are_lost(*dark, module, train.mode, {&cell, 1}, 1).empty();
  });
  return {fmt::format("sends frames that the run has no constants for ({})",
                      why.substr(0, why.find_first_of(".;"))),
          are_all};
}

// Until storage has been asked, such a run ends when the control nodes reckon that the hall came
// back. This node may have started earlier, and one new train would fix the run's end there.
bool is_abandoned(const Run& run, Duration patience) {
  const Beat& beat = run.settings.beat;
  return run.end_cause == EndCause::hall_down && run.last &&
         beat.trigger_of(run.newest_decided) + patience < beat.trigger_of(*run.last);
}

// 0 if the run is not known to have a train of the module.
TrainId last_saved(const Run& run, unsigned module) {
  for (const Verdict& verdict : run.verdicts | std::views::values | std::views::reverse) {
    if (!verdict.present().contains(module)) continue;
    const std::vector<LedgerRow> rows = rows_of(verdict, run.step());
    for (const LedgerRow& row : rows | std::views::reverse) {
      if (row.good().contains(module)) return row.train;
    }
  }
  // Storage may have taken the verdicts.
  const bool has_all = run.tally.complete != 0 && run.tally.complete == run.tally.total();
  return has_all ? run.newest_decided : TrainId{};
}

}  // namespace

Digitizer::Digitizer(Host& host, const DetectorConfig& detector, Duration patience, Feed feed,
                     const Catalog& catalog, ModuleRecipes& recipes, FragmentBuffer& buffer,
                     BlockCutter& cutter)
    : host_(host),
      detector_(detector),
      patience_(patience),
      catalog_(catalog),
      recipes_(recipes),
      buffer_(buffer),
      cutter_(cutter),
      samples_(host, detector.shape),
      demand_{.lacks = [this](TrainKey train) { return lacks(train); }},
      ids_(detector, {.believed = std::bind_front(&Digitizer::on_believed, this),
                      .discarded =
                          [this](TrainId train) {
                            note_fault(train, "gave an ID that is repeated or out of step");
                          }}),
      listening_since_(host.wall()),
      probation_(host.self().index, detector.buffer / 5,
                 std::bind_front(&Digitizer::on_encoded, this)),
      encoding_(host, {.encoder_for = std::bind_front(&Digitizer::encoder_for, this),
                       .encoded = std::bind_front(&Probation::add, &probation_),
                       .spoiled = std::bind_front(&Digitizer::on_spoiled, this)}),
      intake_(detector, [this, post = std::move(feed.post)] { post([this] { collect(); }); }),
      source_(std::move(feed.source)) {
  if (detector.sends_series()) series_.emplace(detector, catalog, born_);
  started_after_ = newest_train();
  source_->start(intake_, demand_);
}

Duration Digitizer::advance() {
  state_demand();
  sort_waiting();
  Duration rest = source_->on_tick();
  if (series_) rest = std::min(rest, take_images(*series_));
  // The source speaks first, so that every train that it calls delivered is then collected.
  const SourceState state = source_->state();
  if (state.behind) behind_at_ = host_.now();
  collect();
  ids_.advance(host_.now());
  probation_.advance(host_.now());
  encoding_.run();
  state_ = state;
  read_through_ = state.delivered_through.value_or(newest_delivered_);
  // The last train of a group may never come, and the intake does not announce the others.
  const ReadoutGroup group(detector_);
  return group.trains() > 1 && !demand_.windows.empty() ? std::min(rest, group.time()) : rest;
}

// It takes no more than can be encoded and kept, since the detector can keep the rest.
Duration Digitizer::take_images(SeriesIntake& series) {
  const std::size_t fitting = (std::min(buffer_.free_slots(), buffer_.slots()) + 1) / 2;
  const std::size_t room =
      takes_images_ ? fitting - std::min(fitting, encoding_.trains().size()) : 0;
  for (auto& [key, train, arrived, is_time_doubtful] :
       series.advance(*source_, room, {host_.now(), clock_.now()})) {
    take_into_run(
        key, std::move(train),
        {.triggered_at = arrived, .is_time_doubtful = is_time_doubtful || clock_.is_doubtful()});
  }
  return series.rest();
}

void Digitizer::on_peek(NodeId builder, const Peek& peek) {
  if (!catalog_.open_runs(detector_.shape.detector).empty()) return samples_.refuse(builder, peek);
  samples_.add(builder, peek);
  if (series_) return samples_.answer(peek.train, series_->take_sample(peek.frames), {});
  for (const Waiting& waiting : waiting_ | std::views::values) {
    if (waiting.train.train == peek.train && !waiting.train.run) answer_peeks(waiting.train);
  }
  host_.tick_within({});
}

void Digitizer::on_finding(const StepFinding& finding) {
  using enum StepFinding::Kind;
  const RunId run = finding.train.run;
  const TrainId train = finding.train.train;
  record_.hear(finding);
  if (finding.kind != in_step) out_of_step_at_ = host_.now();
  const auto share = shares_.find(run);
  if (share == shares_.end()) return;
  std::optional<TrainId>& left_after = share->second.left_after;
  if (finding.kind == astray) {
    left_after = std::min(left_after.value_or(kNoHorizon), train - detector_.beat.step);
    cutter_.discard_astray(finding.train);
  } else if (finding.kind == in_step && left_after && train > *left_after) {
    left_after.reset();
    share->second.has_jumped = false;
    may_place_ = share->second.has_joined = true;
  }
}

void Digitizer::on_claim(TrainKey block) {
  const TrainId last = buffer_.extent_of(block).last().train;
  for (auto it = waiting_.lower_bound(block.train); it != waiting_.end() && it->first <= last;) {
    it = try_to_place(it->second, block.run) ? waiting_.erase(it) : std::next(it);
  }
  encoding_.run();
}

std::optional<WhyGone> Digitizer::why_passed(TrainKey train) const {
  return has_passed(train) ? std::optional(account_of(why_absent(train))) : std::nullopt;
}

bool Digitizer::has_passed(TrainKey train) const {
  const auto found = shares_.find(train.run);
  if (found == shares_.end() || is_on_its_way(train)) return false;
  if (std::ranges::count(demand_.windows, train.run, &Demand::Window::run) == 0) return true;
  if (!detector_.gives_train_ids()) return train.train <= read_through_;
  if (series_) return series_->has_passed(train);

  const Share& share = found->second;
  if ((share.has_joined || share.left_after) && train.train <= newest_delivered_) return true;
  const Duration patience = state_.has_backlog ? detector_.buffer : detector_.buffer * 3 / 5;
  const std::uint64_t in_reach = (patience / detector_.beat.period + 1) * detector_.beat.step;
  if (share.left_after &&
      (train.train <= *share.left_after || train.train - newest_delivered_ > in_reach)) {
    return true;
  }
  // The builder that asks has the train from another module, so this one's is due.
  const auto asked = cutter_.standing_of(train);
  return asked && host_.now() - asked->since > patience;
}

ReadoutFault Digitizer::why_absent(TrainKey train) const {
  if (series_) return series_->why_absent(train);
  if (shedding()) return {Reason::overload};
  const Run* run = catalog_.find(train.run);
  if (auto fault = ids_.absences().find(train.train)) return *fault;
  for (const TrainSpan& span : unannounced()) {
    if (span.first <= train.train && train.train <= span.last) return {span.dropped};
  }
  if (!detector_.gives_train_ids() || run == nullptr) return {Reason::not_read_out};
  const Beat& beat = run->settings.beat;
  if (state_.has_backlog || beat.trigger_of(train.train) < listening_since_) {
    return {Reason::not_read_out};
  }
  if (std::string cause = ids_.rhythm().complaint(host_.wall()); !cause.empty()) {
    return {Reason::wrong_readout, std::move(cause)};
  }
  const auto share = shares_.find(train.run);
  const bool has_got_there = share != shares_.end() && share->second.has_joined &&
                             train.train <= share->second.left_after.value_or(newest_delivered_);
  if (has_got_there) return {Reason::not_read_out};
  if (last_arrival_ && host_.now() - last_arrival_->awake < detector_.buffer / 2 + beat.period) {
    return {Reason::other_ids};
  }
  return state_.if_absent;
}

std::vector<TrainSpan> Digitizer::unannounced() const {
  std::vector<TrainSpan> spans;
  if (series_) return spans;
  TrainId known_through = started_after_;
  for (const auto& [id, share] : shares_) {
    const Run* run = catalog_.find(id);
    if (run == nullptr) continue;
    const TrainId first = std::max(run->undecided, started_after_ + 1);
    const TrainId end = run->last.value_or(TrainId{UINT64_MAX});
    const TrainId last = std::min(share.heard_after, end);
    known_through = std::max(known_through, end);
    if (first <= last && !share.left_after) spans.push_back({first, last, Reason::run_unknown});
  }
  // If there is a later run, it has still not heard of it.
  if (known_through < read_through_) {
    spans.push_back({known_through + 1, read_through_, Reason::run_unknown});
  }
  return spans;
}

std::vector<std::pair<TrainId, ReadoutFault>> Digitizer::absent_trains() {
  std::vector<std::pair<TrainId, ReadoutFault>> absent;
  if (!detector_.gives_train_ids()) return absent;
  for (const auto& [id, so_far] : progress()) {
    const Run* run = catalog_.find(id);
    if (run == nullptr || !shares_.contains(id)) continue;
    const TrainId last =
        std::min(run->last.value_or(kNoHorizon),
                 series_ ? so_far.through : std::max(so_far.through, run->newest_decided));
    const auto is_known = [&](TrainId train) {
      return !run->contains(train) || run->has_verdict(train) || buffer_.knows({run->id, train}) ||
             cutter_.standing_of({run->id, train}) || is_on_its_way({run->id, train});
    };
    Share& share = shares_.at(id);
    std::erase_if(share.absent, is_known);
    TrainId& next = share.unexamined;
    for (next = std::max(next, run->undecided); next <= last && share.absent.size() < kMostAbsent;
         next = next + run->step()) {
      if (!is_known(next)) share.absent.push_back(next);
    }
    for (const TrainId train : share.absent) absent.emplace_back(train, why_absent({id, train}));
  }
  return absent;
}

WhyGone Digitizer::account_of(const ReadoutFault& fault) const {
  if (fault.cause.empty()) return {fault.reason, fault.lost_packets};
  return {fault.reason, fault.lost_packets,
          fmt::format("at {}, the detector {:.300}", host_.name_of(host_.self()), fault.cause)};
}

std::string Digitizer::complaint() {
  std::string cause = source_->figures().complaint;
  if (cause.empty()) cause = ids_.rhythm().complaint(host_.wall());
  return cause.empty() ? cause : "the detector " + cause;
}

// One train shows nothing yet of the module's clock or its rhythm.
std::optional<Sending> Digitizer::sending() const {
  if (series_) return series_->sending({host_.now(), clock_.now()});
  if (trains_believed_ < 2) return std::nullopt;
  Sending sending{.newest = {newest_delivered_, clock_.time_of(newest_triggered_)},
                  .silence = state_.has_backlog ? 0ns : host_.now() - believed_at_,
                  .has_clock = record_.has_clock(),
                  .has_slipped = record_.has_slipped(),
                  .mode = mode_,
                  .pattern = pattern_,
                  .span = span_};
  // A module whose ID is stuck always has one, and must not keep its run open.
  if (const std::optional<IdOrder::Seen> pending = ids_.pending();
      pending && ids_.absences().discarded_since_newest() <= 1) {
    sending.pending = Anchor{pending->id, clock_.time_of(pending->sighting.arrived)};
  }
  for (const auto& [train, due] : record_.landmarks()) {
    sending.landmarks.push_back({train, clock_.time_of(due)});
  }
  return sending;
}

std::map<RunId, RunProgress> Digitizer::progress() const {
  if (series_) return series_->progress();
  std::map<RunId, RunProgress> all;
  if (!detector_.gives_train_ids()) return all;
  for (const auto& [run, share] : shares_) {
    all[run] = {share.left_after.value_or(share.has_joined ? newest_delivered_ : TrainId{}),
                share.left_after.has_value()};
  }
  return all;
}

std::vector<std::string> Digitizer::warnings() {
  std::vector<std::string> found = source_->figures().warnings;
  if (std::string cause = complaint(); !cause.empty())
    found.insert(found.begin(), std::move(cause));
  if (record_.has_slipped()) {
    found.push_back(fmt::format(
        "module {} is out of step with the others, so its frames are kept apart; {}, and see that "
        "the front-ends' clocks agree within detector.arrival_tolerance_s",
        host_.self().index,
        detector_.identified_by() == IdentifiedBy::frame_number ? "stop and start the detector"
                                                                : "check its timing feed"));
  } else if (out_of_step_at_ && host_.now() - *out_of_step_at_ < kWarnFor) {
    found.push_back(
        fmt::format("module {} has lately been out of step with the others; the ledger says how",
                    host_.self().index));
  }
  if (host_.now() - last_fault_at_ < kWarnFor) found.push_back(last_fault_);
  const Shape& shape = detector_.shape;
  const auto& runs = catalog_.runs();
  if (pattern_.frames != 0 && pattern_.frames < shape.frames &&
      (runs.empty() || runs.rbegin()->second.settings.frames() != pattern_.frames)) {
    found.push_back("the detector " +
                    other_frame_count(shape, pattern_.frames, shape.frames).cause);
  }
  if (series_) std::ranges::move(series_->warnings(host_.now()), std::back_inserter(found));
  if (stalled()) found.emplace_back("the detector does not finish its readout");
  return found;
}

void Digitizer::state_demand() {
  std::erase_if(shares_, [&](const auto& it) {
    return !catalog_.open_runs(detector_.shape.detector).contains(it.first);
  });
  demand_.windows.clear();
  for (const RunId id : catalog_.open_runs(detector_.shape.detector)) {
    const Run& run = *catalog_.find(id);
    const auto [share, is_news] =
        shares_.try_emplace(id, Share{newest_train(), is_abandoned(run, patience_)});
    if (!is_ours(run.settings) || share->second.is_abandoned) continue;
    if (is_news) greet(run);
    demand_.windows.push_back({id, run.first, run.last.value_or(TrainId{UINT64_MAX}),
                               run.settings.dark, run.settings.pulses});
  }
  // After a jump backwards two runs may have the same IDs, and they are then the newer run's.
  intake_.set_windows({demand_.windows.rbegin(), demand_.windows.rend()});
  demand_.samples = samples_.wanted();
  demand_.clock_correction = clock_.correction();
  demand_.hall_overloaded = host_.now() - overloaded_at_ < detector_.buffer;
}

bool Digitizer::is_ours(const RunSettings& run) const {
  return run.shape == detector_.shape && run.beat.period == detector_.beat.period &&
         run.beat.step == detector_.beat.step && run.identified_by == detector_.identified_by();
}

TrainId Digitizer::newest_train() const {
  return detector_.gives_train_ids() ? newest_delivered_ : detector_.beat.train_at(clock_.now());
}

// Word of the run has just come.
void Digitizer::greet(const Run& run) {
  may_place_ = true;
  const std::vector<Anchor>& anchors = run.settings.beat.anchors;
  if (anchors.empty()) return;
  const unsigned module = host_.self().index;
  const WallTime began = anchors.front().time;
  const bool was_there = trains_believed_ != 0 && clock_.now() - (host_.now() - born_) < began;
  if (was_there && run.settings.arrived_together.contains(module) &&
      clock_.time_of(record_.new_since()) <= began) {
    record_.vouch();
  }
  Share& share = shares_.at(run.id);
  if (trains_read_ == 0) share.given_before = last_saved(run, module);
  follow_ids(run, share);
  if (was_there && share.has_joined && !run.settings.arrived_together.contains(module) &&
      newest_delivered_ > run.settings.beat.train_at(clock_.now() + detector_.buffer / 2)) {
    share.left_after = TrainId{};
  }
}

// The module has the run's IDs if its newest train fits the run's newest in time. So does one that
// has jumped back a little while this front-end did not know the run, which is looked for first.
void Digitizer::follow_ids(const Run& run, Share& share) {
  const Beat& beat = run.settings.beat;
  if (trains_believed_ == 0 || beat.anchors.empty()) return;
  if (lowest_arrived_ < share.given_before) share.jump_after(std::exchange(share.given_before, {}));
  if (share.has_joined) return;
  if (jumped_from_ && clock_.time_of(jumped_from_->second) > beat.anchors.front().time &&
      is_on_beat(beat, jumped_from_->first, jumped_from_->second)) {
    return share.jump_after(jumped_from_->first);
  }
  share.has_joined = is_on_beat(beat, newest_delivered_, newest_triggered_);
  may_place_ = may_place_ || share.has_joined;
  share.left_after.reset();
  if (!share.has_joined && clock_.time_of(newest_triggered_) > beat.anchors.back().time) {
    share.left_after = TrainId{};
  }
}

bool Digitizer::is_on_beat(const Beat& beat, TrainId train, Instant triggered) const {
  const Anchor& known = beat.anchors.back();
  const WallTime time = clock_.time_of(triggered);
  const Duration slack = detector_.buffer + beat.period;
  if (beat.train_from(train) != train) return false;
  if (train > known.train) {
    return time > known.time - slack && train <= beat.train_at(time + kLongestJump);
  }
  return time < beat.from(known).trigger_of(train) + kLongestJump && time < known.time + slack;
}

void Digitizer::collect() {
  for (ReadTrain& delivery : intake_.collect()) take(std::move(delivery));
  encoding_.run();
}

void Digitizer::take(ReadTrain delivery) {
  if (!detector_.gives_train_ids()) {
    if (delivery.train > detector_.beat.train_at(clock_.now() + detector_.buffer)) {
      return note_fault(delivery.train, "gave an ID that lies in the future");
    }
    newest_delivered_ = std::max(newest_delivered_, delivery.train);
    return place_or_keep({host_.now(), std::move(delivery)});
  }
  if (delivery.outcome == ReadTrain::Outcome::whole) {
    std::tie(mode_, pattern_) = std::tie(delivery.mode, delivery.pattern);
    span_ = delivery.sighting.span;
  }
  if (delivery.outcome == ReadTrain::Outcome::failed && !delivery.fault.cause.empty()) {
    warn(delivery.train, delivery.fault.cause);
  }
  clock_.relate(delivery.sighting.arrived_by_wall, delivery.sighting.arrived);
  if (!source_born_) {
    const Duration age = host_.wall() - delivery.sighting.arrived_by_wall;
    source_born_ = delivery.sighting.arrived + age - (host_.now() - born_);
  }
  const bool interrupted = is_after_interruption(delivery);
  ids_.add(std::move(delivery), interrupted, state_.if_absent.lost_packets, host_.now());
}

// A source that does not count its trains may have missed some while this process was paused.
bool Digitizer::is_after_interruption(const ReadTrain& delivery) {
  const Arrival now{delivery.train, host_.wall(), host_.now()};
  const std::optional<Arrival> last = std::exchange(last_arrival_, now);
  const bool was_paused =
      last && (now.collected - last->collected) - (now.awake - last->awake) > kShortestPause;
  const bool interrupted =
      !last || delivery.previous != last->train || (was_paused && !delivery.sighting.lost_before);
  if (last && interrupted) listening_since_ = clock_.time_of(delivery.sighting.arrived);
  return interrupted;
}

void Digitizer::on_believed(ReadTrain delivery, bool is_break) {
  if (is_break) {
    waiting_.clear();
    placed_.clear();
    for (Share& share : shares_ | std::views::values) {
      if (share.has_joined) share.jump_after(newest_delivered_);
    }
    if (is_newest_confirmed_) jumped_from_ = {newest_delivered_, newest_triggered_};
  }
  is_newest_confirmed_ = !delivery.sighting.is_id_unconfirmed;
  if (is_newest_confirmed_ && delivery.sighting.arrived > source_born_) {
    lowest_arrived_ = std::min(lowest_arrived_, delivery.train);
  }
  if (trains_believed_++ == 0 || is_break) started_after_ = delivery.train - 1;
  const StepRecord::Entry entry =
      record_.add(delivery.train, delivery.sighting, clock_.time_of({}).time_since_epoch());
  probation_.on_train(delivery.train, delivery.may_hide_pause,
                      is_break || entry.evidence.restarted_at == delivery.train, host_.now());
  newest_delivered_ = delivery.train;
  newest_triggered_ = entry.triggered;
  believed_at_ = host_.now();
  buffer_.note_trigger(entry.triggered);
  for (const Demand::Window& window : demand_.windows) {
    if (const Run* run = catalog_.find(window.run)) follow_ids(*run, shares_.at(window.run));
  }
  if (may_place_) sort_waiting();
  place_or_keep({host_.now(), std::move(delivery), entry});
}

void Digitizer::place_or_keep(Waiting waiting) {
  const ReadTrain& delivery = waiting.train;
  if (!delivery.run) answer_peeks(delivery);
  // A source that makes its frames can make them again.
  const bool is_worth_keeping = detector_.gives_train_ids() ||
                                (!delivery.run && delivery.outcome == ReadTrain::Outcome::whole);
  const TrainId train = delivery.train;
  if (try_to_place(waiting) || !is_worth_keeping) return;
  waiting_.insert_or_assign(train, std::move(waiting));
  while (waiting_.size() > std::max<std::size_t>(buffer_.free_slots(), 1)) {
    waiting_.erase(waiting_.begin());
  }
}

void Digitizer::sort_waiting() {
  take_back_cut_trains();
  while (!waiting_.empty() && host_.now() - waiting_.begin()->second.since > detector_.buffer) {
    waiting_.erase(waiting_.begin());
  }
  if (!std::exchange(may_place_, false)) return;
  for (auto it = waiting_.begin(); it != waiting_.end();) {
    it = try_to_place(it->second) ? waiting_.erase(it) : std::next(it);
  }
}

void Digitizer::take_back_cut_trains() {
  const auto run_of = [this](const Waiting& placed) {
    return catalog_.find(placed.train.run.value());
  };
  for (; !placed_.empty(); placed_.pop_back()) {
    const Run* run = run_of(placed_.back());
    const TrainId train = placed_.back().train.train;
    if (run == nullptr || run->contains(train)) break;
    placed_.back().since = host_.now();
    waiting_.insert_or_assign(train, std::move(placed_.back()));
    may_place_ = true;
  }
  for (; !placed_.empty(); placed_.pop_front()) {
    const Run* run = run_of(placed_.front());
    if (run != nullptr && !run->has_verdict(placed_.front().train.train) &&
        placed_.size() <= buffer_.slots()) {
      break;
    }
  }
}

bool Digitizer::fits(const Demand::Window& window, const ReadTrain& delivery,
                     bool is_asked_for) const {
  // Frames that were made for no run had the shutter open, and every pulse.
  if (!detector_.gives_train_ids()) {
    return delivery.run ? delivery.run == window.run
                        : delivery.outcome == ReadTrain::Outcome::whole && !window.shutter_closed &&
                              window.pulses.empty();
  }
  const Share& share = shares_.at(window.run);
  if (!share.left_after) return share.has_joined;
  const auto asked = cutter_.standing_of({window.run, delivery.train});
  return delivery.train > *share.left_after &&
         (is_asked_for || (asked && asked->state == Fragment::State::expected));
}

// False if the train must wait on.
bool Digitizer::try_to_place(Waiting& waiting, std::optional<RunId> asking) {
  const TrainId train = waiting.train.train;
  for (const Demand::Window& window : demand_.windows | std::views::reverse) {
    const Run* run = catalog_.find(window.run);
    if (run == nullptr || !run->contains(train) ||
        !fits(window, waiting.train, asking == window.run)) {
      continue;
    }
    waiting.train.run = run->id;
    if (const auto encoded = std::exchange(waiting.encoded, std::nullopt)) {
      waiting.train.frames = encoded->encoder->restore(encoded->train);
    }
    Evidence evidence = waiting.entry.evidence;
    const Share& share = shares_.at(window.run);
    evidence.is_new |= share.left_after.has_value();
    evidence.has_jumped = share.has_jumped;
    if (detector_.gives_train_ids()) {
      evidence.triggered_at = clock_.time_of(waiting.entry.triggered);
      evidence.is_time_doubtful |= clock_.is_doubtful();
      placed_.push_back(waiting);
    }
    take_into_run({window.run, train}, std::move(waiting.train), evidence);
    return true;
  }
  return false;
}

void Digitizer::take_into_run(TrainKey train, ReadTrain delivery, const Evidence& evidence) {
  using Outcome = ReadTrain::Outcome;
  if (const Run* run = catalog_.find(train.run);
      run != nullptr && delivery.outcome == Outcome::whole) {
    const Run* dark = catalog_.find(run->settings.dark_run);
    std::optional<ReadoutFault> fault =
        misfit(run->settings, dark, host_.self().index, delivery.pattern);
    if (!fault && detector_.gives_train_ids()) {
      const auto [cause, are_all] = uncounted(run->settings, dark, host_.self().index, delivery);
      if (!cause.empty()) warn(train.train, cause);
      if (are_all) fault = {Reason::wrong_readout, cause};
    }
    if (fault) {
      warn(train.train, fault->cause);
      std::tie(delivery.outcome, delivery.fault) = std::pair(Outcome::failed, *fault);
    }
  }
  if (delivery.outcome == Outcome::failed) {
    ++bad_readouts_;
    if (!detector_.gives_train_ids()) warn(train.train, delivery.fault.cause);
  }
  const bool is_encoding = is_on_its_way(train);
  if (const auto known = cutter_.standing_of(train);
      is_encoding || (known && !known->may_still_come())) {
    // Builders may have begun on the first, or have been told that there is none.
    if (delivery.outcome == Outcome::whole &&
        (is_encoding || known->state == Fragment::State::present)) {
      note_fault(train.train, "delivered frames twice");
    }
    return;
  }
  if (delivery.outcome == Outcome::whole) ++trains_read_;
  if (!lacks(train)) return;
  if (delivery.outcome == Outcome::whole) {
    encoding_.add(train, std::move(delivery.frames), evidence);
    const std::optional<TrainKey> shed = encoding_.shed_beyond(buffer_.slots() + 1);
    if (!shed) return;
    train = *shed;
  }
  const bool has_failed = delivery.outcome == Outcome::failed;
  cutter_.add_gap(train, has_failed ? account_of(delivery.fault) : WhyGone{Reason::overload});
}

std::shared_ptr<const ModuleEncoder> Digitizer::encoder_for(TrainKey train, Duration waited) {
  if (catalog_.is_closed(train)) return nullptr;
  auto encoder = recipes_.encoder_for(train, waited > detector_.buffer / kBehindAfterPart);
  if (encoder && !encoder->recipe().judges) ++unjudged_trains_;
  return encoder;
}

void Digitizer::on_encoded(TrainKey train, EncodingQueue::Encoded encoded,
                           const Evidence& evidence) {
  encoded_bytes_ += encoded.train.size();
  if (encoded.encoder->recipe().form != Processing::photons) let_go_of_frames(train, encoded);
  if (!lacks(train)) return;
  if (series_ && std::ranges::any_of(encoded.train.summary.frames, &FrameSummary::invalid)) {
    const ReadoutFault fault{Reason::bad_readout, "sent an image that does not decode"};
    note_fault(train.train, fault.cause);
    return cutter_.add_gap(train, account_of(fault));
  }
  const bool catching_up = host_.now() - behind_at_ < detector_.buffer / 2;
  cutter_.add(train, std::move(encoded.train), evidence, catching_up);
  if (catching_up && was_announced_too_late(train)) buffer_.note_late_run();
}

void Digitizer::on_spoiled(TrainKey train) {
  if (!lacks(train)) return;
  const ReadoutFault fault{
      Reason::overload,
      "sent packets that were overwritten before the front-end had time for them"};
  warn(train.train, fault.cause);
  cutter_.add_gap(train, account_of(fault));
}

// Trains are encoded in the order in which they were placed, so the search is short.
void Digitizer::let_go_of_frames(TrainKey train, const EncodingQueue::Encoded& encoded) {
  for (Waiting& placed : placed_ | std::views::reverse) {
    if (placed.encoded) return;
    if (placed.train.train != train.train || placed.train.run != train.run) continue;
    placed.train.frames = {};
    placed.encoded = encoded;
    return;
  }
}

// It came before the word of its run, which had by then gone on for longer than the buffer lasts.
bool Digitizer::was_announced_too_late(TrainKey train) const {
  const Run* run = catalog_.find(train.run);
  const auto share = shares_.find(train.run);
  if (run == nullptr || share == shares_.end()) return false;
  const TrainId heard_after = share->second.heard_after;
  return train.train <= heard_after &&
         (heard_after - run->first) / run->step() >= detector_.slots();
}

void Digitizer::answer_peeks(const ReadTrain& delivery) {
  const bool is_full = delivery.pattern.frames == detector_.shape.frames;
  samples_.answer(delivery.train, delivery.frames, is_full ? FramePattern{} : delivery.pattern);
}

bool Digitizer::is_on_its_way(TrainKey train) const {
  return encoding_.trains().contains(train) || probation_.held().contains(train);
}

std::set<TrainKey> Digitizer::on_their_way() const {
  const std::set<TrainKey>& encoding = encoding_.trains();
  std::set<TrainKey> trains(encoding.begin(), encoding.end());
  for (const auto& [train, held] : probation_.held()) trains.insert(train);
  return trains;
}

bool Digitizer::lacks(TrainKey train) const {
  const auto known = cutter_.standing_of(train);
  return catalog_.open_runs(detector_.shape.detector).contains(train.run) &&
         !catalog_.is_closed(train) && !is_on_its_way(train) && (!known || known->may_still_come());
}

void Digitizer::note_fault(TrainId train, std::string_view cause) {
  ++bad_readouts_;
  warn(train, cause);
}

void Digitizer::warn(TrainId train, std::string_view cause) {
  last_fault_ = fmt::format("the detector {} for train {}", cause, raw(train));
  last_fault_at_ = host_.now();
}

}  // namespace trainline
