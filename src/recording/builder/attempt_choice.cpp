// An attempt of a run that chooses frames. It pulls each module's summary, decides, and pulls only
// what it will keep. It decides again whenever its grounds change, until its pieces are made.

#include "builder/attempt.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace trainline {
namespace {

// The other modules' frames are in no builder while one summary is awaited. So after this part of
// the buffer's time, it pulls what it would keep without that module.
constexpr int kWaitForSummaries = 4;
// Of the memory that all frames would need. Its summaries, notes and parity take some.
constexpr double kLeastMemory = 1.0 / 16;

}  // namespace

void Attempt::on_wanted_bytes(unsigned module) {
  Intake& intake = intakes_[module];
  if (!intake.has_summary) return on_summary(module);
  note_last_bytes(module);
  if (intake.to_redo.empty()) return call_whole(module);
  stop_pulling(module);
  for (ModulePiece& train : intake.to_redo) intake.fragment.value().fill(train);
  intake.fragment.reset();
  redo(std::exchange(intake.to_redo, {}));
}

void Attempt::on_summary(unsigned module) {
  Intake& intake = intakes_[module];
  IncomingFragment& fragment = intake.fragment.value();
  intake.has_summary = true;
  BlockAssembly::Trains trains = fragment.take();
  assembly_->skip_stages_unless_redone(trains);
  if (assembly_->must_redo(trains)) {
    std::vector<std::uint32_t> all(trains.size() * assembly_->train(0).frames());
    std::iota(all.begin(), all.end(), 0U);
    fragment.want(all);
    intake.to_redo = std::move(trains);
    return ask_for_more(module);
  }
  stop_pulling(module);
  if (!assembly_->add(std::move(trains))) return do_without(module, Reason::no_constants);
  if (undecided_.empty()) undecided_since_ = now();
  undecided_.insert(module);
  judged_.insert(module);
}

Instant Attempt::choice_due() const {
  if (undecided_.empty()) return Instant::max();
  return undecided_since_ + context_.config.detector.buffer / kWaitForSummaries;
}

void Attempt::choose() {
  const ModuleSet awaited = ModuleSet::first(shape_.modules) - judged_ - lacking_;
  const bool has_grounds =
      awaited.empty() || (!undecided_.empty() && (awaited - context_.frontends.gone()).empty());
  if (judged_.empty() || (!grounds_ && !has_grounds && now() < choice_due())) return;

  // A tuning that holds for these trains was announced well before their triggers.
  const bool is_out_of_touch = grounds_ ? grounds_->is_in_doubt : !context_.hears_the_catalog();
  const Grounds grounds{judged_, !steps_.empty(), disowned_ || is_out_of_touch};
  if (std::exchange(grounds_, grounds) != grounds) {
    list_frames();
    follow_shortlist();
    if (awaited.empty() && lacking_.empty() && !grounds.is_in_doubt) {
      context_.meter.note_share(wanted_share(1));
    }
  }
  while (must_shed()) {
    context_.delivery.log.note_incident(train_, "gave up frames that are no known hits");
    shortlist_.value().shed();
    follow_shortlist();
  }
}

void Attempt::list_frames() {
  Shortlist& shortlist = shortlist_.value();
  const RunSettings& settings = assembly_->train(0).recipe()->settings;
  std::vector<ModuleSet> modules(trains());
  for (const unsigned module : judged_.members()) {
    for (const std::uint32_t offset : intakes_[module].offsets) modules[offset].insert(module);
  }
  shortlist.clear();
  bool is_newest = true;
  for (std::uint32_t offset = trains(); offset-- > 0;) {
    if (modules[offset].empty()) continue;
    Assembly& train = assembly_->train(offset);
    if (settings.judges_frames() && grounds_.value().is_in_doubt) train.doubt_tuning();
    const LiveTrain live =
        train.measure(steps_.empty() ? modules[offset] : modules[offset] & steps_[offset].good);
    shortlist.list(offset, settings, live.train, train.decide(live).reasons,
                   live.result.has_value());
    if (std::exchange(is_newest, false) && !is_copy_) {
      shortlist.list_for_viewers(offset, context_.desk.wishes(live, shape_));
    }
  }
}

