#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "frontend/readout/numbering.h"
#include "frontend/readout/series_intake.h"

namespace trainline {

// A module's source, and the way from its thread to the front-end's.
struct Feed {
  std::unique_ptr<Source> source;
  // Has the front-end's thread run a task, later. Any thread may call it.
  std::function<void(std::function<void()>)> post;
};

// Stands between the detector's source and the cutter. It tells the source which trains the open
// runs want, passes on those that it delivers, and knows why a train did not come.
//
//   source -> FrameIntake -> Numbering -> WaitingRoom -> TrainPacker -> BlockCutter
//
// A detector that sends series has a SeriesIntake in place of the three in the middle.
class ModuleReadout {
 public:
  ModuleReadout(Host& host, const DetectorConfig& detector, Duration patience, Feed feed,
                const Catalog& catalog, ModuleRecipes& recipes, FragmentBuffer& buffer,
                BlockCutter& cutter);

  // Returns the time until it is next needed.
  Duration advance();
  void on_peek(NodeId builder, const Peek& peek);
  void on_beat(unsigned control, const ControlBeat& beat) { clock_.hear(control, beat); }
  void on_finding(const StepFinding& finding) { numbering_->on_finding(finding); }
  void on_verdict(const Verdict& verdict) {
    packer_.probation().on_verdict(verdict, detector_.beat.step);
  }
  // A builder asks for these trains, which may not be in the buffer.
  void on_claim(TrainKey block);

  // Why a train is not in the buffer, once its moment has passed and it never will be.
  [[nodiscard]] std::optional<WhyGone> why_passed(TrainKey train) const;
  // They have been read out, and are on their way to the buffer.
  [[nodiscard]] std::set<TrainKey> on_their_way() const { return packer_.on_their_way(); }
  // Why a train that has passed is not in the buffer.
  [[nodiscard]] ReadoutFault why_absent(TrainKey train) const;
  // The trains that came while this front-end was up, but had yet to hear of their run, and those
  // that its source has shed.
  [[nodiscard]] std::vector<TrainSpan> unread() const;
  // The same for each train that is overdue and has no verdict, if nobody has asked for it.
  [[nodiscard]] std::vector<std::pair<TrainId, ReadoutFault>> absent_trains();
  [[nodiscard]] WhyGone account_of(const ReadoutFault& fault) const {
    return faults_.account_of(fault);
  }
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

  [[nodiscard]] std::uint64_t trains_read() const { return packer_.trains_read(); }
  [[nodiscard]] std::uint64_t encoded_bytes() const { return packer_.encoded_bytes(); }
  [[nodiscard]] std::uint64_t unjudged_trains() const { return packer_.unjudged_trains(); }
  [[nodiscard]] std::uint64_t bad_readouts() const { return faults_.bad_readouts(); }
  [[nodiscard]] double source_cpu_seconds() const { return source_->cpu_seconds(); }
  // Sentences on what has lately gone wrong.
  [[nodiscard]] std::vector<std::string> warnings();

 private:
  struct OpenRun {
    TrainId heard_after{};        // The newest train when word of the run came.
    bool is_abandoned = false;    // A long outage had ended the run by then.
    TrainId unexamined{};         // absent_trains looks at each train once,
    std::vector<TrainId> absent;  // and then only at these.
  };

  void state_demand();
  [[nodiscard]] bool is_ours(const RunSettings& run) const;
  Duration take_images(SeriesIntake& series);
  void collect();
  [[nodiscard]] bool has_passed(TrainKey train) const;
  [[nodiscard]] bool was_announced_too_late(TrainKey train) const;

  Host& host_;
  const DetectorConfig& detector_;
  Duration patience_;
  const Catalog& catalog_;
  FragmentBuffer& buffer_;
  BlockCutter& cutter_;
  LiveSamples samples_;
  Demand demand_;
  HallClock clock_{host_};
  std::map<RunId, OpenRun> runs_;  // When the demand was stated.
  SourceState state_;
  TrainId read_through_{};
  Instant overloaded_at_{};
  std::optional<SeriesIntake> series_;
  bool takes_images_ = true;
  ReadoutFaults faults_{host_};
  TrainPacker packer_;
  WaitingRoom waiting_room_;
  std::unique_ptr<Numbering> numbering_;
  FrameIntake intake_;
  std::unique_ptr<Source> source_;  // Last, so that it stops before what it uses is gone.
};

}  // namespace trainline
