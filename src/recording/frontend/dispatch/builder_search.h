#pragma once

#include <cstdint>
#include <optional>

#include "frontend/dispatch/chooser.h"
#include "frontend/dispatch/claim_book.h"
#include "frontend/dispatch/copy_allowance.h"

namespace trainline {

// Finds builders for the fragments that need one: a first, a rival for one that is late, or one for
// a copy.
//
// What depends on the pace of the whole hall strikes the oldest first. So fragments in the same
// Plight form a line, which is served from its head for as long as something comes of that.
class BuilderSearch {
 public:
  struct Parts {
    FragmentBuffer& buffer;
    TrainLog& log;
    QuoteBoard& board;
    HallPace& pace;
    const Outlook& outlook;
    const Chooser& chooser;
    const ClaimBook& claims;
    Answers& answers;
  };

  BuilderSearch(Host& host, const Config& config, const Parts& parts);

  // This front-end is in contact with no control node that can write verdicts.
  void note_catalog_failure() { catalog_failed_at_ = host_.now(); }
  void serve_lines();
  // Offers a new fragment at once, unless it must go behind others.
  void on_readout(TrainKey train, Fragment& fragment);
  // Offers it at once if it has no builder.
  void tend(TrainKey train, Fragment& fragment);
  // Puts it in the line that fits, and plans its next look.
  void put_aside(TrainKey train, Fragment& fragment);
  // `saved` is null if this front-end knew nothing of the train.
  void earn_copies(const Fragment* saved);
  void pay_for_copy();

  // Fragments are waiting for a builder, and new ones go behind them.
  [[nodiscard]] bool is_queueing() const { return queueing_; }
  [[nodiscard]] std::uint64_t takeovers() const { return takeovers_; }
  [[nodiscard]] std::uint64_t copies() const { return copies_; }

 private:
  struct Need {
    Plight plight = Plight::none;
    std::optional<Purpose> want;
  };

  [[nodiscard]] bool can_afford_copy() const;
  [[nodiscard]] Instant next_look(const Fragment& fragment) const;
  bool serve(Plight plight, Purpose purpose);
  bool serve(const FragmentIndex::Keys& line, Purpose purpose, TrainKey from = {});
  bool serve_from_middle();
  [[nodiscard]] Need need_of(TrainKey train, Fragment& fragment);
  [[nodiscard]] bool is_worthwhile(const Fragment& fragment, const Rivals& all, Purpose want,
                                   const QuoteBoard::Choice& choice) const;
  // False if no builder could be found.
  bool offer(TrainKey train, Fragment& fragment, Purpose want);

  Host& host_;
  ScheduleTimes times_;
  Duration patience_;
  unsigned modules_;
  FragmentBuffer& buffer_;
  TrainLog& log_;
  QuoteBoard& board_;
  HallPace& pace_;
  const Outlook& outlook_;
  const Chooser& chooser_;
  const ClaimBook& claims_;
  Answers& answers_;
  CopyAllowance allowance_;
  bool queueing_ = false;
  TrainKey skipped_to_;  // In an overload, older blocks go behind all others.
  Instant catalog_failed_at_{};
  std::uint64_t takeovers_ = 0;
  std::uint64_t copies_ = 0;
};

}  // namespace trainline
