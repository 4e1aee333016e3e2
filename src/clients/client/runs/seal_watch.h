#pragma once

#include <map>
#include <memory>
#include <string>

#include "client/session.h"

namespace trainline {

// Finds out from the coordinator what keeps a run from finishing.
class SealWatch {
 public:
  explicit SealWatch(Session& session) : session_(&session) {}

  // Call it often. The full nodes that the run has been waiting for, once that has lasted so long.
  StorageSet full_nodes_in_the_way(const Run& run, Duration for_at_least);
  // Likewise. What its overdue trains wait for, or nothing if the coordinator names no cause.
  std::string cause_of_open_trains(const Run& run);

 private:
  struct Heard {
    StorageSet full;
    std::map<std::string, std::string> waits;  // By run number.
  };

  void ask_if_due();
  void ask_control_nodes();

  Session* session_;
  std::shared_ptr<Heard> heard_ = std::make_shared<Heard>();
  std::optional<Instant> asked_;
  std::optional<Instant> blocked_since_;
};

}  // namespace trainline
