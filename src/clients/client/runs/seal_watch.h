#pragma once

#include <memory>

#include "client/session.h"

namespace trainline {

// Finds out whether it is full disks that keep a run's files from being sealed.
class SealWatch {
 public:
  explicit SealWatch(Session& session) : session_(&session) {}

  // Call it often. The full nodes that the run has been waiting for, once that has lasted so long.
  StorageSet full_nodes_in_the_way(const Run& run, Duration for_at_least);

 private:
  void ask_control_nodes();

  Session* session_;
  std::shared_ptr<StorageSet> full_ = std::make_shared<StorageSet>();
  std::optional<Instant> asked_;
  std::optional<Instant> blocked_since_;
};

}  // namespace trainline
