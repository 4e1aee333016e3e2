#pragma once

#include <functional>
#include <string>

#include "base/ids.h"
#include "base/time.h"

namespace trainline::sim {

class Process;

// What outlasts a node's process. Faults change these fields freely.
struct Machine {
  NodeId id;
  std::string name;
  unsigned slot = 0;           // Its place among all machines.
  Process* process = nullptr;  // Null while the node is down.
  bool powered = true;         // Otherwise its peers' packets get no answer, not even a reset.
  std::uint64_t drain_mark = 0;
  bool source_went_on = false;      // Since its front-end was stopped on purpose.
  std::function<void()> terminate;  // What SIGTERM does to its process.

  Duration clock_error{};
  bool slow = false;          // All its work and all its transfers take ten times as long.
  Duration disk_delay{};      // Added to each job on the disk.
  Duration compute_delay{};   // Added to each job of calibration.
  Duration readout_delay{};   // What each readout takes, give or take a tenth.
  Duration byte_time{};       // On its port, each way. Zero for no limit.
  Duration disk_byte_time{};  // For what it stores. Likewise.

  Duration delayed_until{};         // When the last job that met `disk_delay` ends.
  Duration jammed_until{};          // When what had queued at its slow or narrow port has passed.
  bool lost_a_link = false;         // To a reset, since somebody last looked.
  Duration busy_until{};            // When its processor will have done the work so far.
  std::uint64_t payload_bytes = 0;  // That it has read, or that others have read from it.
  Duration writing_until{};
  std::int64_t unpaid_bytes = 0;  // Stored by a job that has yet to take the time for them.
  Duration sending_until{};
  Duration receiving_until{};

  [[nodiscard]] unsigned slowness() const { return slow ? 10 : 1; }
};

}  // namespace trainline::sim
