#include "frontend/dispatch/overlaps.h"

#include <algorithm>
#include <ranges>

#include "protocol/schedule_times.h"

namespace trainline {
namespace {

bool is_gone(const Fragment& fragment) { return fragment.state == Fragment::State::gone; }

// The attempt lacks some of this module's frames, or is about to hear that it must.
bool goes_without(const Claim& claim, const Fragment* own) {
  if (claim.need == Claim::Need::lacking) return true;
  return own != nullptr &&
         (!own->contents.gaps().empty() || (is_gone(*own) && claim.need != Claim::Need::held));
}

}  // namespace

// Between equals that each have frames which the other cannot get, the earlier one wins, since the
// later one was begun by a front-end that had been away. Front-ends can disagree on which that is,
// and a stored attempt may never get its verdict. So a wait ends well before the builder's
// patience.
Precedence precedence_among_overlaps(const FragmentBuffer& buffer, const Config& config,
                                     unsigned builder, const Claim& claim, Instant now) {
  if (claim.train.count == 0 || claim.stage == Claim::Stage::stored) return Precedence::goes_ahead;
  const auto found = buffer.all().find(claim.train);
  const Fragment* own = found == buffer.all().end() ? nullptr : &found->second;
  const bool has_claimed = own != nullptr && own->claimants.contains(builder);
  const Instant since = has_claimed ? own->claimants.at(builder).since : now;
  const Instant clearly_earlier = since - ScheduleTimes(config).renewal;
  const Extent extent = buffer.extent_of(claim.train);

  TrainId superseded_before = claim.train.train;
  bool is_outbid = false;
  for (const TrainKey block : buffer.overlapping(claim.train)) {
    if (block == claim.train) continue;
    const Fragment& other = buffer.all().at(block);
    const bool has_only_copy = is_gone(other) && goes_without(claim, own);
    const auto is_better = [&](unsigned modules, bool wins_a_tie) {
      return modules > claim.modules() || (modules == claim.modules() && wins_a_tie);
    };
    if (is_better(other.stored_modules, has_only_copy && other.stored)) {
      is_outbid = true;
      if (block.train <= superseded_before) {
        superseded_before =
            std::max(superseded_before, buffer.extent_of(block).last().train + extent.step);
      }
    }
    // It still counts on this module, and would be stored before its next claim.
    is_outbid = is_outbid || (has_only_copy && other.stored && claim.need <= Claim::Need::unheard);
    for (const Claimant& rival : other.claimants | std::views::values) {
      const bool wins_a_tie = has_only_copy && rival.holds() && rival.since < clearly_earlier;
      is_outbid = is_outbid || (!rival.lapsed && is_better(rival.claim.whole, wins_a_tie));
    }
  }
  if (superseded_before > extent.last().train) return Precedence::superseded;
  return is_outbid && now - since < config.recovery.patience / ScheduleTimes::kMargin
             ? Precedence::waits
             : Precedence::goes_ahead;
}

}  // namespace trainline
