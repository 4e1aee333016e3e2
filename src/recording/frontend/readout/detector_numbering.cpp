#include "frontend/readout/detector_numbering.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <tuple>

#include "catalog/ledger_row.h"
#include "sources/burst.h"

namespace trainline {
namespace {

constexpr Duration kShortestPause = 50ms;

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

DetectorNumbering::DetectorNumbering(const Parts& parts)
    : parts_(parts),
      ids_(detector_, {.believed = std::bind_front(&DetectorNumbering::on_believed, this),
                       .discarded = [this](TrainId train) {
                         parts_.faults.count_and_warn(train,
                                                      "gave an ID that is repeated or out of step");
                       }}) {}

void DetectorNumbering::take(ReadTrain delivery) {
  if (delivery.outcome == ReadTrain::Outcome::whole) {
    std::tie(mode_, pattern_) = std::tie(delivery.mode, delivery.pattern);
    span_ = delivery.sighting.span;
  }
  if (delivery.outcome == ReadTrain::Outcome::failed && !delivery.fault.cause.empty()) {
    parts_.faults.warn(delivery.train, delivery.fault.cause);
  }
  clock_.relate(delivery.sighting.arrived_by_wall, delivery.sighting.arrived);
  if (!source_born_) {
    const Duration age = host_.wall() - delivery.sighting.arrived_by_wall;
    source_born_ = delivery.sighting.arrived + age - (host_.now() - born_);
  }
  const bool interrupted = is_after_interruption(delivery);
  ids_.add(std::move(delivery), interrupted, parts_.source.if_absent.lost_packets, host_.now());
}

// A source that does not count its trains may have missed some while this process was paused.
bool DetectorNumbering::is_after_interruption(const ReadTrain& delivery) {
  const Arrival now{delivery.train, host_.wall(), host_.now()};
  const std::optional<Arrival> last = std::exchange(last_arrival_, now);
  const bool was_paused =
      last && (now.collected - last->collected) - (now.awake - last->awake) > kShortestPause;
  const bool interrupted =
      !last || delivery.previous != last->train || (was_paused && !delivery.sighting.lost_before);
  if (last && interrupted) listening_since_ = clock_.time_of(delivery.sighting.arrived);
  return interrupted;
}

void DetectorNumbering::on_believed(ReadTrain delivery, bool is_break) {
  if (is_break) {
    parts_.waiting_room.forget_all();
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
  parts_.packer.probation().on_train(delivery.train, delivery.may_hide_pause,
                                     is_break || entry.evidence.restarted_at == delivery.train,
                                     host_.now());
  newest_delivered_ = delivery.train;
  newest_triggered_ = entry.triggered;
  believed_at_ = host_.now();
  parts_.buffer.note_trigger(entry.triggered);
  for (const Demand::Window& window : parts_.demand.windows) {
    if (const Run* run = parts_.catalog.find(window.run)) follow_ids(*run, shares_.at(window.run));
  }
  parts_.waiting_room.advance_if_changed();
  parts_.waiting_room.add({.train = std::move(delivery), .entry = entry, .is_irreplaceable = true});
}

std::optional<Evidence> DetectorNumbering::admit(const Demand::Window& window,
                                                 const WaitingRoom::Train& train,
                                                 bool is_asked_for) const {
  const Share& share = shares_.at(window.run);
  if (share.left_after) {
    const auto asked = parts_.cutter.standing_of({window.run, train.train.train});
    const bool is_expected = is_asked_for || (asked && asked->state == Fragment::State::expected);
    if (train.train.train <= *share.left_after || !is_expected) return std::nullopt;
  } else if (!share.has_joined) {
    return std::nullopt;
  }
  Evidence evidence = train.entry.evidence;
  evidence.is_new |= share.left_after.has_value();
  evidence.has_jumped = share.has_jumped;
  evidence.triggered_at = clock_.time_of(train.entry.triggered);
  evidence.is_time_doubtful |= clock_.is_doubtful();
  return evidence;
}

void DetectorNumbering::on_opened(const Run& run, bool is_wanted) {
  Share& share = shares_[run.id];
  const std::vector<Anchor>& anchors = run.settings.beat.anchors;
  if (!is_wanted || anchors.empty()) return;
  const unsigned module = host_.self().index;
  const WallTime began = anchors.front().time;
  const bool was_there = trains_believed_ != 0 && clock_.now() - (host_.now() - born_) < began;
  if (was_there && run.settings.arrived_together.contains(module) &&
      clock_.time_of(record_.new_since()) <= began) {
    record_.vouch();
  }
  if (parts_.packer.trains_read() == 0) share.given_before = last_saved(run, module);
  follow_ids(run, share);
  if (was_there && share.has_joined && !run.settings.arrived_together.contains(module) &&
      newest_delivered_ > run.settings.beat.train_at(clock_.now() + detector_.buffer / 2)) {
    share.left_after = TrainId{};
  }
}

// The module has the run's IDs if its newest train fits the run's newest in time. So does one that
// has jumped back a little while this front-end did not know the run, which is looked for first.
void DetectorNumbering::follow_ids(const Run& run, Share& share) {
  const Beat& beat = run.settings.beat;
  if (trains_believed_ == 0 || beat.anchors.empty()) return;
  if (lowest_arrived_ < share.given_before) share.jump_after(std::exchange(share.given_before, {}));
  if (share.has_joined) return;
  if (jumped_from_ && clock_.time_of(jumped_from_->second) > beat.anchors.front().time &&
      is_on_beat(beat, jumped_from_->first, jumped_from_->second)) {
    return share.jump_after(jumped_from_->first);
  }
  share.has_joined = is_on_beat(beat, newest_delivered_, newest_triggered_);
  if (share.has_joined) parts_.waiting_room.note_change();
  share.left_after.reset();
  if (!share.has_joined && clock_.time_of(newest_triggered_) > beat.anchors.back().time) {
    share.left_after = TrainId{};
  }
}

bool DetectorNumbering::is_on_beat(const Beat& beat, TrainId train, Instant triggered) const {
  const Anchor& known = beat.anchors.back();
  const WallTime time = clock_.time_of(triggered);
  const Duration slack = detector_.buffer + beat.period;
  if (beat.train_from(train) != train) return false;
  if (train > known.train) {
    return time > known.time - slack && train <= beat.train_at(time + kLongestJump);
  }
  return time < beat.from(known).trigger_of(train) + kLongestJump && time < known.time + slack;
}

void DetectorNumbering::on_finding(const StepFinding& finding) {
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
    parts_.cutter.discard_astray(finding.train);
  } else if (finding.kind == in_step && left_after && train > *left_after) {
    left_after.reset();
    share->second.has_jumped = false;
    share->second.has_joined = true;
    parts_.waiting_room.note_change();
  }
}

bool DetectorNumbering::has_passed(TrainKey train, TrainId /*read_through*/) const {
  const Share& share = shares_.at(train.run);
  if ((share.has_joined || share.left_after) && train.train <= newest_delivered_) return true;
  const Duration patience = parts_.source.has_backlog ? detector_.buffer : detector_.buffer * 3 / 5;
  const std::uint64_t in_reach = (patience / detector_.beat.period + 1) * detector_.beat.step;
  if (share.left_after &&
      (train.train <= *share.left_after || train.train - newest_delivered_ > in_reach)) {
    return true;
  }
  // The builder that asks has the train from another module, so this one's is due.
  const auto asked = parts_.cutter.standing_of(train);
  return asked && host_.now() - asked->since > patience;
}

ReadoutFault DetectorNumbering::likely_fault(TrainKey train) const {
  const Run* run = parts_.catalog.find(train.run);
  if (run == nullptr) return {Reason::not_read_out};
  const Beat& beat = run->settings.beat;
  if (parts_.source.has_backlog || beat.trigger_of(train.train) < listening_since_) {
    return {Reason::not_read_out};
  }
  if (std::string cause = complaint(); !cause.empty()) {
    return {Reason::wrong_readout, std::move(cause)};
  }
  const auto share = shares_.find(train.run);
  const bool has_got_there = share != shares_.end() && share->second.has_joined &&
                             train.train <= share->second.left_after.value_or(newest_delivered_);
  if (has_got_there) return {Reason::not_read_out};
  if (last_arrival_ && host_.now() - last_arrival_->awake < detector_.buffer / 2 + beat.period) {
    return {Reason::other_ids};
  }
  return parts_.source.if_absent;
}

// One train shows nothing yet of the module's clock or its rhythm.
std::optional<Sending> DetectorNumbering::sending() const {
  if (trains_believed_ < 2) return std::nullopt;
  Sending sending{.newest = {newest_delivered_, clock_.time_of(newest_triggered_)},
                  .silence = parts_.source.has_backlog ? 0ns : host_.now() - believed_at_,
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

std::map<RunId, RunProgress> DetectorNumbering::progress() const {
  std::map<RunId, RunProgress> all;
  for (const auto& [run, share] : shares_) {
    all[run] = {share.left_after.value_or(share.has_joined ? newest_delivered_ : TrainId{}),
                share.left_after.has_value()};
  }
  return all;
}

std::vector<std::string> DetectorNumbering::warnings() const {
  std::vector<std::string> found;
  if (record_.has_slipped()) {
    found.push_back(fmt::format(
        "module {} is out of step with the others, so its frames are kept apart; {}, and see that "
        "the front-ends' clocks agree within detector.arrival_tolerance_s",
        host_.self().index,
        detector_.identified_by() == IdentifiedBy::frame_number ? "stop and start the detector"
                                                                : "check its timing feed"));
  } else if (out_of_step_at_ && host_.now() - *out_of_step_at_ < ReadoutFaults::kWarnFor) {
    found.push_back(
        fmt::format("module {} has lately been out of step with the others; the ledger says how",
                    host_.self().index));
  }
  const Shape& shape = detector_.shape;
  const auto& runs = parts_.catalog.runs();
  if (pattern_.frames != 0 && pattern_.frames < shape.frames &&
      (runs.empty() || runs.rbegin()->second.settings.frames() != pattern_.frames)) {
    found.push_back("the detector " +
                    other_frame_count(shape, pattern_.frames, shape.frames).cause);
  }
  return found;
}

}  // namespace trainline
