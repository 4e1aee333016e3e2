#pragma once

#include "config/detector_config.h"
#include "protocol/messages/evidence.h"

namespace trainline {

// What two modules' histories show of their newest train. The rule is in step_check.h.
struct StepProof {
  bool has_witness = false;
  Duration off_by{};  // How much later the first module's trigger is, by their clocks.
  // Where they parted, how much further from its rhythm the first was than the second.
  Duration blame{};

  [[nodiscard]] bool holds() const { return has_witness && off_by == 0ns; }
};

StepProof prove_step(const DetectorConfig& detector, const Evidence& own, const Evidence& other);

}  // namespace trainline
