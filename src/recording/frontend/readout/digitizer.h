#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <set>
#include <string>

#include "catalog/catalog.h"
#include "frontend/dispatch/block_cutter.h"
#include "frontend/dispatch/fragment_buffer.h"
#include "frontend/readout/encoding_queue.h"
#include "frontend/readout/frame_intake.h"
#include "frontend/readout/id_order.h"
#include "frontend/readout/live_samples.h"
#include "frontend/readout/module_recipes.h"
#include "frontend/readout/probation.h"
#include "frontend/readout/series_intake.h"
#include "frontend/readout/step_record.h"
#include "protocol/hall_clock.h"

namespace trainline {

// A module's source, and the way from its thread to the front-end's.
struct Feed {
  std::unique_ptr<Source> source;
  // Has the front-end's thread run a task, later. Any thread may call it.
  std::function<void(std::function<void()>)> post;
};

// Stands between the detector's source and the buffer. It tells the source which trains the open
// runs want, checks those that it delivers, has them encoded, and hands each to the cutter under
// its run. It also knows why a train did not come.
class Digitizer {
 public:
  Digitizer(Host& host, const DetectorConfig& detector, Duration patience, Feed feed,
            const Catalog& catalog, ModuleRecipes& recipes, FragmentBuffer& buffer,
            BlockCutter& cutter);

  // Returns the time until it is next needed.
  Duration advance();
  void on_peek(NodeId builder, const Peek& peek);
  void on_beat(unsigned control, const ControlBeat& beat) { clock_.hear(control, beat); }
  void on_finding(const StepFinding& finding);
  void on_verdict(const Verdict& verdict) { probation_.on_verdict(verdict, detector_.beat.step); }
  // A builder asks for these trains, which may not be in the buffer.
  void on_claim(TrainKey block);

  // Why a train is not in the buffer, once its moment has passed and it never will be.
  [[nodiscard]] std::optional<WhyGone> why_passed(TrainKey train) const;
  // They have been read out, and are on their way to the buffer.
  [[nodiscard]] std::set<TrainKey> on_their_way() const;
  // Why a train that has passed is not in the buffer.
  [[nodiscard]] ReadoutFault why_absent(TrainKey train) const;
  // The trains that came while this front-end was up, but had yet to hear of their run.
  [[nodiscard]] std::vector<TrainSpan> unannounced() const;
  // The same for each train that is overdue and has no verdict, if nobody has asked for it.
  [[nodiscard]] std::vector<std::pair<TrainId, ReadoutFault>> absent_trains();
  [[nodiscard]] WhyGone account_of(const ReadoutFault& fault) const;
  // No run's train up to this one is still to be read out.
  [[nodiscard]] TrainId read_through() const { return read_through_; }

  // These two are empty unless the detector gives its own train IDs.
  [[nodiscard]] std::optional<Sending> sending() const;
  [[nodiscard]] std::map<RunId, RunProgress> progress() const;
  // Null unless the detector sends series.
  [[nodiscard]] const SeriesIntake* series() const { return series_ ? &*series_ : nullptr; }
  // Why its trains cannot be recorded. Empty if it knows of nothing.
  [[nodiscard]] std::string complaint();
  [[nodiscard]] SourceFigures source_figures() { return source_->figures(); }

  // These three are as in SourceState.
  [[nodiscard]] bool behind() const { return state_.behind; }
  [[nodiscard]] bool shedding() const { return state_.shedding; }
  [[nodiscard]] bool stalled() const { return state_.stalled; }
  [[nodiscard]] bool has_backlog() const { return state_.has_backlog || state_.behind; }
  void set_taking_images(bool takes) { takes_images_ = takes; }
  // A builder says that most front-ends are pressed.
  void note_overload() { overloaded_at_ = host_.now(); }

  [[nodiscard]] std::uint64_t trains_read() const { return trains_read_; }
  [[nodiscard]] std::uint64_t encoded_bytes() const { return encoded_bytes_; }
  [[nodiscard]] std::uint64_t unjudged_trains() const { return unjudged_trains_; }
  [[nodiscard]] std::uint64_t bad_readouts() const { return bad_readouts_; }
  [[nodiscard]] double source_cpu_seconds() const { return source_->cpu_seconds(); }
  // Sentences on what has lately gone wrong.
  [[nodiscard]] std::vector<std::string> warnings();

 private:
  using ReadTrain = FrameIntake::ReadTrain;

  // A train that no run has taken.
  struct Waiting {
    Instant since;
    ReadTrain train;
    StepRecord::Entry entry;
    std::optional<EncodingQueue::Encoded>
        encoded;  // In place of its frames, if it has lost no bit.
  };

