#include "protocol/piece_padding.h"

#include <algorithm>
#include <cmath>

#include "protocol/closing_room.h"
#include "protocol/schedule_times.h"

namespace trainline {
namespace {

constexpr int kRecentBlocks = 32;
constexpr double kRowBytes = 96;

}  // namespace

double expected_block_trains(const RunSettings& settings, const Run* run) {
  if (!settings.has_blocks()) return 1;
  double trains = 0;
  double blocks = 0;
  if (run != nullptr) {
    for (auto it = run->verdicts.rbegin(); it != run->verdicts.rend() && blocks < kRecentBlocks;
         ++it) {
      if (!it->second.saved()) break;
      trains += it->second.trains();
      ++blocks;
    }
  }
  if (blocks == kRecentBlocks) return trains / blocks;
  const auto longest = static_cast<double>(
      std::max<Duration::rep>(1, ScheduleTimes::kLongestUncut / settings.beat.period));
  return settings.cell_trains() / std::ceil(settings.cell_trains() / longest);
}

double padding_per_train(double block_trains) {
  constexpr auto kOfAPiece = static_cast<double>(kPiecePaddingBytes);
  return std::min(kOfAPiece, kOfAPiece / std::max(block_trains, 1.0) + kRowBytes);
}

}  // namespace trainline
