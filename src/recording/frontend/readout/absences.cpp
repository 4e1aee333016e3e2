#include "frontend/readout/absences.h"

#include <fmt/core.h>

#include <algorithm>

namespace trainline {
namespace {

constexpr std::size_t kMostGaps = 16384;

}  // namespace

void Absences::discard(const Heard& heard) {
  add(heard);
  ++since_.discarded;
  since_.last_discarded = heard.train;
}

void Absences::believe(const Heard& heard, std::uint32_t packets) {
  add(heard);
  if (newest_ && heard.train > *newest_ + step_) {
    const std::uint64_t trains = (heard.train - *newest_ - 1) / step_;
    if (heard.follows_stop && !since_.interrupted) {
      // The last number was skipped in every module. Others may have used those before it.
      const TrainId last = heard.train - step_;
      if (trains > 1) gaps_.push_back({*newest_, last, {Reason::nothing_came}});
      gaps_.push_back({last - 1, heard.train, {Reason::no_trigger}});
    } else {
      gaps_.push_back({*newest_, heard.train, explain_gap(trains, packets)});
    }
    while (gaps_.size() > kMostGaps) gaps_.pop_front();
  }
  while (!gaps_.empty() && gaps_.back().before > heard.train) gaps_.pop_back();
  newest_ = heard.train;
  since_ = {};
}

std::optional<ReadoutFault> Absences::find(TrainId train) const {
  const auto gap = std::ranges::upper_bound(gaps_, train, {}, &Gap::before);
  return gap != gaps_.end() && gap->after < train ? std::optional(gap->fault) : std::nullopt;
}

void Absences::add(const Heard& heard) {
  since_.interrupted |= heard.interrupted;
  since_.saw_drops |= heard.follows_drops;
  since_.lost = since_.lost && heard.lost_before ? std::optional(*since_.lost + *heard.lost_before)
                                                 : std::nullopt;
}

// Where a gap has several causes, nothing tells which train had which.
ReadoutFault Absences::explain_gap(std::uint64_t trains, std::uint32_t packets) const {
  if (since_.interrupted) return {Reason::not_read_out};
  if (since_.discarded >= trains && since_.lost.value_or(0) == 0) {
    return {Reason::bad_readout,
            since_.last_discarded == newest_
                ? fmt::format("repeated train ID {} instead", raw(since_.last_discarded))
                : fmt::format("gave train ID {} instead", raw(since_.last_discarded))};
  }
  if (since_.discarded == 0 && since_.lost >= trains) {
    return {Reason::packets_missing, since_.saw_drops ? kDroppedHere : "", packets};
  }
  if (since_.discarded == 0 && since_.lost == 0) return {Reason::id_skipped};
  return {Reason::nothing_came};
}

}  // namespace trainline
