#pragma once

#include <nlohmann/json_fwd.hpp>

#include <map>
#include <string>

#include "protocol/node.h"

namespace trainline::net {

// How this process's threads fare with the kernel's scheduler. Only the node's loop may call it.
class ProcessMeter {
 public:
  // A timer has rung, so much later than it was set for.
  void note_wake(Duration lateness);
  Host::CpuUse take();
  // Adds the sums since the process started.
  static void describe(nlohmann::json& status);

 private:
  struct Times {
    Duration running{};
    Duration queued{};
  };

  using ByThread = std::map<std::string, Times>;  // By ID.

  static ByThread read_threads();

  ByThread last_;
  Duration loop_running_{};  // At the last wake.
  Duration overslept_{};
};

}  // namespace trainline::net
