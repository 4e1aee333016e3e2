#include "udp/packet_loans.h"

#include <algorithm>

#include "sources/jungfrau_packet.h"

namespace trainline {

static_assert(jungfrau::kPixelBytes == FrameWords::kPartBytes);

std::shared_ptr<const LentFrame> PacketLoans::lend(TrainId train,
                                                   std::vector<const std::byte*> packets,
                                                   std::size_t size, std::uint64_t position) {
  auto frame = std::make_shared<LentFrame>(std::move(packets), size,
                                           [log = log_, position] { return log->holds(position); });
  if (is_due(position)) {
    frame->rescue();
  } else {
    loans_.push_back({frame, train, position});
  }
  return frame;
}

void PacketLoans::rescue(std::span<const PacketSorter::Run> runs) {
  while (!loans_.empty() && !log_->holds(loans_.front().position)) loans_.pop_front();
  if (runs.empty()) return;
  const auto young =
      std::ranges::partition_point(loans_, [this](const Loan& it) { return is_due(it.position); });
  const auto settle = [&](const Loan& loan) {
    const auto has_it = [&](const auto& run) {
      return run.first <= loan.train && loan.train <= run.last;
    };
    if (std::ranges::none_of(runs, has_it)) return false;
    if (const std::shared_ptr<LentFrame> frame = loan.frame.lock()) frame->rescue();
    return true;
  };
  loans_.erase(std::remove_if(loans_.begin(), young, settle), young);
}

bool PacketLoans::is_due(std::uint64_t position) const {
  return log_->age_of(position) > 1.0 / (kLoansInBuffer + 1);
}

}  // namespace trainline
