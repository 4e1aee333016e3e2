#pragma once

#include <optional>
#include <vector>

#include "catalog/run_settings.h"
#include "processing/piece.h"
#include "processing/spots/spot_search.h"
#include "protocol/messages/live_messages.h"

namespace trainline {

// Chooses which of a train's frames are kept, and gathers the evidence that is stored with them.
class Selection {
 public:
  Selection(const RunSettings& settings, TrainId train, unsigned frames);

  // Whether the frame must also be stored as it was read out, since the run's own form loses bits.
  [[nodiscard]] bool needs_original(unsigned position) const {
    return original_shape_.frames != 0 && audited_[position];
  }
  // A module's frames must come in order, to each of these three.
  void add_original(unsigned module, std::span<const std::byte> frame);
  void add_spots(unsigned module, unsigned position, FoundSpots found);
  void add_unmeasured(unsigned module, unsigned position) {
    modules_[module].unmeasured.push_back(position);
  }
  // No frame is thrown away by a tuning that has been replaced, or may have been.
  void doubt_tuning() { is_in_doubt_ = true; }

  // The positions that no constants fit.
  [[nodiscard]] const std::vector<unsigned>& unmeasured(unsigned module) const {
    return modules_[module].unmeasured;
  }
  [[nodiscard]] std::vector<std::uint16_t> spot_counts(ModuleSet modules) const;
  [[nodiscard]] std::vector<Spot> spots(ModuleSet modules) const;
  // By position. The train must have a result.
  [[nodiscard]] std::vector<FrameReason> decide(const LiveTrain& live) const;
  // For the module's piece. Empty if the run stores none.
  [[nodiscard]] std::string annex(unsigned module, const Tuning& tuning,
                                  const FrameResults& decided) const;

 private:
  struct Module {
    std::vector<Spot> spots;
    std::vector<std::uint32_t> counts;  // By position, also of the spots that are not listed.
    std::vector<std::pair<unsigned, FrameReason>> doubts;  // With their positions.
    std::vector<unsigned> unmeasured;
    std::optional<PieceWriter> originals;
  };

  Shape original_shape_;
  Keep keep_;
  bool has_annex_;
  bool is_in_doubt_ = false;
  std::vector<bool> audited_;
  std::vector<Module> modules_;
};

}  // namespace trainline
