#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "stages/wire.h"

namespace trainline::stages {

// One life of a stage's process. Nothing here waits for it.
class StageProcess {
 public:
  // Throws std::system_error. `frames` is the shared memory.
  StageProcess(const Briefing& briefing, int frames);
  StageProcess(const StageProcess&) = delete;
  // Kills it.
  ~StageProcess();

  void send(const Job& job);
  // The next answer, if it has come.
  std::optional<Answer> poll();
  // How it ended, such as "was killed by SIGSEGV". Nothing while it runs.
  std::optional<std::string> end();

 private:
  std::optional<Descriptor> socket_;
  pid_t pid_ = 0;  // 0 once it has been reaped.
};

}  // namespace trainline::stages
