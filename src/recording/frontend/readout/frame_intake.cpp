#include "frontend/readout/frame_intake.h"

#include <fmt/core.h>

#include <algorithm>

#include "sources/burst.h"

namespace trainline {
namespace {

// Small frames share a slot, to save calls.
constexpr std::size_t kSlotBytes = 128 << 10;

}  // namespace

FrameIntake::FrameIntake(const DetectorConfig& detector, std::function<void()> on_delivery)
    : shape_(detector.shape),
      most_queued_(detector.most_slots()),
      group_(detector),
      on_delivery_(std::move(on_delivery)),
      slots_(shape_.frames + kMostOpenTrains) {
  for (unsigned slot = slots_.size(); slot-- > 0;) free_.push_back(slot);
}

std::size_t FrameIntake::slot_bytes(const Shape& shape) {
  const std::size_t frame = shape.frame_bytes();
  return frame * std::clamp<std::size_t>(kSlotBytes / frame, 1, shape.frames);
}

void FrameIntake::set_windows(std::vector<Demand::Window> windows) {
  const std::scoped_lock lock(mutex_);
  windows_.swap(windows);
}

FrameIntake::Queue FrameIntake::collect() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(queue_, {});
}

std::optional<Slot> FrameIntake::take_slot() {
  if (free_.empty()) return std::nullopt;
  const unsigned slot = free_.back();
  free_.pop_back();
  slots_[slot].is_free = false;
  Bytes& bytes = slots_[slot].room;
  const std::size_t most = slot_bytes(shape_);
  // The small trains of a group come and go together, and share one buffer.
  const auto trains = std::clamp<std::size_t>(kSlotBytes / most, 1, group_.trains());
  if (bytes.empty()) bytes = Bytes::allocate(most * trains);
  return Slot{bytes.span().first(std::min(most, bytes.size())), slot};
}

void FrameIntake::give_back(Slot slot) {
  check(slot.number < slots_.size() && !std::exchange(slots_[slot.number].is_free, true),
        "a slot has one owner at a time");
  free_.push_back(slot.number);
}

// The frames keep their part of the slot's buffer, and the slot goes on with the rest.
void FrameIntake::commit(Slot slot, TrainId train, unsigned first_frame, unsigned frames) {
  const std::size_t size = shape_.frame_bytes();
  check(frames * size <= slot.bytes.size(), "committed frames lie in their slot");
  give_back(slot);
  OpenTrain* const state = open_for(train, std::uint64_t{first_frame} + frames);
  if (state == nullptr) return;
  Bytes& room = slots_[slot.number].room;
  for (unsigned i = 0; i < frames; ++i) {
    ReadFrame frame{room.slice(i * size, size), slot.cell, slot.mode};
    if (frame.cell) *frame.cell += i;
    state->add(first_frame + i, std::move(frame));
  }
  const std::size_t used = frames * size;
  room = used == room.size() ? Bytes{} : room.slice(used, room.size() - used);
  if (state->frames.size() == state->expected) deliver(train, ReadTrain::Outcome::whole);
}

void FrameIntake::lend(std::shared_ptr<const LentFrame> frame, TrainId train, unsigned position,
                       std::optional<std::uint16_t> cell, GainMode mode) {
  OpenTrain* const state = open_for(train, std::uint64_t{position} + 1);
  if (state == nullptr) return;
  state->add(position, {.cell = cell, .mode = mode, .loan = std::move(frame)});
  if (state->frames.size() == state->expected) deliver(train, ReadTrain::Outcome::whole);
}

FrameIntake::OpenTrain* FrameIntake::open_for(TrainId train, std::uint64_t frames) {
  OpenTrain& state = open(train);
  if (frames <= state.expected) return &state;
  fail_train(train, fmt::format("delivered more than {} frames", state.expected));
  return nullptr;
}

// Frames that come twice count once.
void FrameIntake::OpenTrain::add(unsigned position, ReadFrame frame) {
  if (position > frames.size()) {
    early.try_emplace(position, std::move(frame));
  } else if (position == frames.size()) {
    frames.push_back(std::move(frame));
    while (auto next = early.extract(frames.size())) frames.push_back(std::move(next.mapped()));
  }
}

void FrameIntake::expect_frames(TrainId train, unsigned frames) {
  OpenTrain& state = open(train);
  if (frames == 0 || frames > shape_.frames) {
    return fail_train(train, other_frame_count(shape_, frames, shape_.frames));
  }
  if (!state.frames.empty() || !state.early.empty()) {
    return fail_train(train, "gave its number of frames after the first of them");
  }
  state.expected = frames;
}

void FrameIntake::fail_train(TrainId train, const ReadoutFault& fault) {
  deliver(train, ReadTrain::Outcome::failed, fault);
}

void FrameIntake::skip_train(TrainId train) { deliver(train, ReadTrain::Outcome::skipped); }

void FrameIntake::forget_train(TrainId train) {
  std::erase_if(open_, [train](const OpenTrain& it) { return it.id == train; });
}

FrameIntake::OpenTrain& FrameIntake::open(TrainId train) {
  const auto found = std::ranges::find(open_, train, &OpenTrain::id);
  if (found != open_.end()) return *found;
  if (open_.size() == kMostOpenTrains) {
    const OpenTrain& oldest = open_.front();
    fail_train(oldest.id, fmt::format("never delivered frame {}", oldest.frames.size()));
  }
  OpenTrain& begun = open_.emplace_back(OpenTrain{.id = train, .expected = shape_.frames});
  const std::scoped_lock lock(mutex_);
  const auto window =
      std::ranges::find_if(windows_, [&](const auto& it) { return it.contains(train); });
  if (window != windows_.end()) begun.run = window->run;
  return begun;
}

void FrameIntake::deliver(TrainId train, ReadTrain::Outcome outcome, const ReadoutFault& fault) {
  OpenTrain& state = open(train);
  FramePattern pattern{state.expected};
  for (const ReadFrame& frame : state.frames) {
    if (frame.cell) pattern.cells.push_back(*frame.cell);
  }
  if (pattern.cells.size() != pattern.frames) pattern.cells.clear();
  const GainMode mode = state.frames.empty() ? GainMode{} : state.frames.back().mode;
  ReadTrain delivery{.outcome = outcome,
                     .train = train,
                     .run = state.run,
                     .frames = std::move(state.frames),
                     .fault = fault,
                     .sighting = state.sighting,
                     .mode = mode,
                     .pattern = std::move(pattern),
                     .previous = std::exchange(previous_, train)};
  const bool can_wait = state.run && !group_.ends_with(train);
  forget_train(train);
  {
    const std::scoped_lock lock(mutex_);
    // If the front-end's thread hangs, the newest trains wait for it.
    if (queue_.size() == most_queued_ + kMostOpenTrains) queue_.pop_front();
    queue_.push_back(std::move(delivery));
  }
  if (!can_wait) on_delivery_();
}

}  // namespace trainline
