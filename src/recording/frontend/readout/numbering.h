#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "frontend/readout/waiting_room.h"
#include "protocol/hall_clock.h"
#include "protocol/messages/frontend_report.h"

namespace trainline {

// All that depends on where a module's train IDs come from: the hall's clock (ClockNumbering), or
// the detector (DetectorNumbering). The defaults are for IDs that cannot be wrong.
class Numbering {
 public:
  using ReadTrain = FrameIntake::ReadTrain;
  // Of the ModuleReadout, which outlives it.
  struct Parts {
    Host& host;
    const DetectorConfig& detector;
    const Catalog& catalog;
    const Demand& demand;
    const SourceState& source;
    HallClock& clock;
    FragmentBuffer& buffer;
    BlockCutter& cutter;
    ReadoutFaults& faults;
    TrainPacker& packer;
    WaitingRoom& waiting_room;
  };

  virtual ~Numbering() = default;

  // Hands the train to the WaitingRoom once it is believed.
  virtual void take(ReadTrain delivery) = 0;
  virtual void advance() {}
  // As WaitingRoom::Admit.
  [[nodiscard]] virtual std::optional<Evidence> admit(const Demand::Window& window,
                                                      const WaitingRoom::Train& train,
                                                      bool is_asked_for) const = 0;
  // Word of the run has just come. `is_wanted`: it will be in the demand.
  virtual void on_opened(const Run& /*run*/, bool /*is_wanted*/) {}
  virtual void on_closed(RunId /*run*/) {}
  virtual void on_finding(const StepFinding& /*finding*/) {}

  [[nodiscard]] virtual TrainId newest_triggered() const = 0;
  [[nodiscard]] virtual TrainId newest_delivered() const = 0;
  // The last train before this process could have any.
  [[nodiscard]] virtual TrainId started_after() const = 0;
  // The module no longer has the run's IDs.
  [[nodiscard]] virtual bool has_left(RunId /*run*/) const { return false; }

  // Whether a train of a run in the demand can no longer come.
  [[nodiscard]] virtual bool has_passed(TrainKey train, TrainId read_through) const = 0;
  // Why it did not come, if the trains around it show that. Otherwise what is likeliest.
  [[nodiscard]] virtual std::optional<ReadoutFault> shown_fault(TrainId /*train*/) const {
    return std::nullopt;
  }
  [[nodiscard]] virtual ReadoutFault likely_fault(TrainKey /*train*/) const {
    return {Reason::not_read_out};
  }

  // These are as in ModuleReadout. The complaint completes "The detector ...".
  [[nodiscard]] virtual std::optional<Sending> sending() const { return std::nullopt; }
  [[nodiscard]] virtual std::map<RunId, RunProgress> progress() const { return {}; }
  [[nodiscard]] virtual std::string complaint() const { return {}; }
  [[nodiscard]] virtual std::vector<std::string> warnings() const { return {}; }
};

}  // namespace trainline
