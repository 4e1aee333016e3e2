#include "catalog/saved_trains.h"

#include <algorithm>
#include <span>

namespace trainline {
namespace {

template <class T>
std::span<T> part_of(std::vector<T>& by_offset, BlockSpan trains) {
  const std::size_t first = std::min<std::size_t>(trains.offset, by_offset.size());
  return std::span(by_offset).subspan(
      first, std::min<std::size_t>(trains.count, by_offset.size() - first));
}

}  // namespace

std::vector<TrainId> saved_trains(const Verdict& verdict, std::uint64_t step) {
  if (!verdict.saved()) return {};
  if (verdict.block.count == 0) return {verdict.train};
  std::vector<ModuleSet> stored(verdict.block.count, verdict.present());
  for (const BlockGap& gap : verdict.block.gaps) {
    const std::span lacking = part_of(stored, gap.trains);
    for (std::size_t at = gap.headers.size(); at < lacking.size(); ++at) {
      lacking[at] = lacking[at] - gap.modules;
    }
  }
  for (const BlockSpan trimmed : verdict.trimmed) {
    std::ranges::fill(part_of(stored, trimmed), ModuleSet{});
  }
  std::vector<TrainId> trains;
  for (std::size_t offset = 0; offset < stored.size(); ++offset) {
    if (!stored[offset].empty()) trains.push_back(verdict.train + offset * step);
  }
  return trains;
}

std::uint64_t count_saved_trains(const LedgerBlock& verdicts) {
  std::uint64_t count = 0;
  for (const Verdict& verdict : verdicts) count += saved_trains(verdict, 1).size();
  return count;
}

void count_only_for(Verdict& verdict, const std::vector<bool>& by_offset) {
  verdict.trimmed.clear();
  for (std::uint32_t offset = 0; offset < by_offset.size(); ++offset) {
    if (by_offset[offset]) continue;
    if (offset == 0 || by_offset[offset - 1]) verdict.trimmed.push_back({offset, 0});
    ++verdict.trimmed.back().count;
  }
}

bool narrow(Verdict& verdict, TrainId first, TrainId last, std::uint64_t step) {
  std::vector<bool> counts(verdict.trains());
  for (std::uint32_t offset = 0; offset < counts.size(); ++offset) {
    const TrainId train = verdict.train + offset * step;
    counts[offset] = first <= train && train <= last && verdict.counts_for(offset);
  }
  if (std::ranges::count(counts, true) == 0) return false;
  count_only_for(verdict, counts);
  return !saved_trains(verdict, step).empty();
}

std::vector<PieceStretch> stretches_of(const Verdict& verdict, unsigned module,
                                       std::uint64_t step) {
  if (!verdict.saved() || !verdict.present().contains(module)) return {};
  enum class Frames : std::uint8_t { none, good, out_of_step };
  std::vector frames(verdict.trains(),
                     verdict.out_of_step.contains(module) ? Frames::out_of_step : Frames::good);
  for (const BlockGap& gap : verdict.block.gaps) {
    if (!gap.modules.contains(module)) continue;
    const std::span lacking = part_of(frames, gap.trains);
    for (std::size_t at = 0; at < lacking.size(); ++at) {
      lacking[at] = at < gap.headers.size() ? Frames::out_of_step : Frames::none;
    }
  }
  for (const BlockSpan trimmed : verdict.trimmed) {
    std::ranges::fill(part_of(frames, trimmed), Frames::none);
  }

  std::vector<PieceStretch> stretches;
  for (std::uint32_t offset = 0; offset < frames.size(); ++offset) {
    if (frames[offset] == Frames::none) continue;
    if (offset == 0 || frames[offset] != frames[offset - 1]) {
      stretches.push_back({verdict.train,
                           verdict.attempt,
                           {offset, 0},
                           step,
                           frames[offset] == Frames::out_of_step});
    }
    ++stretches.back().trains.count;
  }
  return stretches;
}

}  // namespace trainline
