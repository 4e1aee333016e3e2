#include "control/table/wait_history.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace trainline {
namespace {

constexpr Duration kKeptFor = 10s;

}  // namespace

void WaitHistory::add(Instant now, unsigned builder, Waits waits) {
  if (waits.pieces != 0) entries_.push_back({now, builder, waits});
  while (!entries_.empty() && now - entries_.front().at > kKeptFor) entries_.pop_front();
}

std::optional<Duration> WaitHistory::mean(Instant now, Window window) const {
  const auto add_to = [](Waits& sum, Waits more) {
    sum.seconds += more.seconds;
    sum.pieces += more.pieces;
  };
  const auto mean_of = [](Waits waits) { return 1.0 * waits.seconds / waits.pieces; };
  std::map<unsigned, Waits> by_builder;
  Waits all;
  for (const Entry& entry : entries_ | std::views::reverse) {
    const Duration age = now - entry.at;
    if (age > kKeptFor || (age > window.time && all.pieces >= window.pieces)) break;
    add_to(by_builder[entry.builder], entry.waits);
    add_to(all, entry.waits);
  }
  if (all.pieces < window.pieces) return std::nullopt;
  if (by_builder.size() > 1) {
    const Waits worst = std::ranges::max(by_builder | std::views::values, {}, mean_of);
    all = {all.seconds - worst.seconds, all.pieces - worst.pieces};
  }
  return from_seconds(mean_of(all));
}

}  // namespace trainline
