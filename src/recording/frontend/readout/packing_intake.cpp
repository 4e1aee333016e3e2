#include "frontend/readout/packing_intake.h"

#include <fmt/core.h>

#include <algorithm>

#include "sources/burst.h"

namespace trainline {
namespace {

// A slot is filled and packed in cache. Small frames share one, to save calls.
constexpr std::size_t kSlotBytes = 128 << 10;
// A source that begins another train gives up on the oldest.
constexpr std::size_t kMostOpenTrains = 4;

}  // namespace

PackingIntake::PackingIntake(const DetectorConfig& detector, unsigned module,
                             std::function<void()> on_delivery)
    : shape_(detector.shape),
      module_(module),
      most_queued_(detector.most_slots()),
      group_(detector),
      on_delivery_(std::move(on_delivery)),
      slots_(shape_.frames + kMostOpenTrains) {
  for (unsigned slot = slots_.size(); slot-- > 0;) free_.push_back(slot);
}

void PackingIntake::set_plans(std::vector<Plan> plans) {
  const std::scoped_lock lock(mutex_);
  plans_.swap(plans);
}

std::deque<PackingIntake::PackedTrain> PackingIntake::collect() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(queue_, {});
}

std::optional<Slot> PackingIntake::take_slot() {
  while (free_.empty() && !open_.empty()) give_up_on_oldest();
  if (free_.empty()) return std::nullopt;
  const unsigned slot = free_.back();
  free_.pop_back();
  move_slot(slot, SlotPhase::free, SlotPhase::with_source);
  Bytes& bytes = slots_[slot].bytes;
  if (bytes.empty()) {
    const std::size_t frame = shape_.frame_bytes();
    bytes = Bytes::allocate(frame * std::clamp<std::size_t>(kSlotBytes / frame, 1, shape_.frames));
  }
  return Slot{bytes.span(), slot};
}

void PackingIntake::give_back(Slot slot) {
  move_slot(slot.number, SlotPhase::with_source, SlotPhase::free);
}

void PackingIntake::commit(Slot slot, TrainId train, unsigned first_frame, unsigned frames) {
  check(frames * shape_.frame_bytes() <= slot.bytes.size(), "committed frames lie in their slot");
  OpenTrain& state = open(train);
  if (std::uint64_t{first_frame} + frames > state.pattern.frames) {
    give_back(slot);
    return fail_train(train, fmt::format("delivered more than {} frames", state.pattern.frames));
  }
  // Frames that come twice count once.
  if (frames == 0 || first_frame < state.packer.frames() ||
      !state.early.try_emplace(first_frame, Frames{slot.number, frames, slot.cell, slot.mode})
           .second) {
    return give_back(slot);
  }
  move_slot(slot.number, SlotPhase::with_source, SlotPhase::committed);
  pack_what_is_next(state);
  if (state.packer.frames() == state.pattern.frames) deliver(train, PackedTrain::Outcome::whole);
}

void PackingIntake::expect_frames(TrainId train, unsigned frames) {
  OpenTrain& state = open(train);
  if (frames == 0 || frames > shape_.frames) {
    return fail_train(train, other_frame_count(shape_, frames, shape_.frames));
  }
  if (state.packer.frames() != 0 || !state.early.empty()) {
    return fail_train(train, "gave its number of frames after the first of them");
  }
  state.pattern.frames = frames;
}

void PackingIntake::fail_train(TrainId train, const ReadoutFault& fault) {
  deliver(train, PackedTrain::Outcome::failed, fault);
}

void PackingIntake::skip_train(TrainId train) { deliver(train, PackedTrain::Outcome::skipped); }

void PackingIntake::forget_train(TrainId train) {
  const auto entry = open_.extract(train);
  if (!entry) return;
  const OpenTrain& state = entry.mapped();
  for (const auto& [first, frames] : state.early) {
    move_slot(frames.slot, SlotPhase::committed, SlotPhase::free);
  }
  if (state.previous) move_slot(*state.previous, SlotPhase::committed, SlotPhase::free);
}

PackingIntake::OpenTrain& PackingIntake::open(TrainId train) {
  if (const auto found = open_.find(train); found != open_.end()) return found->second;
  if (open_.size() == kMostOpenTrains) give_up_on_oldest();
  std::optional<RunId> run;
  PackingReference reference;
  {
    const std::scoped_lock lock(mutex_);
    const auto plan =
        std::ranges::find_if(plans_, [&](const Plan& it) { return it.window.contains(train); });
    if (plan != plans_.end())
      std::tie(run, reference) = std::tie(plan->window.run, plan->reference);
  }
  FragmentPacker packer({{{}, train}, module_, shape_}, std::move(reference));
  OpenTrain begun{.run = run,
                  .packer = std::move(packer),
                  .order = trains_begun_++,
                  .pattern = {shape_.frames}};
  return open_.emplace(train, std::move(begun)).first->second;
}

void PackingIntake::pack_what_is_next(OpenTrain& train) {
  const std::size_t size = shape_.frame_bytes();
  while (auto next = train.early.extract(train.packer.frames())) {
    const auto [slot, count, cell, mode] = next.mapped();
    train.mode = mode;
    for (unsigned i = 0; i < count; ++i) {
      train.packer.add(slots_[slot].bytes.span().subspan(i * size, size),
                       cell ? std::optional<std::uint16_t>(*cell + i) : std::nullopt, mode);
      if (cell) train.pattern.cells.push_back(*cell + i);
    }
    if (const std::optional<unsigned> previous = std::exchange(train.previous, slot)) {
      move_slot(*previous, SlotPhase::committed, SlotPhase::free);
    }
  }
}

void PackingIntake::give_up_on_oldest() {
  const auto oldest =
      std::ranges::min_element(open_, {}, [](const auto& entry) { return entry.second.order; });
  fail_train(oldest->first,
             fmt::format("never delivered frame {}", oldest->second.packer.frames()));
}

void PackingIntake::deliver(TrainId train, PackedTrain::Outcome outcome,
                            const ReadoutFault& fault) {
  OpenTrain& state = open(train);
  if (state.pattern.cells.size() != state.pattern.frames) state.pattern.cells.clear();
  PackedTrain delivery{.outcome = outcome,
                       .train = train,
                       .run = state.run,
                       .stream = state.packer.finish(),
                       .fault = fault,
                       .sighting = state.sighting,
                       .mode = state.mode,
                       .pattern = std::move(state.pattern),
                       .previous = std::exchange(previous_, train),
                       .reference = state.packer.reference()};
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

void PackingIntake::move_slot(unsigned slot, SlotPhase from, SlotPhase to) {
  check(slot < slots_.size() && slots_[slot].phase == from, "a slot has one owner at a time");
  slots_[slot].phase = to;
  if (to == SlotPhase::free) free_.push_back(slot);
}

}  // namespace trainline
