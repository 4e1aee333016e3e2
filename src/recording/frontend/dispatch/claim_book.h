#pragma once

#include <map>
#include <optional>

#include "frontend/dispatch/answers.h"

namespace trainline {

// Keeps the claimants of each fragment: what they have promised, whether that still counts, and
// which part each has been told to play. The caller files the fragment afterwards.
class ClaimBook {
 public:
  ClaimBook(Host& host, const Config& config, FragmentBuffer& buffer, QuoteBoard& board,
            HallPace& pace, const Outlook& outlook, Answers& answers)
      : host_(host),
        times_(config),
        buffer_(buffer),
        board_(board),
        pace_(pace),
        outlook_(outlook),
        answers_(answers) {}

  // Has the claims looked at of the builders that have fallen silent, or have returned.
  void on_tick();
  void enter(unsigned builder, const Claim& claim, Fragment& fragment);
  void on_stored(unsigned builder, const Claim& claim, Fragment& fragment);
  // `fragment` is null if this front-end knew nothing of the train.
  void on_saved(Fragment* fragment);
  // Notes which claimants are silent, removes claims that have lapsed, and tells each attempt its
  // part if that has changed. `renewed` names a builder whose claim has just arrived.
  void review(TrainKey train, Fragment& fragment, std::optional<unsigned> renewed = {});
  void ask_after(TrainKey train, Fragment& fragment);
  // From then on `ask_after` asks it.
  [[nodiscard]] Instant stale_at(const Claimant& claimant) const;

 private:
  // What a builder's silence means for all of its claims.
  struct Hearing {
    bool silent = false;
    bool lapsed = false;
    bool is_to_blame = false;
    bool operator==(const Hearing&) const = default;
  };

  Hearing hearing_of(unsigned builder);
  void note_intake(Claimant& claimant);
  void weigh_promise(TrainKey train, Claimant& claimant) const;

  Host& host_;
  ScheduleTimes times_;
  FragmentBuffer& buffer_;
  QuoteBoard& board_;
  HallPace& pace_;
  const Outlook& outlook_;
  Answers& answers_;
  // When the newest attempt that has taken its train in began, by how many modules it got.
  std::map<unsigned, Instant> newest_entered_;
  std::map<unsigned, Hearing> hearing_;  // By builder, as its claims were last told.
};

}  // namespace trainline
