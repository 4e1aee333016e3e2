#include "protocol/transfer/repair_budget.h"

#include <algorithm>
#include <utility>

namespace trainline {
namespace {

constexpr double kShareBesideOne = 1.0 / 12;
// The port's speed is an estimate, and bytes that come in bursts inflate it.
constexpr double kUsable = 0.85;
// For each byte that the port has left idle. Without this charge, repair that had displaced the
// beam would look like repair that fills a gap.
constexpr double kGrantedPerIdle = 8;
// Its senders give up if they hear nothing for long.
constexpr double kLeastShare = 1.0 / 50;
// After the last gap between trains that repair could use, until it gets that share again.
constexpr double kLongestRestS = 2;

}  // namespace

void RepairBudget::earn(Instant now, const Port& port) {
  const double could_carry = port.bytes_per_s * to_seconds(now - std::exchange(earned_at_, now));
  const double share = std::max(kShareBesideOne / std::max(port.builders_waiting, 1U), kLeastShare);
  const auto most = static_cast<double>(port.most_saved);
  beam_is_due_ = port.beam_is_due;
  spare_ = std::clamp(spare_ + kUsable * could_carry, -most / 2, most / kGrantedPerIdle / 2);
  share_ = std::clamp(share_ + share * could_carry, -most, 0.0);
  if (port.bytes_per_s == 0) share_ = 0;  // Nothing is known of the port yet.
  from_gaps_ = std::clamp(from_gaps_ - kShareBesideOne * could_carry, 0.0,
                          kShareBesideOne * port.bytes_per_s * kLongestRestS);
}

void RepairBudget::note_beam(std::size_t bytes) { spare_ -= static_cast<double>(bytes); }

void RepairBudget::spend(std::size_t bytes) {
  spare_ -= static_cast<double>(bytes) * (1 + 1 / kGrantedPerIdle);
  share_ -= static_cast<double>(bytes);
  if (!beam_is_due_) from_gaps_ += static_cast<double>(bytes);
}

}  // namespace trainline
