#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <set>

#include "catalog/catalog.h"
#include "frontend/dispatch/block_cutter.h"
#include "frontend/dispatch/fragment_buffer.h"
#include "frontend/readout/encoding_queue.h"
#include "frontend/readout/frame_intake.h"
#include "frontend/readout/module_recipes.h"
#include "frontend/readout/probation.h"
#include "frontend/readout/readout_faults.h"

namespace trainline {

// Checks each train against its run's settings and has it encoded. The cutter then gets the train,
// or a gap with the reason.
class TrainPacker {
 public:
  using ReadTrain = FrameIntake::ReadTrain;
  struct Hooks {
    // The train's frames can be restored from this.
    std::function<void(TrainKey, const EncodingQueue::Encoded&)> encoded_without_loss;
    std::function<bool(TrainKey)> was_announced_too_late;
  };

  TrainPacker(Host& host, const DetectorConfig& detector, const Catalog& catalog,
              ModuleRecipes& recipes, FragmentBuffer& buffer, BlockCutter& cutter,
              ReadoutFaults& faults, Hooks hooks);

  void add(TrainKey train, ReadTrain delivery, const Evidence& evidence);
  // Begins on the trains that have been added.
  void run() { encoding_.run(); }
  // The source is behind the beam.
  void note_behind() { behind_at_ = host_.now(); }
  [[nodiscard]] Probation& probation() { return probation_; }

  // Its run could still use it.
  [[nodiscard]] bool lacks(TrainKey train) const;
  // It has been added, and the cutter has yet to get it.
  [[nodiscard]] bool is_on_its_way(TrainKey train) const;
  [[nodiscard]] std::set<TrainKey> on_their_way() const;
  [[nodiscard]] std::size_t trains_to_encode() const { return encoding_.trains().size(); }

  [[nodiscard]] std::uint64_t trains_read() const { return trains_read_; }
  [[nodiscard]] std::uint64_t encoded_bytes() const { return encoded_bytes_; }
  [[nodiscard]] std::uint64_t unjudged_trains() const { return unjudged_trains_; }

 private:
  std::shared_ptr<const ModuleEncoder> encoder_for(TrainKey train, Duration waited);
  void on_encoded(TrainKey train, EncodingQueue::Encoded encoded, const Evidence& evidence);
  void on_spoiled(TrainKey train);

  Host& host_;
  const DetectorConfig& detector_;
  const Catalog& catalog_;
  ModuleRecipes& recipes_;
  FragmentBuffer& buffer_;
  BlockCutter& cutter_;
  ReadoutFaults& faults_;
  Hooks hooks_;
  Instant behind_at_{};
  std::uint64_t trains_read_ = 0;
  std::uint64_t encoded_bytes_ = 0;
  std::uint64_t unjudged_trains_ = 0;
  Probation probation_;
  EncodingQueue encoding_;
};

}  // namespace trainline
