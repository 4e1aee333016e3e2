#include "frontend/fragment_buffer.h"

namespace trainline {

std::size_t FragmentBuffer::memory_bytes(const DetectorConfig& detector) {
  constexpr std::size_t kCacheLine = 64;
  const std::size_t lines = (detector.shape.fragment_bytes() + kCacheLine - 1) / kCacheLine;
  return lines * kCacheLine * detector.slots();
}

FragmentBuffer::FragmentBuffer(Host& host, const Config& config)
    : host_(host), slots_(config.detector.slots()) {
  const Bytes memory = Bytes::allocate(memory_bytes(config.detector));
  const std::size_t size = config.detector.shape.fragment_bytes();
  const std::size_t stride = memory.size() / slots_;
  for (std::size_t slot = slots_; slot-- > 0;) free_.push_back(memory.slice(slot * stride, size));
}

std::optional<Bytes> FragmentBuffer::take_slot(bool catching_up) {
  if (free_.empty()) {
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
      victim = std::ranges::find_if(present_, [&](const auto& entry) {
        return catching_up || !entry.second->being_pulled();
      });
    }
    if (victim == present_.end()) return std::nullopt;
    drop(victim->first, Reason::overload);
  }
  Bytes slot = std::move(free_.back());
  free_.pop_back();
  return slot;
}

Fragment& FragmentBuffer::fill(TrainKey train, Bytes slot, std::vector<std::uint32_t> frame_sums) {
  Fragment& fragment = expect(train);
  vacate(train, fragment);
  fragment.state = Fragment::State::present;
  fragment.since = host_.now();
  fragment.slot = std::move(slot);
  fragment.frame_sums = std::move(frame_sums);
  present_[train] = &fragment;
  return fragment;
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
  const std::size_t waiting = std::ranges::count_if(
      present_, [](const auto& entry) { return !entry.second->held_by_builder(); });
  return waiting > 1 && waiting * 5 > slots_ * 3;
}

bool FragmentBuffer::is_alone_in_falling_behind() const {
  return !present_.empty() && std::ranges::none_of(present_, [](const auto& entry) {
    return std::ranges::any_of(entry.second->claimants,
                               [](const auto& it) { return it.second.claim.overloaded; });
  });
}

void FragmentBuffer::vacate(TrainKey train, Fragment& fragment) {
  if (present_.erase(train) == 0) return;
  return_slot(std::exchange(fragment.slot, {}));
  fragment.frame_sums = {};
}

}  // namespace trainline
