#include "protocol/block_evidence.h"

#include <algorithm>

#include "base/check.h"
#include "protocol/messages/train_messages.h"

namespace trainline {
namespace {

Evidence changes_to(const std::vector<PastTrain>& before, Evidence own) {
  auto old = before.begin();
  auto kept = own.history.begin();
  for (const PastTrain& past : own.history) {
    for (; old != before.end() && old->train < past.train; ++old) {
      own.forgotten.push_back(old->train);
    }
    const bool is_known = old != before.end() && old->train == past.train;
    if (!is_known || *old++ != past) *kept++ = past;
  }
  for (; old != before.end(); ++old) own.forgotten.push_back(old->train);
  own.history.erase(kept, own.history.end());
  return own;
}

void apply_changes(const Evidence& changes, std::vector<PastTrain>& history) {
  const auto place_of = [&](TrainId train) {
    return std::ranges::lower_bound(history, train, {}, &PastTrain::train);
  };
  for (const TrainId train : changes.forgotten) {
    const auto place = place_of(train);
    if (place != history.end() && place->train == train) history.erase(place);
  }
  for (const PastTrain& past : changes.history) {
    if (const auto place = place_of(past.train);
        place != history.end() && place->train == past.train) {
      *place = past;
    } else {
      history.insert(place, past);
    }
  }
}

}  // namespace

void set_evidence(Offer& offer, std::span<const Evidence* const> trains) {
  check(!trains.empty(), "a fragment has a train");
  offer.evidence = *trains.front();
  offer.block_evidence.clear();
  offer.block_evidence.reserve(trains.size() - 1);
  for (std::size_t at = 1; at < trains.size(); ++at) {
    offer.block_evidence.push_back(changes_to(trains[at - 1]->history, *trains[at]));
  }
}

BlockEvidence::BlockEvidence(const Offer& offer) {
  briefs_.reserve(offer.block_evidence.size() + 1);
  briefs_.push_back(offer.evidence);
  briefs_.insert(briefs_.end(), offer.block_evidence.begin(), offer.block_evidence.end());
}

Evidence BlockEvidence::whole(std::size_t at) {
  check(at < size(), "a fragment has the train");
  if (at + 1 < applied_) {
    history_.clear();
    applied_ = 0;
  }
  for (; applied_ <= at; ++applied_) apply_changes(briefs_[applied_], history_);
  Evidence all = briefs_[at];
  all.history = history_;
  all.forgotten.clear();
  return all;
}

}  // namespace trainline
