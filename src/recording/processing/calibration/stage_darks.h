#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/constants_part.h"
#include "base/shape.h"

namespace trainline {

// The most trains of a dark run that go into one module's stage maps. A longer run gives trains at
// even steps, because it may have a series of trains for each stage.
unsigned most_stage_dark_trains(const Shape& shape);

// One module's dark frames, by gain mode and cell. A cell's frames are added up once their sums are
// smaller than they, so a long dark run takes no more memory than a short one.
class StageFrames {
 public:
  // A JUNGFRAU's frames tell their stage themselves.
  StageFrames(const Shape& shape, unsigned agipd_stage);
  ~StageFrames();

  // It keeps no view of the raw piece. Throws if that is malformed.
  void add(const Bytes& piece);

  struct State;
  [[nodiscard]] State& state() { return *state_; }

 private:
  std::unique_ptr<State> state_;
};

struct StageDark {
  std::span<const Bytes> pieces;  // The module's raw pieces.
  unsigned agipd_stage = 0;       // A JUNGFRAU's frames tell their stage themselves.
  Bytes earlier;                  // The constants to renew, if there are any.
  double adu_per_photon = 0;      // With the next, it gives the gains unless they were imported.
  std::span<const float> relative_gain;  // Empty for 1.
  RunId earlier_run{};
  std::vector<ConstantsPart> earlier_parts;
  StageFrames* before = nullptr;  // Those of the pieces that came before `pieces`. It uses them up.
};

struct RenewedConstants {
  Bytes constants;
  std::vector<ConstantsPart> parts;
  std::optional<bool> noise_in_high_gain;  // Nothing if the noise is the earlier one.
  bool only_fixed_gain = false;
  LaterNoise later_noise;               // Of the stages that it has frames of.
  std::array<CellNoise, 2> cell_noise;  // Likewise, in normal and in high gain.
  unsigned unswitched_cells = 0;        // See ModuleConstants.
};

// One module's constants with stage maps (stage_maps.h). A stage's pedestal is the mean of the
// frames in that mode and stage, or the earlier one if there are no such frames. The same input
// gives the same bytes on every machine. Throws on a malformed piece.
RenewedConstants compute_stage_constants(const Shape& shape, const StageDark& dark);

}  // namespace trainline
