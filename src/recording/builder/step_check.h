#pragma once

#include <map>
#include <span>
#include <string>
#include <utility>

#include "config/detector_config.h"
#include "protocol/messages/evidence.h"

namespace trainline {

// Whether the fragments of one train are of one trigger. It is a function of their evidence alone.
//
// - A frame's train follows from its header alone (sources/). Nothing here renumbers it.
// - Two modules are in step only if that is proven: both remember a train that reached them
//   together, the witness, and their clocks agree on the time since, too closely to hide a trigger.
// - Over a pause in which the clocks could drift by a trigger, counters keep their witness only by
//   arrivals that would show one.
// - Once the clocks have disagreed, arrivals alone prove nothing. The clocks must agree again, or
//   show the same pause before the same train.
// - What builders have found before can only ask for a better witness, and say which of two camps
//   is believed. So a finding that is late, lost or wrong joins no modules that would else be
//   apart.
// - An ID that its own module could not confirm needs a second module.
// - The frames of a module that is not good are stored all the same.
struct StepCheck {
  WallTime triggered_at{};
  TimeQuality time_quality = TimeQuality::scheduled;
  ModuleSet good;
  std::map<unsigned, std::string> failures;  // By module. Each is a Verdict's detail.
  ModuleSet confirmed;  // Good ones whose own evidence need no longer doubt it.
  ModuleSet slipped;    // The others, if the doubt extends to their next trains.
  // A good module has seen its IDs jump, and no other can tell that they are the run's again.
  bool is_after_jump = false;
};

// `fragments` are by module, and there is at least one. A run that says it is `checked_by`
// timestamps does not call its trains unverified, so there a module with only a counter is not
// good.
StepCheck check_step(const DetectorConfig& detector, const std::map<unsigned, Evidence>& fragments,
                     CheckedBy checked_by = CheckedBy::nothing);

// When the train of these fragments was triggered, if they are in step.
std::pair<WallTime, TimeQuality> measure_time(const DetectorConfig& detector,
                                              std::span<const Evidence* const> fragments);

}  // namespace trainline
