#pragma once

#include <filesystem>
#include <vector>

#include "base/ids.h"
#include "base/shape.h"

namespace trainline {

// Reads the I(q) of a fetched run. It throws std::invalid_argument for what the folder does not
// hold, and otherwise runtime_error. Thread-safe.
class CurveReader {
 public:
  // It checks the folder's tables against their checksums.
  CurveReader(const std::filesystem::path& folder, RunId run, Processing processing);

  [[nodiscard]] const std::vector<double>& q() const { return q_; }
  // (frames, bins).
  [[nodiscard]] std::vector<float> read(TrainId train) const;

 private:
  struct Table {
    std::filesystem::path file;
    std::uint64_t first = 0;
    std::uint64_t step = 1;
    std::uint64_t trains = 0;
  };

  std::vector<Table> tables_;
  std::vector<double> q_;
};

}  // namespace trainline
