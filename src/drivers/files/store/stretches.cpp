#include "files/store/stretches.h"

#include <algorithm>
#include <set>

namespace trainline {

std::vector<PieceStretch> stretches_in(FileKey file, std::span<const RecordEntry> sorted_entries,
                                       const FileContents& contents) {
  const auto key_of = [](const RecordEntry& entry) { return entry.info.key; };
  std::vector<PieceStretch> stretches;
  std::set<PieceKey> blocks;
  for (const PieceStretch& stretch : contents.stretches) {
    if (!std::ranges::binary_search(sorted_entries, stretch.key(file), {}, key_of)) continue;
    blocks.insert(stretch.key(file));
    stretches.push_back(stretch);
  }
  std::vector<PieceStretch> unlisted;
  for (const RecordEntry& entry : sorted_entries) {
    const PieceKey& key = entry.info.key;
    if (entry.info.block.count != 0 || blocks.contains(key)) continue;
    const bool is_unlisted = std::ranges::binary_search(contents.unlisted, key);
    (is_unlisted ? unlisted : stretches)
        .push_back({key.train, key.attempt, {0, 1}, 1, is_unlisted});
  }
  std::ranges::sort(stretches, {}, &PieceStretch::first);
  // Storage also keeps other attempts at a train.
  std::erase_if(unlisted, [&](const PieceStretch& it) {
    return find_stretch(stretches, it.first()) != nullptr;
  });
  stretches.insert(stretches.end(), unlisted.begin(), unlisted.end());
  std::ranges::stable_sort(stretches, {}, &PieceStretch::first);
  return stretches;
}

const PieceStretch* find_stretch(std::span<const PieceStretch> stretches, TrainId train) {
  const auto later = std::ranges::upper_bound(stretches, train, {}, &PieceStretch::first);
  return later != stretches.begin() && train <= later[-1].last() ? &later[-1] : nullptr;
}

}  // namespace trainline
