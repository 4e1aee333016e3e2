#pragma once

#include <string>
#include <vector>

#include "base/beat.h"
#include "catalog/readings.h"

namespace trainline {

// A control node's view of the recorded devices. No call blocks.
class ReadingSource {
 public:
  virtual ~ReadingSource() = default;

  [[nodiscard]] virtual bool has_devices() const = 0;  // A reload may change that.
  // Takes in what has come. Returns the time up to which nothing more is worth waiting for.
  virtual WallTime advance(WallTime now) = 0;
  // Fetches the values from before this source began. Returns the time before which some may still
  // come.
  virtual WallTime catch_up() = 0;
  // For `first` to `last`, or only the first of those trains if the values are many.
  [[nodiscard]] virtual Readings sample(const Beat& beat, TrainId first, TrainId last) const = 0;
  // What the arrays and texts take, each at the largest that it has been lately.
  [[nodiscard]] virtual std::size_t bytes_per_train() const = 0;
  // The devices whose values are unknown at present.
  [[nodiscard]] virtual std::vector<std::string> silent() const = 0;
};

}  // namespace trainline
