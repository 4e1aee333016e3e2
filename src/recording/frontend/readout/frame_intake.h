#pragma once

#include <boost/container/deque.hpp>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "config/config.h"
#include "frontend/readout/readout_group.h"
#include "processing/module/module_encoder.h"
#include "sources/source.h"

namespace trainline {

// Puts each train's frames in order on the source's thread, and queues the finished train for the
// front-end's thread. It changes no pixel and copies none.
class FrameIntake final : public Intake {
 public:
  struct ReadTrain {
    enum class Outcome : std::uint8_t { whole, failed, skipped };
    Outcome outcome{};
    TrainId train{};
    std::optional<RunId> run;       // Whose window held the train when it began.
    std::vector<ReadFrame> frames;  // Of a failed train, those before the first that is missing.
    ReadoutFault fault;             // Of a failure.
    Sighting sighting;
    GainMode mode;  // These two are as in Sending.
    FramePattern pattern;
    std::optional<TrainId> previous;  // Delivered before it, with no interruption between them.
    bool may_hide_pause = false;      // See Probation.
  };

  // A std::deque would allocate for each train.
  using Queue =
      boost::container::deque<ReadTrain, void,
                              boost::container::deque_options_t<boost::container::block_size<32>>>;

  // `on_delivery` is called on the source's thread. Within a run it is called only for the last
  // train of each ReadoutGroup, so the front-end must also collect once in each group's time.
  FrameIntake(const DetectorConfig& detector, std::function<void()> on_delivery);

  static std::size_t slot_bytes(const Shape& shape);

  // For the front-end's thread.
  // A train belongs to the first that has it.
  void set_windows(std::vector<Demand::Window> windows);
  Queue collect();

  std::optional<Slot> take_slot() override;
  void give_back(Slot slot) override;
  void commit(Slot slot, TrainId train, unsigned first_frame, unsigned frames) override;
  void lend(std::shared_ptr<const LentFrame> frame, TrainId train, unsigned position,
            std::optional<std::uint16_t> cell, GainMode mode) override;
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
  struct SlotState {
    Bytes room;  // What committed frames have left of its buffer.
    bool is_free = true;
  };
  // A source that begins another train gives up on the oldest.
  static constexpr std::size_t kMostOpenTrains = 4;
  struct OpenTrain {
    TrainId id{};
    std::optional<RunId> run;
    std::vector<ReadFrame> frames;
    std::map<unsigned, ReadFrame> early;  // By position. They wait for those before them.
    Sighting sighting;
    unsigned expected = 0;  // Frames.

    void add(unsigned position, ReadFrame frame);
  };

  OpenTrain& open(TrainId train);
  // Null if the train has fewer frames. It has then failed.
  OpenTrain* open_for(TrainId train, std::uint64_t frames);
  void deliver(TrainId train, ReadTrain::Outcome outcome, const ReadoutFault& fault = {});

  const Shape shape_;
  const std::size_t most_queued_;
  const ReadoutGroup group_;
  const std::function<void()> on_delivery_;

  // The source's.
  std::vector<SlotState> slots_;
  std::vector<unsigned> free_;   // The last one freed is used first.
  std::vector<OpenTrain> open_;  // In the order in which they were begun.
  std::optional<TrainId> previous_;

  std::mutex mutex_;  // Guards the rest.
  std::vector<Demand::Window> windows_;
  Queue queue_;
};

}  // namespace trainline
