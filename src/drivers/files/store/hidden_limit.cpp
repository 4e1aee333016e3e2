#include "files/store/hidden_limit.h"

#include <algorithm>
#include <random>
#include <system_error>
#include <vector>

#include "files/part_file.h"

namespace trainline {
namespace {

constexpr Duration kTryEvery = 1s;
// Enough that a node does not change its mind with each piece.
constexpr std::uint64_t kStepBytes = 1 << 20;
constexpr std::uint64_t kMostSteps = 128;

// A file system may compress.
Bytes noise() {
  Bytes bytes = zeroed_pages(kStepBytes);
  std::ranges::generate(bytes.span(),
                        [random = std::minstd_rand()]() mutable { return std::byte(random()); });
  return bytes;
}

}  // namespace

void HiddenLimit::watch(const std::function<void()>& write) try {
  write();
} catch (const std::system_error& error) {
  if (means_full(error.code())) was_refused_ = true;
  throw;
}

bool HiddenLimit::is_reached() {
  if (!was_refused_) return false;
  // The trial must not itself fill the disk. Where it would, the free bytes tell the truth.
  const std::uint64_t steps = std::min(kMostSteps, free_bytes_at(folder_) / 4 / kStepBytes);
  if (steps == 0) return was_refused_ = false;
  const std::scoped_lock lock(mutex_);
  if (std::chrono::steady_clock::now() < try_at_) return true;
  try_at_ = std::chrono::steady_clock::now() + kTryEvery;
  try {
    PartFile(folder_ / ".room").disk().write(0, std::vector(steps, noise()));
    return was_refused_ = false;
  } catch (const std::system_error& error) {
    return was_refused_ = means_full(error.code());
  }
}

}  // namespace trainline
