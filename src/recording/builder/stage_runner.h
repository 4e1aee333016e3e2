#pragma once

#include <functional>
#include <vector>

#include "base/bytes.h"
#include "protocol/messages/live_messages.h"

namespace trainline {

// Runs the configured stages, where they can do the builder no harm.
class StageRunner {
 public:
  using Done = std::function<void(std::vector<StageResult>)>;

  virtual ~StageRunner() = default;

  // Room for one train's corrected frames, until its last view goes. None if all of it is taken.
  virtual Bytes lease() = 0;
  // Calls `done` on the node's thread, later and within the stages' deadline.
  virtual void run(const LiveTrain& train, Bytes leased, Done done) = 0;
  // Sentences on what has lately gone wrong.
  virtual std::vector<std::string> warnings() = 0;
};

}  // namespace trainline
