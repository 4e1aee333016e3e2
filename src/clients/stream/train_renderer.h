#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "catalog/run.h"
#include "processing/plain/plain_values.h"
#include "processing/reading/calibrator.h"
#include "stream/array_pool.h"
#include "stream/streamed_train.h"

namespace trainline {

// Turns the pieces of one run's trains into photons, as RunReader does. Thread-safe.
class TrainRenderer {
 public:
  // `constants` are those of the dark run `dark`, by module.
  TrainRenderer(const Run& run, const Run& dark, std::vector<Piece> constants);
  // For frames that take none.
  explicit TrainRenderer(const Run& run);

  [[nodiscard]] bool suits(RunId run, RunId dark) const { return run == run_ && dark == dark_; }

  struct Order {
    StreamedTrain train;
    std::uint32_t offset = 0;                        // In its block.
    std::optional<std::vector<std::uint32_t>> hits;  // Positions, if the selection asks for them.
  };
  // Fills in each train's frames and what describes them. Throws if a piece is malformed.
  void render(const std::vector<Bytes>& pieces, const FrameSelection& selection, unsigned threads,
              ArrayPool& arrays, std::span<Order> orders);

 private:
  void decode(const std::vector<Bytes>& pieces, unsigned threads, ArrayPool& arrays, Order& order);

  RunId run_;
  RunId dark_{};
  RunSettings settings_;
  Shape dark_shape_;
  // By module and row: the cell that a raw frame must be of, for the offsets to be its own.
  std::map<std::pair<std::size_t, unsigned>, unsigned> cells_;
  std::vector<Piece> constants_;
  std::once_flag made_;  // Making the calibrators reads every gain, so the first train does it.
  std::vector<Calibrator> calibrators_;
  std::optional<PlainValues> plain_;  // In their place.
};

}  // namespace trainline
