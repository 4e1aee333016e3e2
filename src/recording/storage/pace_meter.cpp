#include "storage/pace_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace trainline {
namespace {

constexpr double kMemoryS = 0.5;
constexpr double kUnmeasured = StoragePace::kUnmeasured;
constexpr double kPauseMemoryS = 2;
constexpr Duration kLateTick = 50ms;  // A tick that is later than this was held up by a pause.
// Behind a slow link the disk is often idle. But a link seems busy for as long as builders are.
constexpr double kDiskHasTimeToSpare = 1.25;
constexpr double kOftenPaused = 0.1;

}  // namespace

void PaceMeter::sample(WallTime now, Duration asked, Queue link, Queue disk) {
  const WallTime last = std::exchange(sampled_, now);
  if (last == WallTime{} || now < last) return;
  const Duration passed = now - last;
  const Duration paused = passed - asked > kLateTick ? passed - asked : 0ns;
  paused_ *= std::exp(-to_seconds(passed) / kPauseMemoryS);
  paused_ += 1 - std::exp(-to_seconds(paused) / kPauseMemoryS);
  link_.add(to_seconds(passed - paused), link);
  disk_.add(to_seconds(passed - paused), disk);
}

StoragePace PaceMeter::pace() const {
  const Limp slower =
      disk_.bytes_per_s() < std::min(kUnmeasured, kDiskHasTimeToSpare * link_.bytes_per_s())
          ? Limp::disk
          : Limp::link;
  return {static_cast<float>(std::min(link_.bytes_per_s(), disk_.bytes_per_s()) * (1 - paused_)),
          static_cast<float>(link_.bytes / kMemoryS),
          paused_ > kOftenPaused ? Limp::pauses : slower};
}

void PaceMeter::Stage::add(double seconds, Queue queue) {
  const double busy = std::min(seconds, to_seconds(queue.busy));
  all_busy_s += busy;
  if (batch_s == 0) batched_bytes = static_cast<double>(queue.batched_bytes);
  if (queue.batched_bytes != 0 && queue.done_bytes == done_bytes) {
    batch_s += busy;
    return;
  }
  const double kept = std::exp(-(seconds + batch_s) / kMemoryS);
  busy_s = busy_s * kept + busy + std::exchange(batch_s, 0);
  bytes = bytes * kept + static_cast<double>(queue.done_bytes - done_bytes);
  done_bytes = queue.done_bytes;
}

double PaceMeter::Stage::bytes_per_s() const {
  constexpr double kEnoughBusyS = 0.05;
  const auto rate = [](double bytes, double s) {
    return s < kEnoughBusyS ? kUnmeasured : bytes / s;
  };
  return std::min(rate(bytes, busy_s), rate(batched_bytes, batch_s));
}

}  // namespace trainline
