#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "builder/step_check.h"
#include "catalog/run.h"
#include "protocol/block_evidence.h"

namespace trainline {

// What the modules' offers show of one train of a block.
struct TrainStep {
  ModuleSet modules;  // Those that have offered it,
  ModuleSet good;     // and of those, the ones that are in step.
  WallTime triggered_at{};
  TimeQuality time_quality = TimeQuality::scheduled;
  FrameHeaders apart;  // Of the others, as is the next.
  std::map<unsigned, std::string> failures;
};

// Puts each train of a block to the check of step_check.h.
//
// The full proof is spared only between two trains for which it has found the same modules in step,
// with no doubt on any of those. From the one to the other each module's counter must rise as the
// others' do, and its clock must show even intervals that agree with theirs.
class BlockStep {
 public:
  struct Outcome {
    std::vector<TrainStep> trains;  // By offset. Empty if the block is not the run's to decide.
    std::vector<std::pair<unsigned, StepFinding>> findings;  // With the module that is to hear it.
    unsigned full_proofs = 0;
  };

  BlockStep(const DetectorConfig& detector, const Run& run, TrainKey block);

  // The module has the trains at these offsets. It replaces an earlier offer.
  void offer(unsigned module, const Offer& offer, std::vector<std::uint32_t> offsets);
  // After a restart, a front-end can offer later triggers that had the same IDs.
  [[nodiscard]] bool has_other_triggers(unsigned module, const Offer& offer,
                                        std::span<const std::uint32_t> offsets) const;
  // The module is sending trains, but had not got to these.
  void note_elsewhere(unsigned module, BlockSpan trains) {
    elsewhere_.emplace_back(module, trains);
  }
  // To be called all along, since the catalog may forget a slip before the block is checked.
  void recall_slips(const Run& run);

  [[nodiscard]] bool empty() const { return offers_.empty(); }
  [[nodiscard]] Outcome check();

 private:
  struct Offered {
    std::vector<std::uint32_t> offsets;
    BlockEvidence evidence;

    // In `evidence`, if the module has the train.
    [[nodiscard]] std::optional<std::size_t> place_of(std::uint32_t offset) const;
  };
  using Briefs = std::vector<const Evidence*>;

  [[nodiscard]] TrainId train_at(std::uint32_t offset) const {
    return block_.train + offset * step_;
  }
  [[nodiscard]] std::map<unsigned, Evidence> evidence_of(std::uint32_t offset);
  void list_briefs(std::uint32_t offset, ModuleSet modules, Briefs& briefs) const;
  [[nodiscard]] bool is_astray(std::uint32_t offset,
                               const std::map<unsigned, Evidence>& evidence) const;
  // False if the train is astray.
  bool prove(std::uint32_t offset, Outcome& outcome);
  [[nodiscard]] std::uint32_t steady_through(std::uint32_t first,
                                             std::span<const TrainStep> trains) const;
  void copy_proof(std::uint32_t from, std::uint32_t through, std::span<TrainStep> trains) const;
  void tell(unsigned module, std::uint32_t offset, StepFinding::Kind kind, Outcome& outcome);

  const DetectorConfig& detector_;
  TrainKey block_;
  std::uint64_t step_;
  bool has_own_ids_;  // Frames that are made to order are of the train that they were made for.
  CheckedBy checked_by_;
  bool counts_frames_;  // Its trains go by the modules' own counters.
  std::map<unsigned, Offered> offers_;
  std::vector<std::pair<unsigned, BlockSpan>> elsewhere_;
  std::map<unsigned, TrainId> out_since_;       // As in Run::out_of_step, when the attempt began.
  std::map<unsigned, TrainId> lone_out_since_;  // Likewise, as last heard or found.
  std::map<unsigned, std::size_t> extendable_;  // By module: its last finding, if it repeats one.
  std::map<unsigned, StepFinding::Kind> last_told_;
};

}  // namespace trainline
