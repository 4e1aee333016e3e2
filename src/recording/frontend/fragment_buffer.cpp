#include "frontend/fragment_buffer.h"

namespace trainline {
namespace {

// Its builder has all the other modules, and has not been sent any of this one.
bool holds_up_its_train(const Fragment& fragment) {
  return !fragment.being_pulled() && std::ranges::any_of(fragment.claimants, [](const auto& it) {
    return it.second.claim.coming == 1 && it.second.claim.whole > 0;
  });
}

}  // namespace

FragmentBuffer::FragmentBuffer(Host& host, const Config& config, TrainLog& log)
    : host_(host),
      log_(log),
      reach_(host, config),
      slots_(config.detector.slots()),
      slot_bytes_(config.detector.shape.fragment_bytes()),
      period_(config.detector.beat.period),
      footprint_(static_cast<double>(slot_bytes_)) {}

void FragmentBuffer::admit(TrainKey train, PackedStream stream, bool catching_up) {
  Fragment& fragment = expect(train);
  vacate(train, fragment);
  if (catching_up) reach_.note_answer();  // It has not been listening.
  footprint_ += (static_cast<double>(stream.footprint()) - footprint_) / 4;
  while (slots_for(load_ + stream) > slots_) {
    // The reason counts only if that builder never gets the train saved.
    if (const std::optional<TrainKey> held = choose_held_victim()) {
      const Fragment& evicted = *present_.at(*held);
      if (!evicted.stored && evicted.holders() < 2) {
        log_.note_incident(*held, "left the full buffer unsaved, with a copy in only one builder");
      }
      drop(*held, why_unsaved(evicted));
      continue;
    }
    const std::optional<TrainKey> victim = choose_victim(catching_up);
    log_.note_incident(victim.value_or(train),
                       victim ? "shed from the full buffer before any builder had taken it in"
                              : "shed at its readout: the buffer was full of trains under way");
    // A new fragment is refused for the sake of old ones, and so shares their cause. After a pause,
    // that may be long over.
    const Reason cause = why_shed(*present_.at(victim.value_or(present_.begin()->first)));
    drop(victim.value_or(train), !victim && catching_up ? Reason::overload : cause);
    if (!victim) return;
  }
  load_ = load_ + stream;
  fragment.state = Fragment::State::present;
  fragment.since = host_.now();
  fragment.stream = std::move(stream);
  present_[train] = &fragment;
}

// It is an overload only if builders are answering.
Reason FragmentBuffer::why_shed(const Fragment& fragment) const {
  const bool is_unexplained = fragment.held_up_by == Reason::overload && reach_.may_be_cut_off();
  return is_unexplained || reach_.has_held_up(fragment.since) ? why_unsaved(fragment)
                                                              : fragment.held_up_by;
}

Reason FragmentBuffer::why_unsaved(const Fragment& fragment) const {
  return reach_.has_held_up(fragment.since) ? Reason::builders_unreachable : Reason::no_builder;
}

// Best is one that is in two other places. Failing that, one that no second builder is pulling.
std::optional<TrainKey> FragmentBuffer::choose_held_victim() const {
  std::optional<TrainKey> sole;
  bool is_being_copied = true;
  for (const auto& [train, fragment] : present_) {
    const std::size_t holders = fragment->holders();
    if (fragment->stored || holders > 1) return train;
    if (holders == 1 && (!sole || (is_being_copied && fragment->claimants.size() == 1))) {
      sole = train;
      is_being_copied = fragment->claimants.size() > 1;
    }
  }
  return sole;
}

std::optional<TrainKey> FragmentBuffer::choose_victim(bool catching_up) {
  ++overflows_;
  last_overflow_ = host_.now();
  // Trains that wait only for this module fill the builders' memory, and so keep later ones out.
  if (!catching_up && is_alone_in_falling_behind()) {
    for (const auto& [train, fragment] : present_) {
      if (holds_up_its_train(*fragment)) return train;
    }
  }
  auto victim = std::ranges::find_if(present_, [](const auto& entry) {
    return entry.second->claimants.empty() && !entry.second->search.offered_to;
  });
  if (victim == present_.end() && is_alone_in_falling_behind()) {
    // After a pause the oldest goes, so that the gap is a single one. But if the link is too
    // slow, that would take every fragment just before its last bytes had left.
    victim = std::ranges::find_if(
        present_, [&](const auto& entry) { return catching_up || !entry.second->being_pulled(); });
  }
  return victim == present_.end() ? std::nullopt : std::optional(victim->first);
}

// A fragment that does not pack is a little larger than a raw one, and still takes only one slot.
std::size_t FragmentBuffer::slots_for(Load load) const {
  return std::min(load.fragments, (load.bytes + slot_bytes_ - 1) / slot_bytes_);
}

Duration FragmentBuffer::lifetime() const {
  const double packing = std::max(1.0, static_cast<double>(slot_bytes_) / footprint_);
  return from_seconds(to_seconds(period_) * static_cast<double>(slots_) * packing);
}

// Trains that are saved out of turn leave their room to those that are late.
Instant FragmentBuffer::safe_until(const Fragment& fragment) const {
  const Duration room = lifetime() - period_ * static_cast<Duration::rep>(present_.size() - 1);
  return std::max(fragment.since + lifetime(), host_.now() + room);
}

void FragmentBuffer::drop(TrainKey train, Reason reason) {
  Fragment& fragment = expect(train);
  vacate(train, fragment);
  fragment.state = Fragment::State::gone;
  fragment.since = host_.now();
  fragment.why_gone = reason;
  fragment.search = {};
}

void FragmentBuffer::forget(TrainKey train) {
  if (Fragment* fragment = find(train)) {
    vacate(train, *fragment);
    fragments_.erase(train);
  }
}

Fragment& FragmentBuffer::expect(TrainKey train) {
  return fragments_.try_emplace(train, Fragment{.since = host_.now()}).first->second;
}

Fragment* FragmentBuffer::find(TrainKey train) {
  const auto found = fragments_.find(train);
  return found == fragments_.end() ? nullptr : &found->second;
}

bool FragmentBuffer::pressed() const {
  Load waiting;
  for (const auto& [train, fragment] : present_) {
    if (fragment->is_waiting()) waiting = waiting + fragment->stream;
  }
  return waiting.fragments > 1 && slots_for(waiting) * 5 > slots_ * 3;
}

bool FragmentBuffer::is_alone_in_falling_behind() const {
  return !present_.empty() && std::ranges::none_of(present_, [](const auto& entry) {
    return std::ranges::any_of(entry.second->claimants,
                               [](const auto& it) { return it.second.claim.overloaded; });
  });
}

void FragmentBuffer::vacate(TrainKey train, Fragment& fragment) {
  if (present_.erase(train) == 0) return;
  const PackedStream stream = std::exchange(fragment.stream, {});
  check(load_.fragments > 0 && load_.bytes >= stream.footprint(),
        "the buffer counts what it holds");
  load_ = {load_.fragments - 1, load_.bytes - stream.footprint()};
}

}  // namespace trainline
