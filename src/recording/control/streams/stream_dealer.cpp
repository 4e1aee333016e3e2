#include "control/streams/stream_dealer.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "catalog/ledger_row.h"
#include "protocol/observers_group.h"

namespace trainline {
namespace {

constexpr std::size_t kMostWorkers = 128;      // Builders serve 256 viewers of all kinds.
constexpr std::size_t kKeptForOperators = 32;  // They get these even if observers have the above.
constexpr std::size_t kMostVerdicts = 20'000;
constexpr Duration kLongestFetch = 30s;  // A train that a worker holds for longer is skipped.
// After this node restarts, it must know the trains that were saved before it hears of a group.
constexpr Duration kWorkersReturnWithin = 10s;
constexpr Duration kOldest = 24h * 3650;

}  // namespace

bool StreamDealer::has_room_in(const std::string& group) const {
  const auto is_operators = [](const std::string& name) {
    return !name.starts_with(kObserversGroup);
  };
  const auto operators = std::ranges::count_if(group_of_ | std::views::values, is_operators);
  return group_of_.size() < kMostWorkers ||
         (is_operators(group) && std::cmp_less(operators, kKeptForOperators));
}

void StreamDealer::on_wish(NodeId from, const StreamWish& wish) {
  if (from.role != Role::client || wish.age < 0s || wish.age > kOldest) return;
  if (!group_of_.contains(from) && !has_room_in(wish.group)) {
    host_.send(from, StreamDeal{.refusal = fmt::format("a hall serves at most {} streams at once",
                                                       kMostWorkers)});
    return;
  }
  const std::string& name = group_of_.try_emplace(from, wish.group).first->second;
  StreamGroup& group = groups_.try_emplace(name, host_, catalog_, recent_).first->second;
  group.note(from.index, wish);
  if (coordinates_) group.deal();
}

void StreamDealer::on_unlinked(NodeId peer) {
  const auto entry = group_of_.extract(peer);
  if (entry.empty()) return;
  StreamGroup& group = groups_.at(entry.mapped());
  group.remove(peer.index);
  if (group.empty()) groups_.erase(entry.mapped());
}

void StreamDealer::on_command(const Command& command) {
  const auto* decide = std::get_if<Decide>(&command);
  if (decide == nullptr || is_track(decide->run) || !decide->verdict.saved()) return;
  const Verdict& verdict = decide->verdict;
  const std::uint64_t step = catalog_.find(decide->run)->step();
  std::vector<BlockSpan> worth = verdict.alike();
  std::erase_if(worth,
                [&](BlockSpan it) { return row_of(verdict, it.offset, step).good().empty(); });
  if (!worth.empty()) {
    const TrainId first = verdict.train + worth.front().offset * step;
    recent_[{decide->run, first}] = {verdict, host_.now(), std::move(worth)};
  }
  if (coordinates_ && !groups_.empty()) host_.tick_within(0s);
}

void StreamDealer::on_tick(bool coordinates) {
  coordinates_ = coordinates;
  Duration keep = kWorkersReturnWithin;
  for (const StreamGroup& group : groups_ | std::views::values) {
    keep = std::max(keep, group.max_lag() + kLongestFetch);
  }
  while (!recent_.empty() &&
         (recent_.size() > kMostVerdicts || host_.now() - recent_.begin()->second.came > keep)) {
    recent_.erase(recent_.begin());
  }
  for (StreamGroup& group : groups_ | std::views::values) {
    coordinates ? group.deal() : group.stand_down();
  }
}

}  // namespace trainline
