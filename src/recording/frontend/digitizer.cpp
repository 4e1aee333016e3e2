#include "frontend/digitizer.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "catalog/constants_coverage.h"
#include "catalog/pulse_plan.h"
#include "sources/burst.h"

namespace trainline {
namespace {

constexpr Duration kWarnFor = 60s;
constexpr std::size_t kMostAbsent = 20'000;  // More than the coordinator decides at once.
constexpr Duration kShortestPause = 50ms;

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
                                       const PackingIntake::PackedTrain& train) {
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

Duration lateness(const Beat& beat, const Anchor& arrival) {
  return arrival.time - beat.trigger_of(arrival.train);
}

}  // namespace

Digitizer::Digitizer(Host& host, const DetectorConfig& detector, Feed feed, const Catalog& catalog,
                     const ReferenceLoader& references, FragmentBuffer& buffer, Finished finished)
    : host_(host),
      detector_(detector),
      catalog_(catalog),
      references_(references),
      buffer_(buffer),
      finished_(std::move(finished)),
      samples_(host, detector.shape),
      demand_{.lacks = [this](TrainKey train) { return lacks(train); }},
      ids_(detector,
           [this](TrainId train) {
             note_fault(train, "gave an ID that is repeated or out of step");
           }),
      listening_since_(host.wall()),
      intake_(detector, host.self().index,
              [this, post = std::move(feed.post)] { post([this] { collect(); }); }),
      source_(std::move(feed.source)) {
  source_->start(intake_, demand_);
}

Duration Digitizer::advance() {
  state_demand();
  sort_strays();
  const Duration rest = source_->on_tick();
  // The source speaks first, so that every train that it calls delivered is then collected.
  const SourceState state = source_->state();
  if (state.behind) behind_at_ = host_.now();
  collect();
  sort_waiting();
  state_ = state;
  TrainId too_old = catalog_.beat_of(detector_).train_at(host_.wall() - detector_.buffer);
  for (const auto& [since, train] : waiting_) {
    if (train.run) too_old = std::min(too_old, train.train - 1);
  }
  read_through_ = state.delivered_through.value_or(std::max(newest_delivered_, too_old));
  // The last train of a group may never come, and the intake does not announce the others.
  const ReadoutGroup group(detector_);
  return group.trains() > 1 && !demand_.windows.empty() ? std::min(rest, group.time()) : rest;
}

void Digitizer::on_peek(NodeId builder, const Peek& peek) {
  if (!catalog_.open_runs().empty()) return samples_.refuse(builder, peek);
  samples_.add(builder, peek);
  for (const PackedTrain& stray : strays_) answer_peeks(stray);
  for (const auto& [since, train] : waiting_) {
    if (!train.run) answer_peeks(train);
  }
  host_.tick_within({});
}

void Digitizer::on_ruling(const IdRuling& ruling) {
  ids_.hear(ruling, host_.now());
  host_.tick_within({});
}

bool Digitizer::has_passed(TrainKey train) const {
  if (!known_runs_.contains(train.run)) return false;
  const bool is_ours = std::ranges::count(demand_.windows, train.run, &Demand::Window::run) != 0;
  if (!is_ours || !detector_.gives_train_ids()) return !is_ours || train.train <= read_through_;
  // The clock says nothing of a timing system that may have paused. But the builder that asks has
  // the train from another module, so this one's is due.
  const auto newest = newest_by_run_.find(train.run);
  if (newest != newest_by_run_.end() && train.train <= newest->second) return true;
  const Fragment* asked = buffer_.find(train);
  const Duration patience = state_.has_backlog ? detector_.buffer : detector_.buffer * 3 / 5;
  return asked != nullptr && host_.now() - asked->since > patience;
}

ReadoutFault Digitizer::why_absent(TrainKey train) const {
  if (shedding()) return {Reason::overload};
  const Run* run = catalog_.find(train.run);
  if (auto fault = ids_.standing().objection(train.train)) return *fault;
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
  const std::optional<TrainId> newest = ids_.absences().newest();
  if (newest && last_arrival_ &&
      host_.now() - last_arrival_->awake < detector_.buffer / 2 + beat.period &&
      (abs(last_arrival_->collected - beat.trigger_of(*newest)) > detector_.buffer ||
       (*newest > train.train ? *newest - train.train : train.train - *newest) % beat.step != 0)) {
    return {Reason::bad_readout,
            fmt::format("gives other train IDs than the run has, such as {}", raw(*newest))};
  }
  return newest >= train.train ? ReadoutFault{Reason::not_read_out} : state_.if_absent;
}

std::vector<TrainSpan> Digitizer::unannounced() const {
  std::vector<TrainSpan> spans;
  TrainId known_through = catalog_.beat_of(detector_).train_at(started_);
  for (const auto& [id, heard_at] : known_runs_) {
    const Run* run = catalog_.find(id);
    if (run == nullptr) continue;
    const Beat& beat = run->settings.beat;
    const TrainId first = std::max(run->undecided, beat.train_at(started_) + 1);
    const TrainId end = run->last.value_or(TrainId{UINT64_MAX});
    const TrainId last = std::min(beat.train_at(heard_at), end);
    known_through = std::max(known_through, end);
    if (first <= last) spans.push_back({first, last, Reason::run_unknown});
  }
  // If there is a later run, it has still not heard of it.
  if (known_through < read_through_) {
    spans.push_back({known_through + 1, read_through_, Reason::run_unknown});
  }
  return spans;
}

std::vector<std::pair<TrainId, ReadoutFault>> Digitizer::absent_trains() const {
  std::vector<std::pair<TrainId, ReadoutFault>> absent;
  if (!detector_.gives_train_ids()) return absent;
  for (const Demand::Window& window : demand_.windows) {
    const Run* run = catalog_.find(window.run);
    if (run == nullptr) continue;
    for (TrainId train = run->undecided;
         train <= std::min(window.last, read_through_) && absent.size() < kMostAbsent;
         train = train + run->step()) {
      if (run->has_verdict(train) || buffer_.find({run->id, train}) != nullptr) continue;
      absent.emplace_back(train, why_absent({run->id, train}));
    }
  }
  return absent;
}

void Digitizer::drop(TrainKey train, const ReadoutFault& fault) {
  buffer_.drop(train, fault.reason);
  Fragment& fragment = buffer_.expect(train);
  fragment.lost_packets = fault.lost_packets;
  fragment.detail = detail_of(fault);
}

std::string Digitizer::detail_of(const ReadoutFault& fault) const {
  if (fault.cause.empty()) return {};
  return fmt::format("at {}, the detector {:.300}", node_name(host_.self()), fault.cause);
}

std::string Digitizer::complaint() {
  std::string cause = source_->figures().complaint;
  if (cause.empty()) cause = ids_.rhythm().complaint(host_.wall());
  return cause.empty() ? cause : "the detector " + cause;
}

std::optional<Timing> Digitizer::timing() const {
  std::optional<Timing> timing = ids_.follower().timing(host_.now());
  if (timing) std::tie(timing->mode, timing->pattern) = std::tie(mode_, pattern_);
  return timing;
}

std::vector<std::string> Digitizer::warnings() {
  std::vector<std::string> found = source_->figures().warnings;
  if (std::string cause = complaint(); !cause.empty())
    found.insert(found.begin(), std::move(cause));
  if (host_.now() - last_fault_at_ < kWarnFor) found.push_back(last_fault_);
  const Shape& shape = detector_.shape;
  const auto& runs = catalog_.runs();
  if (pattern_.frames != 0 && pattern_.frames < shape.frames &&
      (runs.empty() || runs.rbegin()->second.settings.frames() != pattern_.frames)) {
    found.push_back("the detector " +
                    other_frame_count(shape, pattern_.frames, shape.frames).cause);
  }
  if (stalled()) found.emplace_back("the detector does not finish its readout");
  return found;
}

void Digitizer::state_demand() {
  std::erase_if(known_runs_,
                [&](const auto& it) { return !catalog_.open_runs().contains(it.first); });
  demand_.windows.clear();
  std::vector<PackingIntake::Plan> plans;
  for (const RunId id : catalog_.open_runs()) {
    known_runs_.try_emplace(id, host_.wall());
    const Run& run = *catalog_.find(id);
    const Beat& beat = run.settings.beat;
    if (run.settings.shape != detector_.shape || beat.period != detector_.beat.period ||
        beat.step != detector_.beat.step || beat.anchors.empty() == detector_.gives_train_ids()) {
      continue;
    }
    demand_.windows.push_back({id, run.first, run.last.value_or(TrainId{UINT64_MAX}),
                               run.settings.dark, run.settings.pulses});
    plans.push_back({demand_.windows.back(), references_.for_run(run)});
    plans.back().reference.pulses = run.settings.pulses;
  }
  // After a jump backwards two runs may have the same IDs, and they are then the newer run's.
  std::ranges::reverse(plans);
  std::erase_if(newest_by_run_, [this](const auto& it) { return !known_runs_.contains(it.first); });
  std::erase_if(last_in_time_, [this](const auto& it) { return !known_runs_.contains(it.first); });
  intake_.set_plans(std::move(plans));
  demand_.samples = samples_.wanted();
  demand_.hall_overloaded = host_.now() - overloaded_at_ < detector_.buffer;
}

void Digitizer::collect() {
  for (PackedTrain& delivery : intake_.collect()) take(std::move(delivery));
}

void Digitizer::take(PackedTrain delivery) {
  if (detector_.gives_train_ids()) return follow_id(std::move(delivery));
  const TrainId train = delivery.train;
  // Were it believed, every train up to it would count as missed.
  if (train > detector_.beat.train_at(host_.wall() + detector_.buffer)) {
    return note_fault(train, "gave an ID that lies in the future");
  }
  newest_delivered_ = std::max(newest_delivered_, train);
  if (const std::optional<RunId> run = delivery.run) {
    return take_into_run({*run, train}, std::move(delivery));
  }
  answer_peeks(delivery);
  if (delivery.outcome != PackedTrain::Outcome::whole) return;
  strays_.push_back(std::move(delivery));
  sort_strays();
}

void Digitizer::follow_id(PackedTrain delivery) {
  if (delivery.outcome == PackedTrain::Outcome::whole) {
    std::tie(mode_, pattern_) = std::tie(delivery.mode, delivery.pattern);
  }
  if (delivery.outcome == PackedTrain::Outcome::failed && !delivery.fault.cause.empty()) {
    warn(delivery.train, delivery.fault.cause);
  }
  const bool interrupted = is_after_interruption(delivery);
  if (!delivery.arrived) delivery.arrived = host_.wall();
  ids_.add(std::move(delivery), interrupted, state_.if_absent.lost_packets, host_.now());
  sort_waiting();
}

// A source that does not count its trains may have missed some while this process was paused.
bool Digitizer::is_after_interruption(const PackedTrain& delivery) {
  const Arrival now{delivery.train, host_.wall(), host_.now()};
  const std::optional<Arrival> last = std::exchange(last_arrival_, now);
  const bool was_paused =
      last && (now.collected - last->collected) - (now.awake - last->awake) > kShortestPause;
  const bool interrupted =
      !last || delivery.previous != last->train || (was_paused && !delivery.lost_before);
  if (last && interrupted) listening_since_ = delivery.arrived.value_or(now.collected);
  return interrupted;
}

// Waiting trains use only the room that fragments leave.
void Digitizer::sort_waiting() {
  take_back_cut_trains();
  for (PackedTrain& delivery : ids_.release(host_.now(), buffer_.free_slots())) {
    if (!delivery.run) answer_peeks(delivery);
    waiting_.emplace_back(host_.now(), std::move(delivery));
  }
  const Beat& beat = catalog_.beat_of(detector_);
  const Instant lately = host_.now() - detector_.buffer / 4;
  std::ptrdiff_t overtaken = trains_to_be_overtaken();
  for (auto it = waiting_.begin(); it != waiting_.end(); --overtaken) {
    // Its verdict would fix the time that the catalog has for it so far. That is not worth losing
    // it for, by want of room or to a later train that goes first.
    if (!beat.anchors.empty() && waiting_.size() <= buffer_.free_slots() &&
        (ids_.follower().has_shifted(it->second.train, beat, lately) ||
         (it->first > lately && may_follow_short_pause(it->second)))) {
      break;
    }
    const bool is_last_chance = host_.now() - it->first > detector_.buffer ||
                                waiting_.size() > std::max<std::size_t>(buffer_.free_slots(), 1);
    // Those behind it follow at once, and the buffer must have room for them all.
    const bool is_urgent =
        is_last_chance || overtaken > 0 || host_.now() - it->first > detector_.buffer * 3 / 4;
    const bool is_over = try_to_place(it->second, is_urgent) || is_last_chance;
    it = is_over ? waiting_.erase(it) : std::next(it);
  }
}

void Digitizer::take_back_cut_trains() {
  const auto run_of = [this](const PackedTrain& placed) {
    return catalog_.find(placed.run.value());
  };
  for (; !placed_.empty(); placed_.pop_back()) {
    const Run* run = run_of(placed_.back());
    if (run == nullptr || run->contains(placed_.back().train)) break;
    waiting_.emplace_front(host_.now(), std::move(placed_.back()));
  }
  for (; !placed_.empty(); placed_.pop_front()) {
    const Run* run = run_of(placed_.front());
    if (run != nullptr && !run->has_verdict(placed_.front().train) &&
        placed_.size() <= detector_.slots()) {
      break;
    }
  }
}

// With no timestamps, only the next trains show whether a late one was held up.
bool Digitizer::may_follow_short_pause(const PackedTrain& delivery) const {
  const auto last = last_in_time_.find(delivery.run.value_or(RunId{}));
  if (last == last_in_time_.end() || (delivery.count && delivery.count->stamp)) return false;
  const Run* run = catalog_.find(last->first);
  if (run == nullptr || is_asked_for({run->id, delivery.train})) return false;
  const Beat& beat = run->settings.beat;
  const Duration usual = std::max(lateness(beat, last->second), 0ns) +
                         std::max(kShortestPause, anchor_tolerance(beat.period));
  const auto is_late = [&](const PackedTrain& it) {
    return lateness(beat, {it.train, it.arrived.value_or(host_.wall())}) > usual;
  };
  return is_late(delivery) && is_late(waiting_.back().second);
}

// The control nodes may be unable to note a change of rate, a pause, or its end.
bool Digitizer::is_in_time(const Run& run, const Anchor& arrival, bool is_urgent) const {
  const Beat& beat = run.settings.beat;
  const Duration late = lateness(beat, arrival);
  if (abs(late) <= detector_.buffer) return true;
  if (is_urgent && ids_.follower().follows_pause(arrival, beat, detector_.buffer)) return true;
  const auto last = last_in_time_.find(run.id);
  if (last == last_in_time_.end()) return false;
  const Beat own{beat.period, {last->second}, beat.step};
  return abs(late - lateness(beat, last->second)) <= detector_.buffer ||
         (is_urgent && abs(lateness(own, arrival)) <= detector_.buffer);
}

bool Digitizer::is_asked_for(TrainKey train) const {
  const Fragment* asked = buffer_.find(train);
  return asked != nullptr && asked->state == Fragment::State::expected;
}

bool Digitizer::fits(const Demand::Window& window, const PackedTrain& delivery,
                     bool is_urgent) const {
  const Anchor arrival{delivery.train, delivery.arrived.value_or(host_.wall())};
  const Run* run = window.contains(arrival.train) ? catalog_.find(window.run) : nullptr;
  if (run == nullptr || !run->contains(arrival.train) ||
      ids_.standing().is_across_jump(arrival, run->settings.beat.trigger_of(run->first))) {
    return false;
  }
  const auto newest = newest_by_run_.find(window.run);
  if (newest != newest_by_run_.end() && arrival.train <= newest->second) return false;
  // A module whose IDs are far from the others' is not believed. But if a builder is waiting for
  // this very train, it is our clock that is off.
  return is_in_time(*run, arrival, is_urgent) || is_asked_for({window.run, arrival.train});
}

// A run takes no train after a later one, so these have no time left.
std::ptrdiff_t Digitizer::trains_to_be_overtaken() const {
  const auto is_due = [this](const auto& waiting) {
    return std::ranges::any_of(demand_.windows, [&](const Demand::Window& window) {
      return fits(window, waiting.second, /*is_urgent=*/false);
    });
  };
  const auto last_due = std::find_if(waiting_.rbegin(), waiting_.rend(), is_due);
  return last_due == waiting_.rend() ? 0 : std::distance(last_due, waiting_.rend()) - 1;
}

// False if the train must wait on.
bool Digitizer::try_to_place(PackedTrain& delivery, bool is_urgent) {
  const Anchor arrival{delivery.train, delivery.arrived.value_or(host_.wall())};
  for (const Demand::Window& window : demand_.windows | std::views::reverse) {
    if (!fits(window, delivery, is_urgent)) continue;
    const Run& run = *catalog_.find(window.run);
    if (!repack_for(run, delivery)) continue;
    newest_by_run_[window.run] = arrival.train;
    if (is_in_time(run, arrival, is_urgent)) last_in_time_[window.run] = arrival;
    placed_.push_back(delivery);
    take_into_run({window.run, arrival.train}, std::move(delivery));
    return true;
  }
  return false;
}

// The run's builders have only its own offsets.
bool Digitizer::repack_for(const Run& run, PackedTrain& delivery) const {
  PackingReference& used = delivery.reference;
  if (delivery.run != run.id && delivery.outcome == PackedTrain::Outcome::whole &&
      !used.constants.empty() &&
      (used.crc != references_.for_run(run).crc || used.pulses != run.settings.pulses)) {
    FragmentLabel label{{{}, delivery.train}, host_.self().index, detector_.shape};
    label.shape.frames = delivery.pattern.frames;
    std::optional<PackedStream> stream = without_reference(delivery.stream, label, used);
    if (!stream) return false;
    delivery.stream = std::move(*stream);
    used = {};
  }
  delivery.run = run.id;
  return true;
}

void Digitizer::take_into_run(TrainKey train, PackedTrain delivery) {
  using Outcome = PackedTrain::Outcome;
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
  if (const Fragment* known = buffer_.find(train);
      known != nullptr && known->state != Fragment::State::expected) {
    // Builders may have begun on the first, or have been told that there is none.
    if (delivery.outcome == Outcome::whole && known->state == Fragment::State::present) {
      note_fault(train.train, "delivered frames twice");
    }
    return;
  }
  if (delivery.outcome == Outcome::whole) {
    ++trains_read_;
    packed_bytes_ += delivery.stream.size();
  }
  if (!lacks(train)) return;
  if (delivery.outcome == Outcome::whole) {
    const bool catching_up = host_.now() - behind_at_ < detector_.buffer / 2;
    buffer_.admit(train, std::move(delivery.stream), catching_up);
  } else if (delivery.outcome == Outcome::failed) {
    drop(train, delivery.fault);
  } else {
    buffer_.drop(train, Reason::overload);
  }
  finished_(train);
}

void Digitizer::answer_peeks(const PackedTrain& delivery) {
  const bool is_full = delivery.pattern.frames == detector_.shape.frames;
  samples_.answer(delivery.train, delivery.stream, is_full ? FramePattern{} : delivery.pattern);
}

// Strays use only the room that fragments leave. A dark run takes none, as the shutter was open,
// and nor does a run with pulses of its own.
void Digitizer::sort_strays() {
  if (strays_.empty()) return;
  const TrainId too_old = detector_.beat.train_at(host_.wall() - detector_.buffer);
  for (auto stray = strays_.begin(); stray != strays_.end();) {
    const auto window = std::ranges::find_if(
        demand_.windows, [&](const Demand::Window& it) { return it.contains(stray->train); });
    if (window == demand_.windows.end() && stray->train > too_old) {
      ++stray;
      continue;
    }
    PackedTrain delivery = std::move(*stray);
    stray = strays_.erase(stray);
    if (window == demand_.windows.end() || window->shutter_closed || !window->pulses.empty())
      continue;
    const TrainKey train{window->run, delivery.train};
    take_into_run(train, std::move(delivery));
  }
  while (strays_.size() > buffer_.free_slots()) strays_.pop_front();
}

bool Digitizer::lacks(TrainKey train) const {
  const Fragment* known = buffer_.find(train);
  return catalog_.open_runs().contains(train.run) && !catalog_.is_closed(train) &&
         (known == nullptr || known->state == Fragment::State::expected);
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
