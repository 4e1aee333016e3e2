#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "catalog/catalog.h"
#include "frontend/dispatch/fragment_buffer.h"
#include "frontend/readout/live_samples.h"
#include "frontend/readout/step_record.h"
#include "frontend/readout/train_packer.h"

namespace trainline {

// Gives each train to its run. Word of a run may come after its first trains, so those that no run
// takes wait here, in the room that fragments leave. The live view gets its samples from them.
class WaitingRoom {
 public:
  using ReadTrain = FrameIntake::ReadTrain;
  struct Train {
    ReadTrain train;
    StepRecord::Entry entry;
    bool is_irreplaceable = false;  // Its source cannot make it again.
    Instant since;                  // It has waited.
    // In place of its frames, if it has lost no bit.
    std::optional<EncodingQueue::Encoded> encoded;
  };
  // The evidence with which that run gets the train, or nothing if it must not.
  // `is_asked_for`: a builder has just claimed it.
  using Admit = std::function<std::optional<Evidence>(const Demand::Window&, const Train&,
                                                      bool is_asked_for)>;

  WaitingRoom(Host& host, const DetectorConfig& detector, const Catalog& catalog,
              const Demand& demand, FragmentBuffer& buffer, LiveSamples& samples,
              TrainPacker& packer, Admit admit);

  void add(Train waiting);
  // A run may now take some that wait. They are placed at the next of these two calls.
  void note_change() { may_place_ = true; }
  void advance();
  void advance_if_changed() {
    if (may_place_) advance();
  }
  void on_claim(TrainKey block);
  void on_peek(TrainId train);
  void let_go_of_frames(TrainKey train, const EncodingQueue::Encoded& encoded);
  void forget_all() {
    waiting_.clear();
    placed_.clear();
  }

 private:
  void take_back_cut_trains();
  bool try_to_place(Train& waiting, std::optional<RunId> asking = std::nullopt);
  void answer_peeks(const ReadTrain& delivery);

  Host& host_;
  const DetectorConfig& detector_;
  const Catalog& catalog_;
  const Demand& demand_;
  FragmentBuffer& buffer_;
  LiveSamples& samples_;
  TrainPacker& packer_;
  Admit admit_;
  std::map<TrainId, Train> waiting_;
  bool may_place_ = false;
  // Irreplaceable trains that have gone to a run, until their verdicts. That run may have been
  // stopped before them, and the next begun.
  std::deque<Train> placed_;
};

}  // namespace trainline
