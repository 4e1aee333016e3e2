#include "frontend/fragment_buffer.h"

namespace trainline {

FragmentBuffer::FragmentBuffer(Host& host, const Config& config)
    : host_(host),
      slots_(config.detector.slots()),
      slot_bytes_(config.detector.shape.fragment_bytes()),
      period_(config.detector.beat.period) {}

void FragmentBuffer::admit(TrainKey train, PackedStream stream, bool catching_up) {
  Fragment& fragment = expect(train);
  vacate(train, fragment);
  while (slots_for(load_ + stream) > slots_) {
    const std::optional<TrainKey> victim = choose_victim(catching_up);
    drop(victim.value_or(train), Reason::overload);
    if (!victim) return;
  }
  load_ = load_ + stream;
  fragment.state = Fragment::State::present;
  fragment.since = host_.now();
  fragment.stream = std::move(stream);
  present_[train] = &fragment;
}

std::optional<TrainKey> FragmentBuffer::choose_victim(bool catching_up) {
  auto victim = std::ranges::find_if(
      present_, [](const auto& entry) { return entry.second->held_by_builder(); });
  if (victim == present_.end()) {
    ++overflows_;
    last_overflow_ = host_.now();
    victim = std::ranges::find_if(present_, [](const auto& entry) {
      return entry.second->claimants.empty() && !entry.second->search.offered_to;
    });
  }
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

Duration FragmentBuffer::keep_time(TrainKey train) const {
  Load load;
  for (auto it = present_.find(train); it != present_.end(); ++it) load = load + it->second->stream;
  if (load.fragments == 0) return {};
  const Fragment& newest = *present_.rbegin()->second;
  const auto left = [](std::size_t all, std::size_t used) { return all - std::min(all, used); };
  const std::size_t more =
      std::max(left(slots_, load.fragments),
               left(slots_ * slot_bytes_, load.bytes) / newest.stream.footprint());
  return period_ * static_cast<Duration::rep>(more + 1) -
         std::min<Duration>(period_, host_.now() - newest.since);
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
    if (!fragment->held_by_builder()) waiting = waiting + fragment->stream;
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
