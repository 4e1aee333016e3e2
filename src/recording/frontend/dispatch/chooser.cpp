#include "frontend/dispatch/chooser.h"

#include <algorithm>
#include <utility>

namespace trainline {

void Chooser::on_others_choice(TrainKey train, const Search& search) {
  const Instant now = host_.now();
  pace_.note_offer(Extent::size_of(train));
  const Instant due = search.due_since.value_or(now);
  pace_.note_answer(now - std::max(due, std::exchange(others_offered_at_, now)));
  others_offered_ = train;
}

void Chooser::on_saved(const Verdict& verdict) {
  chooser_ = verdict.reason == Reason::frontend_silent ? verdict.present().lowest() : 0;
}

bool Chooser::must_wait(TrainKey train, Search& search) const {
  if (chooses()) return false;
  const Instant now = host_.now();
  if (!search.due_since) search.due_since = now;
  // It may not have got this far.
  const bool is_queued =
      search.tried.empty() && (others_offered_ < train || outlook_.skips_the_oldest());
  const Instant since = std::max(*search.due_since, is_queued ? others_offered_at_ : Instant{});
  // A block that it passes over has most likely been declined, and goes next.
  if (train.count != 0) search.due_since = since;
  // Its cut may come later than this front-end's own.
  const Duration uncut = train.count == 0 ? 0ns : ScheduleTimes::kLongestUncut;
  const Duration usual = uncut + times_.renewal + ScheduleTimes::kMargin * pace_.usual_answer();
  // A fragment that waited for a lease might have left a short buffer, and none would be offered.
  const Duration longest = std::min(times_.lease, buffer_.lifetime() / ScheduleTimes::kMargin);
  return now - since - host_.usual_lag() <
         (outlook_.overflows() ? longest : std::min(usual, times_.lease));
}

}  // namespace trainline
