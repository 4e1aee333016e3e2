#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <set>
#include <string>

#include "catalog/catalog.h"
#include "frontend/fragment_buffer.h"
#include "frontend/id_check.h"
#include "frontend/live_samples.h"
#include "frontend/packing_intake.h"
#include "frontend/reference_loader.h"

namespace trainline {

// A module's source, and the way from its thread to the front-end's.
struct Feed {
  std::unique_ptr<Source> source;
  // Has the front-end's thread run a task, later. Any thread may call it.
  std::function<void(std::function<void()>)> post;
};

// Stands between the detector's source and the buffer. It tells the source which trains the open
// runs want, checks those that it delivers, and buffers each under its run. It also knows why a
// train did not come.
class Digitizer {
 public:
  // A train has been read out, or has failed to be.
  using Finished = std::function<void(TrainKey)>;

  Digitizer(Host& host, const DetectorConfig& detector, Feed feed, const Catalog& catalog,
            const ReferenceLoader& references, FragmentBuffer& buffer, Finished finished);

  // Returns the time until it is next needed.
  Duration advance();
  void on_peek(NodeId builder, const Peek& peek);
  void on_ruling(const IdRuling& ruling);

  // Whether the train's moment has passed, so that it is either in the buffer or never will be.
  [[nodiscard]] bool has_passed(TrainKey train) const;
  // Why such a train is not.
  [[nodiscard]] ReadoutFault why_absent(TrainKey train) const;
  // The trains that came while this front-end was up, but had yet to hear of their run.
  [[nodiscard]] std::vector<TrainSpan> unannounced() const;
  // The same for each train that is overdue and has no verdict, if nobody has asked for it.
  [[nodiscard]] std::vector<std::pair<TrainId, ReadoutFault>> absent_trains() const;
  void drop(TrainKey train, const ReadoutFault& fault);
  [[nodiscard]] std::string detail_of(const ReadoutFault& fault) const;
  // No run's train up to this one is still to be read out.
  [[nodiscard]] TrainId read_through() const { return read_through_; }

  // Nothing unless the detector gives its own train IDs.
  [[nodiscard]] std::optional<Timing> timing() const;
  [[nodiscard]] const IdStanding& standing() const { return ids_.standing(); }
  // Why its trains cannot be recorded. Empty if it knows of nothing.
  [[nodiscard]] std::string complaint();
  [[nodiscard]] SourceFigures source_figures() { return source_->figures(); }

  // These three are as in SourceState.
  [[nodiscard]] bool behind() const { return state_.behind; }
  [[nodiscard]] bool shedding() const { return state_.shedding; }
  [[nodiscard]] bool stalled() const { return state_.stalled; }
  // A builder says that most front-ends are pressed.
  void note_overload() { overloaded_at_ = host_.now(); }

  [[nodiscard]] std::uint64_t trains_read() const { return trains_read_; }
  [[nodiscard]] std::uint64_t packed_bytes() const { return packed_bytes_; }
  [[nodiscard]] std::uint64_t bad_readouts() const { return bad_readouts_; }
  [[nodiscard]] double source_cpu_seconds() const { return source_->cpu_seconds(); }
  // Sentences on what has lately gone wrong.
  [[nodiscard]] std::vector<std::string> warnings();

 private:
  using PackedTrain = PackingIntake::PackedTrain;

  void state_demand();
  void collect();
  void take(PackedTrain delivery);
  void follow_id(PackedTrain delivery);
  bool is_after_interruption(const PackedTrain& delivery);
  void sort_waiting();
  void take_back_cut_trains();
  [[nodiscard]] bool may_follow_short_pause(const PackedTrain& delivery) const;
  [[nodiscard]] bool is_in_time(const Run& run, const Anchor& arrival, bool is_urgent) const;
  [[nodiscard]] bool is_asked_for(TrainKey train) const;
  [[nodiscard]] bool fits(const Demand::Window& window, const PackedTrain& delivery,
                          bool is_urgent) const;
  [[nodiscard]] std::ptrdiff_t trains_to_be_overtaken() const;
  bool try_to_place(PackedTrain& delivery, bool is_urgent);
  bool repack_for(const Run& run, PackedTrain& delivery) const;
  void take_into_run(TrainKey train, PackedTrain delivery);
  void sort_strays();
  void answer_peeks(const PackedTrain& delivery);
  [[nodiscard]] bool lacks(TrainKey train) const;
  void note_fault(TrainId train, std::string_view cause);
  void warn(TrainId train, std::string_view cause);

  Host& host_;
  const DetectorConfig& detector_;
  const Catalog& catalog_;
  const ReferenceLoader& references_;
  FragmentBuffer& buffer_;
  Finished finished_;
  LiveSamples samples_;
  Demand demand_;
  // The open ones, when the demand was stated, and when word of each first came.
  std::map<RunId, WallTime> known_runs_;
  WallTime started_ = host_.wall();
  // Whole trains of no known run, oldest first. Word of a run may come after its first trains.
  std::deque<PackedTrain> strays_;
  // For a detector that gives its own IDs, which takes the place of the strays: trains wait here,
  // oldest first, until the catalog knows both their run and that their time has come.
  std::deque<std::pair<Instant, PackedTrain>> waiting_;
  // Those that have gone to a run, until their verdicts. That run may have been stopped before
  // them, and the next begun.
  std::deque<PackedTrain> placed_;
  IdCheck ids_;
  struct Arrival {
    TrainId train{};
    WallTime collected{};
    Instant awake;
  };
  std::optional<Arrival> last_arrival_;
  WallTime listening_since_;
  GainMode mode_;  // These two are as in Timing.
  FramePattern pattern_;
  std::map<RunId, TrainId> newest_by_run_;
  std::map<RunId, Anchor> last_in_time_;  // The arrival of each run's newest train that was.
  SourceState state_;
  TrainId newest_delivered_{};
  TrainId read_through_{};
  Instant behind_at_{};
  Instant overloaded_at_{};
  std::uint64_t trains_read_ = 0;
  std::uint64_t packed_bytes_ = 0;  // Of the trains read.
  std::uint64_t bad_readouts_ = 0;
  std::string last_fault_;
  Instant last_fault_at_{};
  PackingIntake intake_;
  std::unique_ptr<Source> source_;  // Last, so that it stops before what it uses is gone.
};

}  // namespace trainline
