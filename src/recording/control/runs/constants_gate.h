#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/runs/constants_reach.h"
#include "control/runs/report_age.h"

namespace trainline {

// Frames that were stored less their offsets are only as safe as those constants. So no verdict
// that saves a train gets past this gate while they are below the floor. Whoever proposed it
// repeats it, and the placer meanwhile has the constants copied to the nodes that work.
//
// Each control node goes by what it hears itself. Proposers take the control nodes in turn, so one
// that is cut off from storage holds up no train for long.
class ConstantsGate {
 public:
  ConstantsGate(Host& host, const Config& config, const Catalog& catalog, const HallView& view)
      : host_(host), config_(config), catalog_(catalog), reach_(catalog, view) {}

  void on_report(unsigned node, const Report& report) {
    ages_[node].note(host_.now(), report.uptime);
  }
  // Takes out the verdicts that must wait. Those that an operator has given up are made losses.
  void screen(std::vector<Command>& commands);
  // What the run's trains have been held up for, if that has lasted.
  std::optional<std::string> wait_of(const Run& run);

 private:
  enum class Passage : std::uint8_t { free, barred, hopeless };

  Passage passage_of(const Run& run);
  std::optional<ConstantsReach::Shortfall> shortfall_of(const Run& run);

  Host& host_;
  const Config& config_;
  const Catalog& catalog_;
  ConstantsReach reach_;
  std::map<unsigned, ReportAge> ages_;  // By storage node.
  std::map<RunId, Instant> barred_since_;
};

}  // namespace trainline
