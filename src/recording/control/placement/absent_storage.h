#pragma once

#include <map>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "control/hall_view.h"

namespace trainline {

// The storage nodes that were stopped on purpose, and are *expected back*: from their Farewell
// until they report again, or for `recovery.return_within_s`. Their sealed ranges wait for them.
//
// Control nodes pass this on in their reports, so it outlasts the restart of any but all of them.
// If it is lost, the share is rebuilt as after a crash.
class AbsentStorage {
 public:
  AbsentStorage(Host& host, const Config& config, const HallView& view)
      : host_(host), config_(config), view_(view) {}

  void on_farewell(NodeId node);
  // After the view has noted it.
  void on_report(NodeId node, const Report& report);

  // For how long each has been away.
  [[nodiscard]] std::map<unsigned, Duration> expected_back() const;
  [[nodiscard]] StorageSet nodes(const Roster& roster) const;
  void add_warnings(const Roster& roster, std::vector<std::string>& warnings) const;

 private:
  Host& host_;
  const Config& config_;
  const HallView& view_;
  std::map<unsigned, Instant> left_at_;
};

// Whether a range is to stay where it is until the nodes in `away` are back. It does not once it
// has lost another node too, unless it could not be rebuilt without them. `at_hand` are the nodes
// that work, or have only just stopped.
bool awaits_return(const Run& run, RangeKey range, StorageSet away, StorageSet at_hand);

}  // namespace trainline
