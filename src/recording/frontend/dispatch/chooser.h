#pragma once

#include "frontend/dispatch/outlook.h"

namespace trainline {

// Which front-end chooses a train's builder.
//
// Quotes reach front-ends at different moments, so they would often choose different builders for
// one train. Module 0 therefore chooses, and the others only if no claim comes of that. While it
// is silent, the lowest module that is saved takes its place.
class Chooser {
 public:
  Chooser(Host& host, const Config& config, const FragmentBuffer& buffer, HallPace& pace,
          const Outlook& outlook)
      : host_(host), times_(config), buffer_(buffer), pace_(pace), outlook_(outlook) {}

  // Another front-end has found the train a builder.
  void on_others_choice(TrainKey train, const Search& search);
  void on_saved(const Verdict& verdict);

  [[nodiscard]] bool chooses() const { return host_.self().index <= chooser_; }
  // Whether an offer that is due is still left to another front-end.
  [[nodiscard]] bool must_wait(TrainKey train, Search& search) const;

 private:
  Host& host_;
  ScheduleTimes times_;
  const FragmentBuffer& buffer_;
  HallPace& pace_;
  const Outlook& outlook_;
  unsigned chooser_ = 0;         // The module that stands in for module 0.
  TrainKey others_offered_;      // The last train that another front-end has found a builder for,
  Instant others_offered_at_{};  // and when.
};

}  // namespace trainline
