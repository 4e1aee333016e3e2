#include "frontend/readout/waiting_room.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

namespace trainline {

WaitingRoom::WaitingRoom(Host& host, const DetectorConfig& detector, const Catalog& catalog,
                         const Demand& demand, FragmentBuffer& buffer, LiveSamples& samples,
                         TrainPacker& packer, Admit admit)
    : host_(host),
      detector_(detector),
      catalog_(catalog),
      demand_(demand),
      buffer_(buffer),
      samples_(samples),
      packer_(packer),
      admit_(std::move(admit)) {}

void WaitingRoom::add(Train waiting) {
  waiting.since = host_.now();
  const ReadTrain& delivery = waiting.train;
  if (!delivery.run) answer_peeks(delivery);
  const bool is_worth_keeping =
      waiting.is_irreplaceable || (!delivery.run && delivery.outcome == ReadTrain::Outcome::whole);
  const TrainId train = delivery.train;
  if (try_to_place(waiting) || !is_worth_keeping) return;
  waiting_.insert_or_assign(train, std::move(waiting));
  while (waiting_.size() > std::max<std::size_t>(buffer_.free_slots(), 1)) {
    waiting_.erase(waiting_.begin());
  }
}

void WaitingRoom::advance() {
  take_back_cut_trains();
  while (!waiting_.empty() && host_.now() - waiting_.begin()->second.since > detector_.buffer) {
    waiting_.erase(waiting_.begin());
  }
  if (!std::exchange(may_place_, false)) return;
  for (auto it = waiting_.begin(); it != waiting_.end();) {
    it = try_to_place(it->second) ? waiting_.erase(it) : std::next(it);
  }
}

void WaitingRoom::on_claim(TrainKey block) {
  const TrainId last = buffer_.extent_of(block).last().train;
  for (auto it = waiting_.lower_bound(block.train); it != waiting_.end() && it->first <= last;) {
    it = try_to_place(it->second, block.run) ? waiting_.erase(it) : std::next(it);
  }
}

void WaitingRoom::on_peek(TrainId train) {
  const auto found = waiting_.find(train);
  if (found != waiting_.end() && !found->second.train.run) answer_peeks(found->second.train);
}

// Trains are encoded in the order in which they were placed, so the search is short.
void WaitingRoom::let_go_of_frames(TrainKey train, const EncodingQueue::Encoded& encoded) {
  for (Train& placed : placed_ | std::views::reverse) {
    if (placed.encoded) return;
    if (placed.train.train != train.train || placed.train.run != train.run) continue;
    placed.train.frames = {};
    placed.encoded = encoded;
    return;
  }
}

void WaitingRoom::take_back_cut_trains() {
  const auto run_of = [this](const Train& placed) {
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

// False if the train must wait on.
bool WaitingRoom::try_to_place(Train& waiting, std::optional<RunId> asking) {
  const TrainId train = waiting.train.train;
  for (const Demand::Window& window : demand_.windows | std::views::reverse) {
    const Run* run = catalog_.find(window.run);
    if (run == nullptr || !run->contains(train)) continue;
    const std::optional<Evidence> evidence = admit_(window, waiting, asking == window.run);
    if (!evidence) continue;
    waiting.train.run = run->id;
    if (const auto encoded = std::exchange(waiting.encoded, std::nullopt)) {
      waiting.train.frames = encoded->encoder->restore(encoded->train);
    }
    if (waiting.is_irreplaceable) placed_.push_back(waiting);
    packer_.add({window.run, train}, std::move(waiting.train), *evidence);
    return true;
  }
  return false;
}

void WaitingRoom::answer_peeks(const ReadTrain& delivery) {
  const bool is_full = delivery.pattern.frames == detector_.shape.frames;
  samples_.answer(delivery.train, delivery.frames, is_full ? FramePattern{} : delivery.pattern);
}

}  // namespace trainline
