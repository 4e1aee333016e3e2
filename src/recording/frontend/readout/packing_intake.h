#pragma once

#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "config/config.h"
#include "frontend/readout/readout_group.h"
#include "processing/packing/packing.h"
#include "sources/source.h"

namespace trainline {

// Packs frames on the source's thread, while they are in its cache, and queues each finished train
// for the front-end's thread.
class PackingIntake final : public Intake {
 public:
  // A run's trains, and what to pack them against.
  struct Plan {
    Demand::Window window;
    PackingReference reference;
  };
  struct PackedTrain {
    enum class Outcome : std::uint8_t { whole, failed, skipped };
    Outcome outcome{};
    TrainId train{};
    std::optional<RunId> run;  // Whose window held the train when it began.
    PackedStream stream;       // Of a failed train, the frames before the first that is missing.
    ReadoutFault fault;        // Of a failure.
    Sighting sighting;
    GainMode mode;  // These two are as in Sending.
    FramePattern pattern;
    std::optional<TrainId> previous;  // Delivered before it, with no interruption between them.
    PackingReference reference;       // That run's.
  };

  // `on_delivery` is called on the source's thread. Within a run it is called only for the last
  // train of each ReadoutGroup, so the front-end must also collect once in each group's time.
  PackingIntake(const DetectorConfig& detector, unsigned module, std::function<void()> on_delivery);

  // For the front-end's thread.
  void set_plans(std::vector<Plan> plans);
  std::deque<PackedTrain> collect();

  std::optional<Slot> take_slot() override;
  void give_back(Slot slot) override;
  void commit(Slot slot, TrainId train, unsigned first_frame, unsigned frames) override;
  void begin_train(TrainId train) override { open(train); }
  void expect_frames(TrainId train, unsigned frames) override;
  using Intake::fail_train;
  void fail_train(TrainId train, const ReadoutFault& fault) override;
  void describe_train(TrainId train, const Sighting& sighting) override {
    open(train).sighting = sighting;
  }
  void forget_train(TrainId train) override;
  void note_interruption() override { previous_.reset(); }
  void skip_train(TrainId train) override;

 private:
  enum class SlotPhase : std::uint8_t { free, with_source, committed };
  struct SlotState {
    Bytes bytes;
    SlotPhase phase = SlotPhase::free;
  };
  struct Frames {
    unsigned slot = 0;
    unsigned count = 0;
    std::optional<std::uint16_t> cell;
    GainMode mode;
  };
  struct OpenTrain {
    std::optional<RunId> run;
    FragmentPacker packer;
    std::uint64_t order = 0;           // In which trains were begun.
    std::map<unsigned, Frames> early;  // By first frame. They wait for those before them.
    std::optional<unsigned> previous;  // The slot of the frame that was packed last.
    Sighting sighting;
    GainMode mode;
    FramePattern pattern;  // Its cells are those of the frames that have been packed.
  };

  OpenTrain& open(TrainId train);
  void pack_what_is_next(OpenTrain& train);
  void give_up_on_oldest();
  void deliver(TrainId train, PackedTrain::Outcome outcome, const ReadoutFault& fault = {});
  void move_slot(unsigned slot, SlotPhase from, SlotPhase to);

  const Shape shape_;
  const unsigned module_;
  const std::size_t most_queued_;
  const ReadoutGroup group_;
  const std::function<void()> on_delivery_;

  // The source's.
  std::vector<SlotState> slots_;
  std::vector<unsigned> free_;  // The last one freed, which is in cache, is used first.
  std::map<TrainId, OpenTrain> open_;
  std::uint64_t trains_begun_ = 0;
  std::optional<TrainId> previous_;

  std::mutex mutex_;  // Guards the rest. Nobody holds it while packing.
  std::vector<Plan> plans_;
  std::deque<PackedTrain> queue_;
};

}  // namespace trainline
