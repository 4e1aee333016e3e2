#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "builder/selection.h"
#include "catalog/run.h"
#include "processing/calibration/corrector.h"
#include "processing/calibration/difference_meter.h"
#include "processing/packing/packing.h"
#include "processing/piece.h"
#include "processing/spots/spot_search.h"
#include "protocol/messages.h"

namespace trainline {

// How one train is processed.
struct Recipe {
  TrainKey train;
  RunSettings settings;
  Tuning tuning;
  unsigned frames = 0;             // Between runs, fewer than a train has.
  std::vector<Piece> constants;    // By module. With none, nothing is corrected or measured.
  std::optional<Sensor> spots_on;  // If spots are sought: the chips whose edges are left out.

  // The modules whose frames can be corrected and measured.
  [[nodiscard]] ModuleSet calibrated() const;
  // Those that the train must do without, because their photons cannot be counted.
  [[nodiscard]] ModuleSet unstorable() const;
  [[nodiscard]] Corrector corrector(unsigned module) const {
    return {settings.shape,
            module,
            constants[module].bytes,
            settings.processing,
            settings.applied_conversion(),
            tuning};
  }
};

// What corrects, measures and encodes each module's frames. Making it reads every gain, so trains
// that are built at the same time share it.
class Corrections {
 public:
  struct Module {
    Corrector corrector;
    std::optional<DifferenceMeter> meter;  // If frames need not be raw.
    std::optional<SpotSearch> spots;
    std::shared_ptr<ChunkEncoder> encoder = std::make_shared<ChunkEncoder>();
  };

  explicit Corrections(Recipe recipe);

  [[nodiscard]] bool suit(const Recipe& other) const;
  // Null if the recipe has no constants.
  [[nodiscard]] const Module* of(unsigned module) const {
    return modules_.empty() ? nullptr : &modules_[module];
  }

 private:
  Recipe recipe_;
  std::vector<Module> modules_;
};

// Turns one train's fragments into pieces as their frames arrive, each module at its own pace, and
// measures each frame while it is in cache.
class Assembly {
 public:
  // `corrected` is empty, or is filled with int16 (modules, frames, rows, cols).
  // Without `corrections`, it makes its own.
  explicit Assembly(Recipe recipe, Bytes corrected = {},
                    std::shared_ptr<const Corrections> corrections = {});

  // Uses the codes of the other trains that share its corrections and have called this. They learn
  // from each frame, so one thread must add all their frames.
  void share_codes();
  // Takes a fragment's next frame.
  void add_frame(unsigned module, std::span<const std::byte> frame);
  // Takes the module's frames as they are unpacked.
  [[nodiscard]] FrameSink sink(unsigned module);

  [[nodiscard]] bool is_whole(unsigned module) const;
  [[nodiscard]] const PieceWriter& piece(unsigned module) const { return modules_[module].writer; }
  [[nodiscard]] const Recipe& recipe() const { return recipe_; }
  // Leaves a raw train unmeasured, as if there had been no constants.
  void forget_constants();
  // When the train was triggered, if not as its run's beat says.
  void set_time(WallTime triggered) { triggered_ = triggered; }

  // What these modules, which are whole, show together.
  [[nodiscard]] LiveTrain measure(ModuleSet present) const;
  // A result that has only their clipped values, and the causes. This needs no constants.
  [[nodiscard]] TrainResult clipped(ModuleSet present) const;
  [[nodiscard]] Selection& selection() { return selection_; }
  // Drops the frames that `measure` called blank. Returns how many are left.
  unsigned keep_chosen(ModuleSet present, const FrameResults& decided);
  Bytes take_corrected() { return std::exchange(corrected_, {}); }

 private:
  struct Module {
    PieceWriter writer;
    const Corrector* corrector = nullptr;
    const DifferenceMeter* meter = nullptr;
    const SpotSearch* spots = nullptr;
    bool calibrated = false;
    unsigned frames = 0;
    std::optional<std::uint16_t> cell;   // Of the next frame, if the detector named it.
    GainMode mode;                       // Of the next frame.
    std::vector<std::uint32_t> lit;      // By frame.
    std::vector<std::uint64_t> adu;      // Likewise.
    std::vector<std::uint64_t> regions;  // By frame, and then by each of the tuning's regions.
    std::uint64_t clipped = 0;
    std::uint64_t uncalibrated = 0;
    std::uint64_t invalid = 0;
    std::uint64_t clipped_for_stages = 0;
    std::vector<std::pair<unsigned, unsigned>> doubtful_chips;  // Positions, and how many.
    std::vector<unsigned> clipped_positions;

    void add(const FrameSums& sums, std::size_t region_count);
    void add_clipped(const FrameSums& sums);
  };

  void add_differences(unsigned module, std::span<const std::byte> differences);
  void end_frame(unsigned module);
  [[nodiscard]] Pulse next_pulse(unsigned module) const;
  void add_up(ModuleSet measured, TrainResult& result) const;

  Recipe recipe_;
  Shape shape_;
  WallTime triggered_ = recipe_.settings.beat.trigger_of(recipe_.train.train);
  Bytes corrected_;
  std::shared_ptr<const Corrections> corrections_;
  std::vector<std::uint16_t> photons_;  // Of one frame, if they are stored or searched.
  std::vector<Module> modules_;
  Selection selection_{recipe_.settings, recipe_.train.train, recipe_.frames};
};

}  // namespace trainline