void Attempt::follow_shortlist() {
  for (const unsigned module : judged_.members()) {
    Intake& intake = intakes_[module];
    if (!intake.fragment) continue;  // It has been redone, and so has all frames.
    IncomingFragment& fragment = *intake.fragment;
    const Shortlist::Frames frames = shortlist_.value().frames_of(intake.offsets);
    const bool is_news = fragment.want(frames.all);
    intake.sure_bytes = fragment.end_of(std::span(frames.all).first(frames.sure));
    if (fragment.received() == fragment.wanted()) {
      call_whole(module);
    } else if (pulling_.contains(module)) {
      if (is_news) ask_for_more(module);
    } else if (!asking_.contains(module)) {
      await_again(module);
    }
  }
}

void Attempt::call_whole(unsigned module) {
  if (whole_.contains(module)) return;
  stop_pulling(module);
  asking_.erase(module);
  undecided_.erase(module);
  whole_.insert(module);
  intakes_[module].was_whole = true;
  claimed_stage_.reset();
}

void Attempt::await_again(unsigned module) {
  if (whole_.contains(module)) claimed_stage_.reset();
  whole_.erase(module);
  undecided_.erase(module);
  phase_ = Phase::pulling;
  intakes_[module].awaited_since = now();
  if (intakes_[module].may_have_changed) return ask_again(module);
  pulling_.insert(module);
  pull(module);
}

// Whatever was shed would have been pulled in vain, so it goes on once it has half of that.
bool Attempt::must_shed() const {
  if (!shortlist_.value().can_shed()) return false;
  const bool is_pressed = 2 * (pressed_ & judged_).size() > judged_.size();
  if (!is_pressed && !context_.strain.is_over_memory) return false;
  std::size_t all = 0;
  std::size_t unsure = 0;
  std::size_t left = 0;
  for (const unsigned module : judged_.members()) {
    const Intake& intake = intakes_[module];
    if (!intake.fragment) continue;
    const std::uint32_t wanted = intake.fragment->wanted();
    const std::uint32_t sure = std::max(intake.sure_bytes, intake.summary.size);
    all += wanted;
    unsure += wanted - sure;
    left += wanted - std::max(sure, intake.fragment->received());
  }
  // Front-ends' links are taken to be as fast as this builder's.
  const Duration affordable = context_.config.detector.beat.period * trains() *
                              std::min(shape_.modules, context_.config.hall.builders) /
                              ScheduleTimes::kMargin;
  return 2 * left > unsure &&
         (context_.strain.is_over_memory || now() < context_.strain.storage_lags_until ||
          context_.meter.time_for(all) > affordable);
}

// A front-end may have let go of its fragment because this attempt had said that it held it.
bool Attempt::make_do_with(unsigned module, Reason reason) {
  const Intake& intake = intakes_[module];
  if (!grounds_ || !judged_.contains(module) || !intake.fragment) return false;
  const bool has_hits = intake.fragment->received() >= intake.sure_bytes;
  if (!intake.was_whole && !(has_hits && was_let_go({.reason = reason}))) return false;
  shortlist_.value().limit_to(intake.offsets,
                              [&](std::uint32_t frame) { return intake.fragment->has(frame); });
  follow_shortlist();
  return true;
}

void Attempt::hand_frames_to_assembly() {
  for (std::uint32_t offset = 0; offset < trains(); ++offset) {
    assembly_->train(offset).limit_to(shortlist_.value().positions(offset));
  }
  for (const unsigned module : whole_.members()) {
    const Intake& intake = intakes_[module];
    if (!intake.fragment) continue;
    for (const std::uint32_t offset : intake.offsets) {
      assembly_->train(offset).fill(module, *intake.fragment);
    }
  }
}

bool Attempt::knows_size_of(unsigned module) const {
  const Intake& intake = intakes_[module];
  return !shortlist_ || (intake.has_summary && !undecided_.contains(module));
}

double Attempt::wanted_share(double unknown) const {
  if (!shortlist_) return 1;
  double fragments = 0;
  for (unsigned module = 0; module < shape_.modules; ++module) {
    const Intake& intake = intakes_[module];
    if (lacking_.contains(module)) continue;
    if (!knows_size_of(module)) {
      fragments += unknown;
    } else {
      fragments += intake.fragment ? 1.0 * intake.fragment->wanted() / intake.size : 1;
    }
  }
  return fragments / shape_.modules;
}

double Attempt::memory_share() const { return std::max(wanted_share(1), kLeastMemory); }

}  // namespace trainline
