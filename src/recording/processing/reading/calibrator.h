#pragma once

#include <future>
#include <span>

#include "processing/calibration/corrector.h"
#include "processing/codec/chunk_decoder.h"
#include "processing/piece.h"
#include "processing/reading/difference_render.h"

namespace trainline {

// Where in a piece its chunks are.
std::vector<std::span<const std::byte>> chunks_in(const Bytes& piece,
                                                  std::span<const Chunk> chunks);

// Turns one module's stored frames into photons, with the builders' own corrector. Thread-safe.
class Calibrator {
 public:
  // An old run is one of 0.5.0 or earlier.
  Calibrator(const Shape& shape, unsigned module, const Bytes& constants, Processing stored,
             const Conversion& conversion, bool is_old_run = false);

  // As Corrector::render. Counts that were stored stay as they are, with NaN if they are unknown.
  void render(Planes frame, const Chunk& chunk, std::span<float> photons) const;

  // Puts kUnknownCount in the masked pixels of stored counts, where they may have 0.
  void mark_masked(const Chunk& chunk, std::span<std::uint16_t> counts) const;

  // The piece that a `photons` run would have stored. Throws if `piece` is malformed.
  [[nodiscard]] Bytes count_photons(const Bytes& piece) const;

 private:
  // A piece of the frames at these positions, as they were read out.
  [[nodiscard]] Bytes originals(const Bytes& piece, std::span<const Chunk> chunks,
                                std::span<const std::uint16_t> positions) const;
  // As the detector gave it, unless photons were stored. Good until this thread's next call.
  [[nodiscard]] std::span<const std::uint16_t> restore(Planes frame, unsigned row) const;

  Shape shape_;
  Bytes constants_;
  Processing stored_;
  Corrector corrector_;
  std::vector<std::uint32_t> always_masked_;    // Pixels.
  std::shared_future<PlainDifferences> plain_;  // Found when first needed.
};

}  // namespace trainline
