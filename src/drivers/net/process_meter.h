#pragma once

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

 private:
  struct Times {
    Duration running{};
    Duration queued{};
  };

  std::map<std::string, Times> last_;  // By thread ID.
  Duration loop_running_{};            // At the last wake.
  Duration overslept_{};
};

}  // namespace trainline::net
