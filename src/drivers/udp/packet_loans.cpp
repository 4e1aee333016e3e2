#include "udp/packet_loans.h"

#include <algorithm>

#include "sources/jungfrau_packet.h"

namespace trainline {
namespace {

static_assert(jungfrau::kPixelBytes == FrameWords::kPartBytes);

// As in PacketLog::age_of.
constexpr double kLateAfter = 1.0 / 8;
constexpr double kRescuedAfter = 3.0 / 4;

}  // namespace

std::shared_ptr<const LentFrame> PacketLoans::lend(TrainId train,
                                                   std::vector<const std::byte*> packets,
                                                   std::size_t size, std::uint64_t position) {
  auto frame = std::make_shared<LentFrame>(std::move(packets), size,
                                           [log = log_, position] { return log->holds(position); });
  if (const double age = log_->age_of(position); age > kRescuedAfter) {
    frame->rescue();
  } else {
    loans_.push_back({frame, train, position, age > kLateAfter});
  }
  return frame;
}

void PacketLoans::rescue(std::span<const PacketSorter::Run> runs) {
  const auto young = std::ranges::partition_point(
      loans_, [&](const Loan& it) { return log_->age_of(it.position) > kRescuedAfter; });
  const auto settle = [&](const Loan& loan) {
    const auto has_it = [&](const auto& run) {
      return run.first <= loan.train && loan.train <= run.last;
    };
    if (!loan.was_late && std::ranges::none_of(runs, has_it)) return loan.frame.expired();
    if (const std::shared_ptr<LentFrame> frame = loan.frame.lock()) frame->rescue();
    return true;
  };
  loans_.erase(std::remove_if(loans_.begin(), young, settle), young);
}

}  // namespace trainline
