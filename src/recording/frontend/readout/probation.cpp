#include "frontend/readout/probation.h"

#include <algorithm>
#include <utility>

#include "catalog/ledger_row.h"

namespace trainline {

void Probation::on_train(TrainId train, bool may_hide_pause, bool begins_anew, Instant now) {
  while (begins_anew && !hold_ups_.empty()) release_oldest();
  const TrainId before = std::exchange(newest_, train);
  if (!may_hide_pause) return;
  if (hold_ups_.empty() || hold_ups_.back().last != before)
    hold_ups_.push_back({train, train, now});
  hold_ups_.back().last = train;
}

void Probation::add(TrainKey train, EncodingQueue::Encoded encoded, const Evidence& evidence) {
  const auto has_it = [&](const HoldUp& it) {
    return it.first <= train.train && train.train <= it.last;
  };
  if (std::ranges::none_of(hold_ups_, has_it)) return release_(train, std::move(encoded), evidence);
  held_.insert_or_assign(train, Held{std::move(encoded), evidence});
}

// The first trains after a pause can be kept apart too, so only a complete one ends the wait.
// Modules that have missed the same triggers agree with each other, and may outvote the rest.
void Probation::on_verdict(const Verdict& verdict, std::uint64_t step) {
  if (hold_ups_.empty()) return;
  for (const LedgerRow& row : rows_of(verdict, step)) {
    if (row.train > newest_) return;
    const bool all_agree = row.outcome == Outcome::complete && row.good().size() > 1;
    for (HoldUp& it : hold_ups_) {
      if (row.train <= it.last) break;
      if (row.out_of_step.contains(module_)) it.finding = Finding::slipped;
      if (all_agree) it.finding = Finding::paused;
    }
    while (!hold_ups_.empty() && hold_ups_.front().finding == Finding::paused) release_oldest();
  }
}

void Probation::advance(Instant now) {
  while (!hold_ups_.empty() && now - hold_ups_.front().since > patience_) release_oldest();
}

// After a pause, the times that were worked out for these trains are wrong, and must refute
// nothing. After a slip, no earlier train may vouch for them.
void Probation::release_oldest() {
  const HoldUp hold_up = hold_ups_.front();
  hold_ups_.pop_front();
  for (auto next = held_.begin(); next != held_.end();) {
    const auto it = next++;
    if (it->first.train < hold_up.first || it->first.train > hold_up.last) continue;
    auto node = held_.extract(it);
    Evidence& evidence = node.mapped().evidence;
    if (hold_up.finding == Finding::slipped) {
      std::erase_if(evidence.history,
                    [&](const PastTrain& past) { return past.train < hold_up.first; });
    }
    for (PastTrain& past : evidence.history) {
      if (hold_up.finding != Finding::none && past.train >= hold_up.first) past.arrived = {};
    }
    release_(node.key(), std::move(node.mapped().encoded), evidence);
  }
}

}  // namespace trainline
