#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/tuning.h"

// Between a builder and a stage's process: one packet a message. The builder sends a Briefing and
// then Jobs, and each gets one Answer.
namespace trainline::stages {

// As the stage's process finds them.
inline constexpr int kSocket = 3;
inline constexpr int kFrames = 4;  // Shared memory.

inline constexpr std::size_t kMostPacketBytes = 64 << 10;
inline constexpr const char* kWorkerCommand = "stage-worker";

struct Briefing {
  std::string plugin;
  std::string options_json;
  Shape shape;
  std::uint64_t shared_bytes = 0;
};

struct Job {
  TrainKey train;
  std::uint32_t frames = 0;
  double adu_per_photon = 0;
  ModuleSet modules;
  std::vector<std::uint32_t> hits;
  std::uint64_t offset = 0;  // In the shared memory.
};

struct Answer {
  std::vector<float> values;
  std::string error;  // Empty if it went well.
};

}  // namespace trainline::stages
