#pragma once

#include <map>
#include <optional>
#include <string>

#include "config/config.h"

// What a configuration asks of each machine, if builders and storage nodes share the beam evenly.
namespace trainline {

inline constexpr double kMeasuredShrink = 1.27;  // Of measured frames, as they are stored.

// In bytes a second.
struct Traffic {
  double in = 0;  // These two are between the hall's machines.
  double out = 0;
  double disk = 0;
};

struct MachineNeeds {
  double from_detector = 0;  // Raw bytes a second.
  Traffic healthy;
  // After the loss that runs are to survive, of the fullest others. Nothing if it stops recording.
  std::optional<Traffic> after_loss;
  double buffer_bytes = 0;  // Of its front-ends.
  double most_bytes = 0;    // In a stall, with those.
};

// By host. Frames shrink `shrink` to 1.
std::map<std::string, MachineNeeds> needs_of_machines(const Config& config, double shrink);

// The memory of these nodes. The other figures are left empty.
MachineNeeds memory_of(const Config& config, const std::vector<NodeId>& nodes);

// In bytes a second, of this machine's interface that has the host's address. Nothing if its driver
// does not tell.
std::optional<double> link_speed_of(const std::string& host);

}  // namespace trainline
