#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "catalog/keys.h"
#include "catalog/run_settings.h"
#include "processing/module/module_encoder.h"
#include "protocol/constants/constants_loader.h"
#include "protocol/messages/live_messages.h"

namespace trainline {

// How trains are processed. Those of one run and one tuning share it.
struct Recipe {
  // The constants are by module, and may lack their bytes. With none, nothing is corrected or
  // measured.
  // `spots_on`, if given, has spots sought whatever the run keeps.
  Recipe(RunId its_run, RunSettings its_settings, Tuning its_tuning,
         std::vector<Piece> its_constants, std::optional<Sensor> spots_on = {});

  // True once these modules have their encoders. Until then it has their constants loaded.
  bool equip(ModuleSet wanted, ConstantsLoader& loader, ConstantsLoader::Use use) const;
  [[nodiscard]] RunId dark_run() const {
    return constants.empty() ? RunId{} : constants.front().info.key.range.run;
  }
  [[nodiscard]] bool seeks_spots() const { return plans.front().spots_on.has_value(); }

  RunId run;
  RunSettings settings;
  Tuning tuning;
  // All by module.
  std::vector<ModuleRecipe> plans;
  std::vector<std::uint32_t> bases;
  // `equip` fills each of these once, so other threads may use the modules that it has filled.
  mutable std::vector<Piece> constants;
  mutable std::vector<std::unique_ptr<const ModuleEncoder>> modules;
};

// One train's pieces, and what their summaries add up to.
class Assembly {
 public:
  // `corrected` is empty, or is to be filled with int16 (modules, frames, rows, cols).
  Assembly(std::shared_ptr<const Recipe> recipe, TrainId train, unsigned frames,
           Bytes corrected = {});

  // Whether the module's frames must go through `redo`: they are not in the run's form, or were not
  // measured as this train is, or stages wait for them. Counts cannot be redone.
  [[nodiscard]] bool must_redo(const TrainSummary& summary) const;
  // Returns work for any thread, which gives the piece to `add`, or nothing if it cannot be had.
  // Unless the recipe is equipped for the module, its raw frames stay unmeasured.
  [[nodiscard]] std::function<std::optional<ModulePiece>()> redo(ModulePiece piece) const;
  // It is of the run's form. Photons cannot be counted in a module that the dark run lacks.
  [[nodiscard]] bool can_store(const TrainSummary& summary) const;
  // False if the piece is not of the run's form and constants, and so must not be stored.
  [[nodiscard]] bool add(ModulePiece piece);
  // Does a front-end's work too, for frames that have come as they were read out.
  void add_read_frames(unsigned module, std::span<const ReadFrame> frames);

  [[nodiscard]] unsigned frames() const { return frames_; }
  [[nodiscard]] const ModulePiece& piece(unsigned module) const { return pieces_[module]; }
  [[nodiscard]] const std::shared_ptr<const Recipe>& recipe() const { return recipe_; }
  [[nodiscard]] bool has_constants() const { return has_constants_; }
  // Leaves a raw train unmeasured, as if there had been no constants.
  void forget_constants();
  // A module's corrected frames cannot be had.
  void skip_stages() { corrected_ = {}; }
  // No frame is thrown away by a tuning that has been replaced, or may have been.
  void doubt_tuning() { is_in_doubt_ = true; }
  // Only the frames at these rising positions have come, in all modules. No other can be kept.
  void limit_to(std::vector<std::uint32_t> positions) { at_hand_ = std::move(positions); }
  // The module was added with no bytes.
  void fill(unsigned module, const IncomingFragment& fragment) { fragment.fill(pieces_[module]); }
  void set_time(WallTime triggered) { triggered_ = triggered; }

  // What these modules show together. It has no result if one was measured in another way.
  [[nodiscard]] LiveTrain measure(ModuleSet present) const;
  // A result that has only their clipped values, and the causes. This needs no constants.
  [[nodiscard]] TrainResult clipped(ModuleSet present) const;
  [[nodiscard]] std::vector<Spot> spots(ModuleSet present) const;
  // Which frames are kept, if the run chooses. `live` is what `measure` gave.
  [[nodiscard]] FrameResults decide(const LiveTrain& live) const;
  // If the run does. The curves go into the annex of the first of these modules.
  void integrate(ModuleSet present);
  // Gives up the module's frames that are kept, and the annex that goes with them.
  [[nodiscard]] std::pair<ModulePiece, std::string> take_chosen(unsigned module,
                                                                const FrameResults& decided);
  Bytes take_corrected() { return std::exchange(corrected_, {}); }

 private:
  [[nodiscard]] bool is_in_tune(const TrainSummary& summary) const;
  [[nodiscard]] const std::vector<FrameSummary>& frames_of(unsigned module) const {
    return pieces_[module].summary.frames;
  }
  [[nodiscard]] Bytes corrected_of(unsigned module) const;
  void shed_absent(std::vector<FrameReason>& reasons) const;
  void add_up(ModuleSet measured, TrainResult& result) const;

  std::shared_ptr<const Recipe> recipe_;
  TrainId train_;
  unsigned frames_;  // Between runs, fewer than a train has.
  WallTime triggered_{};
  Bytes corrected_;
  bool has_constants_;
  bool is_in_doubt_ = false;
  std::optional<std::vector<std::uint32_t>> at_hand_;
  std::vector<ModulePiece> pieces_;                // By module.
  std::map<unsigned, std::vector<float>> curves_;  // By the one module that stores them.
};

}  // namespace trainline
