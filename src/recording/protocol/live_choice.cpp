#include "protocol/live_choice.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace trainline {

std::vector<std::uint32_t> chosen_frames(const FrameChoice& choice, const LiveTrain& train,
                                         const Shape& shape) {
  std::vector<std::uint32_t> positions(train.frames);
  std::iota(positions.begin(), positions.end(), 0);
  if (choice.kind == FrameChoice::Kind::hits) positions = train.hits;
  if (choice.kind == FrameChoice::Kind::positions) {
    std::erase_if(positions, [&](std::uint32_t position) {
      return !choice.positions.empty() && std::ranges::count(choice.positions, position) == 0;
    });
  } else {
    std::ranges::stable_sort(positions, std::greater{}, [&](std::uint32_t position) -> unsigned {
      if (train.keep == Keep::spots && train.result &&
          position < train.result->by_frame.spots.size()) {
        return train.result->by_frame.spots[position];
      }
      return position < train.lit.size() ? train.lit[position] : 0;
    });
  }
  positions.resize(std::min({positions.size(), most_live_frames(shape), std::size_t{choice.most}}));
  std::ranges::sort(positions);
  return positions;
}

bool are_at_hand(const LiveTrain& train, std::span<const std::uint32_t> positions) {
  return std::ranges::all_of(positions, [&](std::uint32_t it) {
    return it < train.frames && (!train.at_hand || std::ranges::binary_search(*train.at_hand, it));
  });
}

}  // namespace trainline
