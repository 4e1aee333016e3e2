#include "client/given_up_wait.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "client/pending.h"
#include "protocol/adoption.h"

namespace trainline {
namespace {

constexpr Duration kLookEvery = 300ms;
constexpr Duration kLongestStandstill = 20s;  // As on disks that have no room for the parity.

std::set<RangeKey> ranges_that_may_gain(const Run& run) {
  std::set<RangeKey> ranges;
  for (const TrainId train : run.verdicts | std::views::keys) {
    if (run.is_given_up(train)) ranges.insert(run.range_of(train));
  }
  if (run.last && run.may_be_longer()) ranges.insert(run.range_of(run.train_from(*run.last + 1)));
  return ranges;
}

bool may_have_more(const Survey& survey, const Run& run) {
  if (!survey.silent.empty()) return true;
  if ((survey.answered - survey.failed).size() < fewest_nodes(run.settings)) return false;
  if (run.may_be_longer() && readable_past_the_end(run, survey)) return true;
  return std::ranges::any_of(run.ledger_block(survey.range.index), [&](const Verdict& verdict) {
    return run.is_given_up(verdict.train) &&
           adopt(run, run.settings, survey, verdict.train, {}, false).modules() >
               verdict.present().size();
  });
}

class GivenUpWait {
 public:
  GivenUpWait(Session& session, RunId run, Session::Step finish)
      : session_(session), run_(run), finish_(std::move(finish)) {}

  bool operator()() {
    const Run& run = session_.run(run_);
    const Instant now = session_.host().now();
    if (!stored_bytes_) ranges_ = ranges_that_may_gain(run);
    if (std::exchange(stored_bytes_, run.stored_bytes) != run.stored_bytes) gained_at_ = now;
    if (survey_.ready()) {
      const std::shared_ptr<Survey> survey = survey_.take();
      if (!may_have_more(*survey, run) || now - gained_at_ > kLongestStandstill) {
        ranges_.erase(survey->range);
      } else {
        look_at_ = now + kLookEvery;
        session_.waiting_for("the trains that were given up, which storage has again");
      }
    }
    if (ranges_.empty()) return finish_();
    if (survey_.idle() && now >= look_at_) {
      session_.reader().survey(*ranges_.begin(), /*audit=*/false, survey_.expect());
    }
    return false;
  }

 private:
  Session& session_;
  RunId run_;
  Session::Step finish_;
  std::set<RangeKey> ranges_;  // Of which storage may still have more.
  Pending<std::shared_ptr<Survey>> survey_;
  std::optional<std::uint64_t> stored_bytes_;  // None until it has begun.
  Instant gained_at_{};
  Instant look_at_{};
};

}  // namespace

bool may_regain_trains(const Run& run) {
  return run.may_be_longer() || run.by_reason.contains(Reason::given_up);
}

Session::Step given_up_back_step(Session& session, RunId run, Session::Step finish) {
  return Session::make_step<GivenUpWait>(session, run, std::move(finish));
}

}  // namespace trainline
