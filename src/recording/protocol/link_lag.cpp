#include "protocol/link_lag.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <vector>

namespace trainline {
namespace {

constexpr Duration kNoteEvery = 200ms;
constexpr Duration kMedianEvery = 50ms;
constexpr Duration kHalfLife = 30s;
// On the fastest link, acknowledgements that are delayed by 40 ms can give an estimate this long.
constexpr Duration kDelayedAcks = 150ms;
constexpr Duration kSlight = 10ms;
constexpr Duration kLongest = 5s;

}  // namespace

Duration LinkLag::Peak::at(Instant now) const {
  if (lag < kSlight) return 0ns;
  return from_seconds(to_seconds(lag) * std::exp2(-to_seconds(now - seen) / to_seconds(kHalfLife)));
}

bool LinkLag::is_due(NodeId peer, Instant now) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() || now - found->second.seen >= kNoteEvery;
}

// The bound is that of TCP's own timeout (RFC 6298).
void LinkLag::note(NodeId peer, Duration mean, Duration deviation, Instant now) {
  Peak& peak = peers_[peer];
  peak = {std::max(peak.at(now), std::min(mean + 4 * deviation - kDelayedAcks, kLongest)), now};
  if (peak.lag <= usual_.at(now) || now - usual_.seen < kMedianEvery) return;
  std::vector<Duration> lags;
  for (const Peak& it : peers_ | std::views::values) lags.push_back(it.at(now));
  const auto median = lags.begin() + (std::ssize(lags) - 1) / 2;
  std::ranges::nth_element(lags, median);
  usual_ = {*median, now};
}

Duration LinkLag::of(NodeId peer, Instant now) const {
  const auto found = peers_.find(peer);
  return std::max(usual(now), found == peers_.end() ? 0ns : found->second.at(now));
}

}  // namespace trainline