  // How this module stands with an open run.
  struct Share {
    TrainId heard_after{};      // The newest train when word of the run came.
    bool is_abandoned = false;  // A long outage had ended the run by then.
    bool has_joined = false;    // It has had the run's IDs.
    // Its IDs have since jumped, or are not the other modules'. It then gives a train only to a
    // builder that asks, until one finds it in step.
    std::optional<TrainId> left_after;
    bool has_jumped = false;      // As in Evidence.
    TrainId given_before{};       // The last train that it got from an earlier process.
    TrainId unexamined{};         // absent_trains looks at each train once,
    std::vector<TrainId> absent;  // and then only at these.

    void jump_after(TrainId train) {
      if (has_joined && left_after) return;
      left_after = train;
      has_joined = has_jumped = true;
    }
  };

  [[nodiscard]] bool has_passed(TrainKey train) const;
  void state_demand();
  Duration take_images(SeriesIntake& series);
  void greet(const Run& run);
  void follow_ids(const Run& run, Share& share);
  [[nodiscard]] bool is_on_beat(const Beat& beat, TrainId train, Instant triggered) const;
  [[nodiscard]] bool is_ours(const RunSettings& run) const;
  [[nodiscard]] TrainId newest_train() const;
  void collect();
  void take(ReadTrain delivery);
  bool is_after_interruption(const ReadTrain& delivery);
  void on_believed(ReadTrain delivery, bool is_break);
  void place_or_keep(Waiting waiting);
  void sort_waiting();
  void take_back_cut_trains();
  [[nodiscard]] bool fits(const Demand::Window& window, const ReadTrain& delivery,
                          bool is_asked_for) const;
  bool try_to_place(Waiting& waiting, std::optional<RunId> asking = std::nullopt);
  void take_into_run(TrainKey train, ReadTrain delivery, const Evidence& evidence);
  std::shared_ptr<const ModuleEncoder> encoder_for(TrainKey train, Duration waited);
  void on_encoded(TrainKey train, EncodingQueue::Encoded encoded, const Evidence& evidence);
  void on_spoiled(TrainKey train);
  void let_go_of_frames(TrainKey train, const EncodingQueue::Encoded& encoded);
  [[nodiscard]] bool was_announced_too_late(TrainKey train) const;
  void answer_peeks(const ReadTrain& delivery);
  [[nodiscard]] bool is_on_its_way(TrainKey train) const;
  [[nodiscard]] bool lacks(TrainKey train) const;
  void note_fault(TrainId train, std::string_view cause);
  void warn(TrainId train, std::string_view cause);

  Host& host_;
  const DetectorConfig& detector_;
  Duration patience_;
  const Catalog& catalog_;
  ModuleRecipes& recipes_;
  FragmentBuffer& buffer_;
  BlockCutter& cutter_;
  LiveSamples samples_;
  Demand demand_;
  HallClock clock_{host_};
  Instant born_ = host_.now();
  std::map<RunId, Share> shares_;  // Of the open runs, when the demand was stated.
  // Word of a run may come after its first trains. They use only the room that fragments leave.
  std::map<TrainId, Waiting> waiting_;
  bool may_place_ = false;  // A run has come that may take some of those.
  // Those that have gone to a run, until their verdicts. That run may have been stopped before
  // them, and the next begun.
  std::deque<Waiting> placed_;

  // For a detector that gives its own IDs.
  IdOrder ids_;
  StepRecord record_{detector_};
  Instant newest_triggered_{};  // On the source's clock.
  bool is_newest_confirmed_ = false;
  // The last train before the latest jump, and its trigger.
  std::optional<std::pair<TrainId, Instant>> jumped_from_;
  std::optional<Instant> source_born_;   // When this process began, on the source's clock.
  TrainId lowest_arrived_ = kNoHorizon;  // Since then.
  Instant believed_at_{};
  std::uint64_t trains_believed_ = 0;
  std::optional<Instant> out_of_step_at_;
  struct Arrival {
    TrainId train{};
    WallTime collected{};
    Instant awake;
  };
  std::optional<Arrival> last_arrival_;
  WallTime listening_since_;
  GainMode mode_;  // These three are as in Sending.
  FramePattern pattern_;
  std::optional<Duration> span_;
  SourceState state_;
  TrainId started_after_{};  // The last train before this process could have any.
  TrainId newest_delivered_{};
  TrainId read_through_{};
  Instant behind_at_{};
  Instant overloaded_at_{};
  std::uint64_t trains_read_ = 0;
  std::uint64_t encoded_bytes_ = 0;
  std::uint64_t unjudged_trains_ = 0;
  std::uint64_t bad_readouts_ = 0;
  std::string last_fault_;
  Instant last_fault_at_{};
  std::optional<SeriesIntake> series_;  // It takes the place of all that orders IDs.
  bool takes_images_ = true;
  Probation probation_;
  EncodingQueue encoding_;
  FrameIntake intake_;
  std::unique_ptr<Source> source_;  // Last, so that it stops before what it uses is gone.
};

}  // namespace trainline
