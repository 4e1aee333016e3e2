#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "protocol/messages/evidence.h"

// Consecutive trains have nearly the same history. So in an offer, each train after the first has
// only the entries that are new or have changed, and names those that it has `forgotten`.
namespace trainline {

struct Offer;

// `trains` has the evidence of each train in the fragment, in order.
void set_evidence(Offer& offer, std::span<const Evidence* const> trains);

// The evidence that an offer had, by the position of its train in the fragment.
class BlockEvidence {
 public:
  explicit BlockEvidence(const Offer& offer);

  [[nodiscard]] std::size_t size() const { return briefs_.size(); }
  // All but its history is as it was given.
  [[nodiscard]] const Evidence& brief(std::size_t at) const { return briefs_[at]; }
  // As it was given. It is quick while `at` rises from one call to the next.
  [[nodiscard]] Evidence whole(std::size_t at);

 private:
  std::vector<Evidence> briefs_;
  std::vector<PastTrain> history_;  // After so many of those:
  std::size_t applied_ = 0;
};

}  // namespace trainline
