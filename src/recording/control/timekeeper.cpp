#include "control/timekeeper.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/id_ruling.h"

namespace trainline {
namespace {

using enum FollowTiming::Event;

constexpr Duration kSilentAfter = 500ms;   // On top of two periods, or less at low rates.
constexpr Duration kClockNoise = 250ms;    // As in HallView.
constexpr Duration kLongestBacklog = 10s;  // Of a front-end's packets, beyond its buffer.

// From the last train before a pause to the next, until that has come.
Duration put_off_by(Duration period) { return kLongestJump + 2 * period + kSilentAfter; }

std::string other_ids(NodeId frontend, TrainId own, TrainId theirs) {
  return fmt::format("{} gets train ID {} when the other modules get {}", node_name(frontend),
                     raw(own), raw(theirs));
}

// The catalog has this anchor's time as it stands, so it was taken before a clock stepped.
bool predates_step(const Timing& seen, const Beat& known) {
  const Beat own{known.period, {seen.anchor}, known.step};
  return !known.anchors.empty() &&
         (seen.resumptions.empty() ||
          seen.resumptions.back().train <= known.anchors.back().train) &&
         seen.jumped_from == TrainId{} &&
         abs(own.trigger_of(seen.newest) - known.trigger_of(seen.newest)) <= kClockNoise / 5;
}

// Its front-end's clock has stepped back since.
bool is_in_future(const Anchor& anchor, WallTime now) { return anchor.time > now + 1s; }

}  // namespace

Timekeeper::Timekeeper(const Config& config, const HallView& view, const Catalog& catalog)
    : config_(config),
      catalog_(catalog),
      period_(config.detector.beat.period),
      step_(config.detector.beat.step) {
  if (!config.detector.gives_train_ids()) return;
  now_ = view.hall_time();
  hall_up_since_ = now_;
  for (const auto& [node, peer] : view.peers()) {
    if (view.is_up(node)) hall_up_since_ = std::min(hall_up_since_, now_ - peer.report.uptime);
  }
  bool any_has_ids = false;
  for (const NodeId node : view.up(Role::frontend)) {
    const HallView::Peer& peer = view.peer(node);
    ++frontends_;
    if (!peer.report.complaint.empty()) {
      complaints_.push_back(fmt::format("at {}, {}", node_name(node), peer.report.complaint));
    }
    const std::optional<IdStretch>& ids = peer.report.ids;
    if (!ids) vain_listening_ = std::max(vain_listening_, peer.report.uptime);
    any_has_ids |= ids.has_value();
    if (ids && ids->standing == IdStretch::Standing::refuted) {
      const TrainId own = ids->newest.train;
      refuted_.push_back(other_ids(node, own, own - static_cast<std::uint64_t>(ids->off_by)) +
                         ", so trains lack its module");
      continue;
    }
    if (!peer.report.timing || !ids) continue;
    Timing timing = *peer.report.timing;
    IdStretch lately = *ids;
    const Duration skew = peer.report.now + view.silence(node) - now_;
    if (abs(skew) > kClockNoise) {
      if (!predates_step(timing, catalog.timing().beat)) timing.anchor.time -= skew;
      lately.newest.time -= skew;
      for (Anchor& resumed : timing.resumptions) resumed.time -= skew;
    }
    const bool is_reread =
        peer.report.now - ids->newest.time > std::max(peer.report.uptime, longest_rest());
    voices_.push_back({node, timing, {period_, {timing.anchor}, step_}, lately, is_reread});
  }
  if (any_has_ids) vain_listening_ = {};
  const auto silent = [this](const Voice& voice) { return is_silent(voice); };
  if (!std::ranges::all_of(voices_, silent)) std::erase_if(voices_, silent);
  // Of equal camps, the one that is nearest to the catalog wins.
  std::pair<std::ptrdiff_t, Duration> best;
  for (const Voice& voice : voices_) {
    const std::pair rank(
        std::ranges::count_if(voices_, [&](const Voice& it) { return agree(voice, it); }),
        -abs(lag(voice, catalog.timing().beat)));
    if (!majority_ || rank > best) std::tie(majority_, best) = std::tie(voice, rank);
  }
  if (!majority_) return;
  // To a module that has missed some trains, a jump back can look like a pause.
  const auto saw_jump_back = [&](const Voice& voice) {
    return agree(*majority_, voice) && voice.timing.anchor.train <= voice.timing.jumped_from &&
           abs(lag(*majority_, catalog.timing().beat)) > period_ / 2;
  };
  if (const auto it = std::ranges::find_if(voices_, saw_jump_back); it != voices_.end())
    majority_ = *it;
  for (const Voice& voice : voices_) {
    if (agree(*majority_, voice) && voice.timing.newest > majority_->timing.newest) {
      majority_->timing.newest = voice.timing.newest;
      majority_->timing.silence = voice.timing.silence;
      majority_->ids = voice.ids;
    }
  }
}

std::optional<FollowTiming> Timekeeper::correction() const {
  if (!majority_) return on_no_voice();
  if (const std::optional<Anchor> resumed = missed_resumption()) return change(moved, *resumed);
  // The first module to report the end of a pause may be one whose IDs are wrong.
  if (catalog_.timing().paused && 2 * voices_.size() < frontends_ && !is_silent(*majority_) &&
      majority_->ids.standing == IdStretch::Standing::unchecked) {
    return std::nullopt;
  }
  return is_at_rest(*majority_) ? on_silence(majority_->timing) : on_trains(*majority_);
}

// The trains between two pauses get their time before the second is announced.
bool Timekeeper::is_at_rest(const Voice& voice) const {
  return is_silent(voice) && (!catalog_.timing().paused || !has_resumed(voice));
}

std::optional<TrainId> Timekeeper::mistimed_from() const {
  if (const std::optional<Anchor> resumed = missed_resumption()) return resumed->train;
  const HallTiming& known = catalog_.timing();
  if (!majority_ || known.beat.anchors.empty() || is_at_rest(*majority_)) return std::nullopt;
  const Timing& seen = majority_->timing;
  if (known.paused) {
    const TrainId awaited = known.beat.anchors.back().train;
    return seen.newest >= awaited ? std::optional(awaited) : std::nullopt;
  }
  // The clocks have stepped ahead, and the front-ends have yet to find the new time.
  const Duration late = now_ - seen.silence - known.beat.trigger_of(seen.newest);
  if (late > config_.detector.buffer + kLongestBacklog) return seen.newest + step_;
  return std::nullopt;
}

// The end of a pause that the catalog knows of needs more care, and is left to `on_trains`.
std::optional<Anchor> Timekeeper::missed_resumption() const {
  const HallTiming& known = catalog_.timing();
  if (!majority_ || known.paused || known.beat.anchors.empty() || known.beat.period != period_ ||
      !is_in_step(*majority_, known.beat)) {
    return std::nullopt;
  }
  const Timing& seen = majority_->timing;
  for (auto it = seen.resumptions.begin(); it != seen.resumptions.end(); ++it) {
    if (it->train <= known.beat.anchors.back().train || is_in_future(*it, now_)) continue;
    const Duration pause = it->time - known.beat.trigger_of(it->train);
    if (abs(pause) > kLongestJump && (pause < 0ns || !is_next_of_a_run(it->train))) continue;
    const TrainId until = it + 1 == seen.resumptions.end() ? seen.newest : (it + 1)->train;
    const Duration drift =
        Beat{period_, {*it}, step_}.trigger_of(until) - known.beat.trigger_of(until) - pause;
    if (pause > anchor_tolerance(period_) || abs(drift) > kNotablePause) return *it;
  }
  return std::nullopt;
}

// A step of the clocks leaves the IDs where a run has got to. A jump back would not.
bool Timekeeper::is_next_of_a_run(TrainId train) const {
  return std::ranges::any_of(catalog_.open_runs(), [&](RunId id) {
    const Run& run = *catalog_.find(id);
    const Beat& beat = run.settings.beat;
    return catalog_.follows_timing(run) &&
           abs(beat.trigger_of(train) - beat.trigger_of(std::max(run.first, run.newest_decided))) <
               config_.detector.buffer + kLongestBacklog;
  });
}

std::optional<FollowTiming> Timekeeper::on_trains(const Voice& voice) const {
  const Timing& seen = voice.timing;
  const HallTiming& known = catalog_.timing();
  if (known.beat.anchors.empty() || known.beat.period != period_ || known.beat.step != step_)
    return change(jumped, seen.anchor);
  if (!known.paused && is_in_future(seen.anchor, now_)) return std::nullopt;

  Beat before = known.beat;
  const TrainId awaited = before.anchors.back().train;
  if (known.paused && before.anchors.size() > 1) before.anchors.pop_back();
  const Anchor& last = before.anchors.back();
  const Duration off = abs(lag(voice, before));
  const bool is_news = seen.anchor.time > last.time - kClockNoise;
  const bool went_back = is_news && seen.anchor.train <= seen.jumped_from && off > period_ / 2;
  if (went_back || off > kLongestJump || !is_in_step(voice, before)) {
    const TrainId end = seen.jumped_from != TrainId{} ? seen.jumped_from
                                                      : known.beat.train_at(seen.anchor.time - 1ns);
    return change(jumped, seen.anchor, end);
  }
  if (!known.paused && off <= anchor_tolerance(period_)) return std::nullopt;
  Anchor anchor = is_news && seen.anchor.train > last.train
                      ? seen.anchor
                      : Anchor{seen.newest, voice.beat.trigger_of(seen.newest), seen.anchor.pace};
  if (!known.paused) return change(moved, anchor);

  if (!has_resumed(voice)) return std::nullopt;
  const auto first = std::ranges::find(seen.resumptions, awaited, &Anchor::train);
  if (seen.resumptions.end() - first > 1) return change(moved, *first);  // It has paused again.
  // The new time holds from the first train after the pause, even if that came too unsteadily to
  // be an anchor. Unless the IDs have jumped ahead, it would otherwise seem late by the pause.
  const Anchor resumed{awaited, voice.beat.trigger_of(awaited), seen.anchor.pace};
  if (resumed.train < anchor.train && resumed.time > before.trigger_of(awaited)) anchor = resumed;
  return change(moved, anchor);
}

// After a pause the front-ends need some trains in steady time to find the new one, and report
// the old until then. They hold the trains meanwhile, as far as their buffers allow.
bool Timekeeper::has_resumed(const Voice& voice) const {
  const TrainId awaited = catalog_.timing().beat.anchors.back().train;
  const Anchor& newest = voice.ids.newest;
  const Duration late = newest.time - voice.beat.trigger_of(newest.train);
  // Then only triggers were left out. At a low rate, the train would not outlast a wait for more.
  const bool is_on_old_beat = abs(late) <= std::max(anchor_tolerance(period_), kSilentAfter);
  if (is_on_old_beat && is_silent(voice) && voice.timing.newest >= awaited) return true;
  // The old time would save no train that is later than the buffer.
  const Duration buffer = config_.detector.buffer;
  const Duration wait = late > buffer ? buffer : buffer / 2;
  const auto held = std::max<std::uint64_t>(wait / period_, is_on_old_beat ? 1 : 2);
  return voice.timing.anchor.train >= awaited || voice.timing.newest >= awaited + held * step_;
}

// Until IDs come again, nobody can tell whether the timing system counts on. So the next train is
// put off as far as a run will wait for it, and gets no verdict meanwhile.
std::optional<FollowTiming> Timekeeper::on_silence(const Timing& seen) const {
  const HallTiming& known = catalog_.timing();
  const bool is_awaited = std::ranges::any_of(catalog_.open_runs(), [&](RunId id) {
    const Run& run = *catalog_.find(id);
    return catalog_.follows_timing(run) && run.last.value_or(kNoHorizon) > seen.newest;
  });
  if (!is_awaited) return std::nullopt;
  const WallTime heard = now_ - seen.silence;
  if (seen.silence > kLongestJump + period_)
    return change(stopped, {seen.newest, heard}, seen.newest);
  if (known.paused) return std::nullopt;
  return change(paused, {seen.newest + step_, heard + put_off_by(period_)});
}

// The front-ends have restarted, and have heard nothing since. Only the catalog knows what came
// before. If the whole hall was down, the sweeper closes the run instead.
std::optional<FollowTiming> Timekeeper::on_no_voice() const {
  if (vain_listening_ <= longest_rest() || catalog_.open_runs().empty()) return std::nullopt;
  const Run& run = *catalog_.find(*catalog_.open_runs().rbegin());
  if (!catalog_.follows_timing(run)) return std::nullopt;
  const Beat& beat = run.settings.beat;
  if (catalog_.timing().paused) {
    const Anchor& awaited = beat.anchors.back();
    return on_silence(
        {.newest = awaited.train - step_, .silence = now_ - awaited.time + put_off_by(period_)});
  }
  if (beat.trigger_of(run.undecided) < hall_up_since_) return std::nullopt;
  return on_silence(
      {.newest = run.train_from(run.newest_decided + 1) - step_, .silence = vain_listening_});
}

WallTime Timekeeper::heard_until() const {
  if (!majority_ || catalog_.timing().paused) return WallTime::max();
  if (is_silent(*majority_) && !correction()) return WallTime::max();
  return now_ - majority_->timing.silence;
}

WallTime Timekeeper::sure_until() const {
  if (!majority_) return config_.detector.gives_train_ids() ? WallTime{} : WallTime::max();
  const Beat& beat = catalog_.timing().beat;
  if (const auto train = mistimed_from()) return beat.trigger_of(*train) - period_;
  const WallTime heard = heard_until();
  if (heard == WallTime::max()) return heard;
  // A front-end needs three trains to notice a change, and reports it a moment later. If it is cut
  // off or was paused, the silence is longer than it says.
  return std::min(heard - kClockNoise, beat.trigger_of(majority_->timing.newest)) - 3 * period_;
}

std::string Timekeeper::hindrance() const {
  if (!config_.detector.gives_train_ids()) return {};
  const bool is_silence =
      !majority_ || is_silent(*majority_) || std::ranges::all_of(voices_, &Voice::is_reread);
  if (!complaints_.empty() && (is_silence || complaints_.size() == frontends_)) {
    return "no train IDs are coming as configured: " + complaints_.front();
  }
  if (is_silence) {
    return "no train IDs are coming from the detector at detector.train_rate_hz; start it, and see "
           "`trainline status`";
  }
  const HallTiming& known = catalog_.timing();
  const bool is_known =
      !known.paused && !known.beat.anchors.empty() && known.beat.period == period_ &&
      is_in_step(*majority_, known.beat) &&
      abs(known.beat.pace_of(known.beat.anchors.back()) - period_) <= period_ / 9 &&
      abs(lag(*majority_, known.beat)) <= std::max(period_ / 2, kClockNoise / 5) &&
      majority_->ids.newest.time - known.beat.trigger_of(majority_->ids.newest.train) <=
          std::max(period_ / 2, kClockNoise);
  if (!is_known) return "the detector's train IDs have just changed their timing";
  for (const RunId id : catalog_.open_runs()) {
    const Run& run = *catalog_.find(id);
    if (catalog_.follows_timing(run) && run.last > majority_->timing.newest &&
        run.last >= run.first && known.beat.trigger_of(run.last.value()) <= now_) {
      return fmt::format("the last train IDs of run {} have yet to come", raw(id));
    }
  }
  for (const Voice& voice : voices_) {
    if (std::string cause = doubt(voice); !cause.empty()) return cause;
  }
  return {};
}

// Arrival times alone do not refute a module, but they are no ground to begin a run on either.
std::string Timekeeper::doubt(const Voice& voice) const {
  const Anchor& own = voice.ids.newest;
  const Beat theirs{period_, {majority_->ids.newest}, step_};
  const Duration off = own.time - theirs.trigger_of(own.train);
  // With no timing feed, all that the headers say counts from the module's own start.
  const bool is_vouched_for =
      counter_lead(theirs, voice.ids) && headers_agree(theirs, voice.ids, majority_->ids);
  if (abs(off) <= same_trigger_within(period_) || is_vouched_for) return {};
  return fmt::format(
      "{} gets its train IDs {:.3g} s {} than the other modules, so trains might mix two triggers; "
      "check its timing feed and its clock, and start all modules together",
      node_name(voice.frontend), to_seconds(abs(off)), off > 0ns ? "later" : "earlier");
}

std::optional<TrainId> Timekeeper::last_train_at(const Beat& beat, WallTime asked,
                                                 WallTime now) const {
  if (!majority_) return beat.train_at(now);
  const TrainId newest = majority_->timing.newest;
  // During a pause `beat` expects nothing, but the packets may only be held up.
  const TrainId due = catalog_.timing().paused
                          ? std::max(beat.train_at(asked), majority_->beat.train_at(asked))
                          : beat.train_at(asked);
  const bool has_stopped =
      is_silent(*majority_) && majority_->timing.silence > config_.detector.buffer + period_;
  if (newest < due && !has_stopped) return std::nullopt;
  return std::min(newest, std::max(due, beat.train_at(now)));
}

void Timekeeper::add_warnings(std::vector<std::string>& warnings) const {
  warnings.insert(warnings.end(), refuted_.begin(), refuted_.end());
  if (catalog_.timing().paused && !catalog_.open_runs().empty()) {
    warnings.push_back(
        fmt::format("no train has come since {}, and the run waits for the next",
                    raw(majority_ ? majority_->timing.newest
                                  : catalog_.timing().beat.anchors.back().train - step_)));
  }
  if (!majority_) return;
  for (const Voice& voice : voices_) {
    if (agree(*majority_, voice)) continue;
    const TrainId own = voice.timing.newest;
    const TrainId theirs = majority_->beat.train_at(voice.beat.trigger_of(own) + period_ / 2);
    warnings.push_back(other_ids(voice.frontend, own, theirs));
  }
}

// A pause must be announced before the train that is due counts as lost.
bool Timekeeper::is_silent(const Voice& voice) const {
  return voice.timing.silence > longest_rest();
}

Duration Timekeeper::longest_rest() const {
  return period_ + std::min(period_, kSilentAfter) + kSilentAfter;
}

// How much later the voice has its newest train than `behind` has.
Duration Timekeeper::lag(const Voice& voice, const Beat& behind) const {
  if (behind.anchors.empty()) return {};
  const TrainId train = voice.timing.newest;
  return voice.beat.trigger_of(train) -
         Beat{behind.period, {behind.anchors.back()}, behind.step}.trigger_of(train);
}

// IDs that have moved by less than a step are not the same run's trains.
bool Timekeeper::is_in_step(const Voice& voice, const Beat& beat) const {
  return beat.step == step_ && beat.train_from(voice.timing.newest) == voice.timing.newest;
}

bool Timekeeper::agree(const Voice& one, const Voice& other) const {
  return is_in_step(one, other.beat) && abs(lag(one, other.beat)) <= same_trigger_within(period_);
}

FollowTiming Timekeeper::change(FollowTiming::Event event, Anchor anchor, TrainId last) const {
  return {catalog_.timing().revision + 1, event, period_, anchor, last, step_,
          /*moves_tunings=*/true};
}

}  // namespace trainline
