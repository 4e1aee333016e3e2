#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "config/config.h"

namespace trainline {

// The images that one module replays: those of one dataset, in each of the files that
// `replay_file` matches. Everything here throws std::runtime_error with the key, the file and the
// cause.
class ReplayFiles {
 public:
  ReplayFiles(const DetectorConfig& detector, unsigned module);
  ~ReplayFiles();

  [[nodiscard]] std::size_t images() const { return images_; }
  // Reads every image, as uint16 in this machine's byte order.
  void read(std::span<std::byte> images) const;
  // The images to play, in order. If the files say which train each is of, those are left out whose
  // train another module lacks, so that all modules play the same train at once.
  [[nodiscard]] const std::vector<std::size_t>& played() const { return played_; }
  // Makes sure that every value fits, without keeping any.
  void check_values() const;

 private:
  class Dataset;

  Shape shape_;
  std::vector<Dataset> datasets_;
  std::size_t images_ = 0;
  std::vector<std::size_t> played_;
};

}  // namespace trainline
