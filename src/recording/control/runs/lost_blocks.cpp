#include "control/runs/lost_blocks.h"

#include <tuple>
#include <utility>

namespace trainline {
namespace {

auto account_of(const Verdict& lost) {
  return std::tie(lost.reason, lost.detail, lost.lost_packets, lost.more_on, lost.maybe_more_on);
}

}  // namespace

void add_lost(const Run& run, Verdict lost, std::vector<Verdict>& verdicts) {
  if (!run.settings.has_blocks()) return verdicts.push_back(std::move(lost));
  const BlockTrain own{0, std::exchange(lost.triggered_at, {}),
                       std::exchange(lost.time_quality, {})};
  if (verdicts.empty() || lost.train == run.cell_first(lost.train) ||
      run.last_of(verdicts.back()) + run.step() != lost.train ||
      account_of(verdicts.back()) != account_of(lost)) {
    verdicts.push_back(std::move(lost));
  }
  TrainBlock& block = verdicts.back().block;
  ++block.count;
  if (run.settings.has_own_ids()) block.trains.push_back(own);
}

}  // namespace trainline
