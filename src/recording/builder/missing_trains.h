#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "builder/block_step.h"
#include "catalog/module_causes.h"

namespace trainline {

// The offsets of the trains that are in none of a front-end's gaps. Nothing if those overlap, are
// out of order or leave the block.
std::optional<std::vector<std::uint32_t>> trains_outside(std::span<const BlockGap> gaps,
                                                         std::uint32_t trains);

// The front-end had these trains, and may have sent them to another builder before it let go.
bool was_let_go(const BlockGap& gap);

// Which modules lack which trains of one attempt's block, and why. The first word on a module's
// train counts.
class MissingTrains {
 public:
  explicit MissingTrains(std::uint32_t trains) : trains_(trains) {}

  // The module's fragment lacks these trains. That replaces what an earlier offer said.
  void offer(unsigned module, std::span<const BlockGap> gaps);
  // The attempt does without the module. `others` says why for the trains that are in no gap.
  void lack(unsigned module, BlockGap others, std::span<const BlockGap> gaps = {});

  // As if they had all lacked a train that was saved.
  [[nodiscard]] const ModuleCauses& why_lacking() const { return why_lacking_; }

  // All that is missing or out of step, as in a TrainBlock. `steps` are by train. The first gap of
  // each train has its reason, and unless they are `brief`, the whole of its detail.
  [[nodiscard]] std::vector<BlockGap> gaps(std::span<const TrainStep> steps, bool brief) const;

 private:
  [[nodiscard]] std::vector<BlockGap> gaps_of(std::uint32_t offset, const TrainStep& step) const;

  std::uint32_t trains_;
  std::vector<BlockGap> all_;  // Each of one module, in the order of their news.
  ModuleCauses why_lacking_;
  ModuleSet offered_;
};

}  // namespace trainline
