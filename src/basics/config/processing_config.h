#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/time.h"
#include "base/tuning.h"

namespace trainline {

struct StageConfig {
  std::string name;
  std::filesystem::path plugin;     // Absolute once loaded.
  std::string options_json = "{}";  // The table's other keys, which the stage reads.
};

struct ProcessingConfig {
  Conversion conversion;
  Unstated unstated;
  // Its ADU a photon are a real detector's default, and a run's wavelength replaces them.
  bool follows_wavelength = false;
  std::filesystem::path gain_file;  // Absolute once loaded. Empty: every gain is 1.
  std::string gain_dataset = "/gain";
  // Reads that file as (modules, rows, cols), or throws. Set only on storage nodes that have one.
  std::function<std::vector<float>()> read_gain;
  Duration stage_deadline = 500ms;
  std::vector<StageConfig> stages;
};

}  // namespace trainline
