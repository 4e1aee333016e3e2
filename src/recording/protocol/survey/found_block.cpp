#include "protocol/survey/found_block.h"

#include <algorithm>
#include <cstdint>
#include <map>

namespace trainline {
namespace {

// By module, the piece that knows of the most trains that it lacks.
std::map<unsigned, const TrainBlock*> best_witnesses(const std::vector<const TrainBlock*>& pieces) {
  std::map<unsigned, const TrainBlock*> best;
  std::map<unsigned, std::uint64_t> most;
  for (const TrainBlock* piece : pieces) {
    std::map<unsigned, std::uint64_t> lacking;
    for (const BlockGap& gap : piece->gaps) {
      for (const unsigned module : gap.modules.members()) lacking[module] += gap.trains.count;
    }
    for (const auto& [module, trains] : lacking) {
      if (trains <= most[module]) continue;
      most[module] = trains;
      best[module] = piece;
    }
  }
  return best;
}

}  // namespace

TrainBlock found_block(const std::vector<const TrainBlock*>& pieces) {
  TrainBlock block{.count = pieces.front()->count};
  block.trains.resize(block.count);
  const std::map<unsigned, const TrainBlock*> witnesses = best_witnesses(pieces);
  for (const TrainBlock* piece : pieces) {
    for (std::size_t at = 0; at < std::min(piece->trains.size(), block.trains.size()); ++at) {
      BlockTrain& known = block.trains[at];
      const std::uint32_t frames = std::max(known.frames, piece->trains[at].frames);
      if (piece->trains[at].time_quality != TimeQuality::scheduled) known = piece->trains[at];
      known.frames = frames;
      known.shed_frames = piece->trains[at].shed_frames;
    }
    ModuleSet own;
    for (const auto& [module, witness] : witnesses) {
      if (witness == piece) own.insert(module);
    }
    for (const BlockGap& gap : piece->gaps) {
      if (!(gap.modules & own).empty()) block.gaps.emplace_back(gap).modules = gap.modules & own;
    }
  }
  return block;
}

}  // namespace trainline
