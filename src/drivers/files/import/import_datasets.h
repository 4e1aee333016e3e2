#pragma once

#include <filesystem>
#include <optional>

#include "input/hdf5_input.h"
#include "processing/calibration/stage_maps.h"

namespace trainline {

// A dataset of constants for all the modules of `shape`. Throws std::runtime_error with its name
// and the cause.
class ImportDataset {
 public:
  enum class Form : std::uint8_t {
    by_stage,    // (modules, stages, rows, cols), with or without cells before the rows.
    thresholds,  // The same, with 2 for stages.
    mask,        // The same without stages, or (modules x rows, cols).
    psi_planes,  // (planes, modules x rows, cols).
  };
  // It is absent if the file has no such name.
  ImportDataset(hid_t file, std::string name, const Shape& shape, Form form);

  explicit operator bool() const { return dataset_ != nullptr; }
  // With no cells if it is absent.
  [[nodiscard]] FloatPlanes read(unsigned module) const;

 private:
  void check_shape(Form form);

  std::string name_;
  Shape shape_;
  hdf5_input::Handle dataset_;
  bool is_stacked_ = false;  // The modules' rows follow each other.
  bool has_planes_ = false;
  unsigned planes_ = 1;
  unsigned cells_ = 0;
};

// The planes of one of PSI's binary gain files. Throws std::runtime_error if it is of another size.
FloatPlanes read_binary_planes(const std::filesystem::path& path, const Shape& shape);

}  // namespace trainline
