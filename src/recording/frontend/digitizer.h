#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "catalog/catalog.h"
#include "frontend/fragment_buffer.h"
#include "frontend/reference_loader.h"
#include "sources/source.h"

namespace trainline {

// Reads each run's trains from the source into the buffer as the clock triggers them. It never
// waits for room, and it finds only trains that are younger than both the buffer and this process.
class Digitizer {
 public:
  // A train has been read out, or has failed to be.
  using Finished = std::function<void(TrainKey)>;

  Digitizer(Host& host, const DetectorConfig& detector, Source& source, const Catalog& catalog,
            const ReferenceLoader& references, FragmentBuffer& buffer, Finished finished);

  // Starts the next readout if it is due. Returns the time until the next trigger.
  Duration advance();

  // Whether the train's moment has passed, so that it is either in the buffer or never will be.
  [[nodiscard]] bool has_passed(TrainKey train) const;
  // No run's train up to this one is still to be read out.
  [[nodiscard]] TrainId read_through() const { return read_through_; }

  // Its readouts begin so late that trains will soon leave the detector unread.
  [[nodiscard]] bool behind() const { return lag_ > 1 && lag_ * 5 > buffer_.slots() * 2; }
  // A builder says that most front-ends are pressed.
  void note_overload() { overloaded_at_ = host_.now(); }
  // It has lately skipped trains, as they all do.
  [[nodiscard]] bool shedding() const;

  [[nodiscard]] std::uint64_t trains_read() const { return trains_read_; }
  [[nodiscard]] std::uint64_t packed_bytes() const { return packed_bytes_; }
  [[nodiscard]] std::uint64_t bad_readouts() const { return bad_readouts_; }
  // Sentences on what has lately gone wrong.
  [[nodiscard]] std::vector<std::string> warnings();
  [[nodiscard]] bool stalled();

 private:
  struct Job;

  std::optional<TrainKey> next_due(TrainId newest);
  void start(TrainKey train);
  void finish(Job& job);

  Host& host_;
  const DetectorConfig& detector_;
  Source& source_;
  const Catalog& catalog_;
  const ReferenceLoader& references_;
  FragmentBuffer& buffer_;
  Finished finished_;
  TrainId born_;                   // The newest train at start-up.
  std::map<RunId, TrainId> next_;  // For each open run.
  TrainId read_through_{};
  std::optional<TrainKey> reading_;
  Instant reading_since_{};
  std::uint64_t lag_ = 0;  // Of the last readout, in trains.
  Instant behind_at_{};
  Instant overloaded_at_{};
  Instant shed_at_{};
  TrainId shed_before_{};
  std::uint64_t trains_read_ = 0;
  std::uint64_t packed_bytes_ = 0;  // Of the trains read.
  std::uint64_t bad_readouts_ = 0;
  std::string last_fault_;
  Instant last_fault_at_{};
};

}  // namespace trainline
