#include "catalog/saved_trains.h"

#include <algorithm>
#include <span>

namespace trainline {
namespace {

std::uint32_t trains_in(const Verdict& verdict) { return std::max(verdict.block.count, 1U); }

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

BlockTrain train_in(const Verdict& verdict, std::size_t offset) {
  if (verdict.block.count == 0) return {verdict.frames, verdict.triggered_at, verdict.time_quality};
  return offset < verdict.block.trains.size() ? verdict.block.trains[offset] : BlockTrain{};
}

bool narrow(Verdict& verdict, TrainId first, TrainId last, std::uint64_t step) {
  const std::uint32_t count = trains_in(verdict);
  const TrainId its_last = verdict.train + (count - 1) * step;
  if (last < verdict.train || first > its_last) return false;
  if (first > verdict.train) {
    const auto before = static_cast<std::uint32_t>((first - verdict.train + step - 1) / step);
    verdict.trimmed.push_back({0, before});
  }
  if (last < its_last) {
    const auto end = static_cast<std::uint32_t>((last - verdict.train) / step + 1);
    verdict.trimmed.push_back({end, count - end});
  }
  return !saved_trains(verdict, step).empty();
}

std::vector<PieceStretch> stretches_of(const Verdict& verdict, unsigned module,
                                       std::uint64_t step) {
  if (!verdict.saved() || !verdict.present().contains(module)) return {};
  enum class Frames : std::uint8_t { none, good, out_of_step };
  std::vector frames(trains_in(verdict),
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
      stretches.push_back({verdict.train, verdict.attempt, {offset, 0}, step,
                           frames[offset] == Frames::out_of_step});
    }
    ++stretches.back().trains.count;
  }
  return stretches;
}

}  // namespace trainline
