#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/geometry.h"
#include "base/image_series.h"
#include "base/lent_frame.h"
#include "base/tuning.h"
#include "processing/module/fragment.h"
#include "processing/scattering/module_integration.h"
#include "processing/scattering/placed_module.h"

namespace trainline {

struct FoundSpots;

// How one module's frames are corrected, measured and encoded.
struct ModuleRecipe {
  Shape shape;
  unsigned module = 0;
  Pulses pulses;
  Processing form = Processing::raw;
  std::optional<std::uint32_t> constants_crc;  // Without any, only clipped values are counted.
  Conversion conversion;
  Tuning tuning;
  std::optional<Sensor> spots_on;  // If spots are sought: the chips whose edges are left out.
  std::uint32_t audited_per_million = 0;
  bool judges = true;  // Otherwise it measures nothing, and its form must be lossless.
  std::optional<PlacedModule> place;  // Only if the tuning limits the search by resolution.
  std::optional<ImageSeries> series;
  std::optional<Integration> integration;

  // A checksum of all that decides the numbers in a summary. Only summaries that have the same may
  // be added up. It leaves out the thresholds for hits, which builders apply.
  [[nodiscard]] std::uint32_t basis() const;
  // What keeps the same frames without loss and at least cost, for a builder to finish.
  [[nodiscard]] ModuleRecipe unjudged() const;
  // As in PieceIndex.
  [[nodiscard]] std::uint32_t applied_crc() const {
    return form == Processing::raw ? 0 : constants_crc.value();
  }
  bool operator==(const ModuleRecipe&) const = default;
};

// A frame as it was read out. It may have any alignment.
struct ReadFrame {
  Bytes words;
  std::optional<std::uint16_t> cell;  // The storage cell, if the detector named it.
  GainMode mode;
  Bytes chunk;  // In place of the words, if a plain frame came as it is to be stored.
  std::shared_ptr<const LentFrame> loan;  // Likewise, if it has not been copied. Never a plain one.

  [[nodiscard]] FrameWords view() const { return loan ? loan->words() : words.span(); }
};

// Consecutive frames of one train.
struct ReadFrames {
  TrainId train{};
  unsigned first = 0;  // The position of the first.
  std::span<const ReadFrame> frames;
};

// Notes in a frame's summary what the search has found.
void list_spots(FoundSpots found, const ModuleRecipe& recipe, unsigned position,
                FrameSummary& summary);

class Corrector;

// Does all the work that needs only one module's pixels. Its calls are pure functions of their
// frames, and any number of threads may make them at once. It is cheap to make: the first call that
// measures takes a pass over the constants.
class ModuleEncoder {
 public:
  // `constants` are those that the recipe names (calibration/constants.h).
  ModuleEncoder(ModuleRecipe recipe, Bytes constants);
  ~ModuleEncoder();

  // The most that it allocates at a time for chunks.
  static std::size_t segment_bytes(const Shape& shape);

  [[nodiscard]] const ModuleRecipe& recipe() const { return recipe_; }
  [[nodiscard]] std::uint32_t basis() const { return basis_; }
  // The recipe must judge, and have constants.
  [[nodiscard]] const Corrector& corrector() const;

  // One result for each stretch. They may be of different trains, and share their Huffman codes and
  // each pass over the constants.
  [[nodiscard]] std::vector<EncodedFrames> encode(std::span<const ReadFrames> stretches) const;
  // `parts` are all of a train's frames, in order.
  [[nodiscard]] EncodedTrain gather(TrainId train, std::span<EncodedFrames> parts) const;
  // Both steps, for a train's first frames. `corrected` is empty, or is filled with int16 (frames,
  // rows, cols).
  [[nodiscard]] ModulePiece encode_piece(TrainId train, std::span<const ReadFrame> frames,
                                         std::span<std::int16_t> corrected = {}) const;

  // The piece that this recipe would have made of the same frames, given one of a lossless form.
  // Nothing if the frames cannot be got back. If its form changes, it leaves the piece of its
  // block.
  [[nodiscard]] std::optional<ModulePiece> redo(const ModulePiece& piece,
                                                std::span<std::int16_t> corrected = {}) const;
  // The frames as they were read out. It must have made the train, in a lossless form.
  [[nodiscard]] std::vector<ReadFrame> restore(const EncodedTrain& train) const;

 private:
  struct Tools;
  class Job;

  [[nodiscard]] const Tools& tools() const;
  [[nodiscard]] std::optional<std::vector<ReadFrame>> decode(const ModulePiece& piece,
                                                             std::span<const Chunk> chunks) const;
  [[nodiscard]] TrainSummary blank_summary(TrainId train) const;
  [[nodiscard]] std::span<const std::uint16_t> offsets_for(Processing form, unsigned row) const;

  ModuleRecipe recipe_;
  Bytes constants_;
  std::uint32_t basis_;
  bool is_calibrated_;
  mutable std::once_flag tools_made_;
  mutable std::unique_ptr<const Tools> tools_;
};

}  // namespace trainline
