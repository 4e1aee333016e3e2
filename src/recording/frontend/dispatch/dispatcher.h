#pragma once

#include <map>
#include <optional>
#include <vector>

#include "config/config.h"
#include "frontend/dispatch/copy_allowance.h"
#include "frontend/dispatch/fragment_buffer.h"
#include "frontend/dispatch/hall_pace.h"
#include "frontend/dispatch/quote_board.h"
#include "frontend/dispatch/rivals.h"

namespace trainline {

// Sees to it that some builder has promised to save each fragment in time, and that a fragment is
// in two builders before it leaves the buffer unsaved.
//
// Its work does not grow with the number of fragments. It looks at one only when that has changed,
// when one of its own deadlines has come, or when one of its builders falls silent or returns. What
// depends on the pace of the whole hall strikes the oldest first. So fragments in the same Plight
// form a line, which is served from its head for as long as something comes of that.
//
// A "train" here is a key: of a single train, or of a block. Blocks that overlap are unrelated to
// it, and each has its own attempts (block_cutter.h). These hold between calls:
//
// - Only a fragment that is present is offered or sent, and it has one open offer at most.
// - A builder has one attempt at a key, and is offered no key that it has claimed.
// - Whoever changes a fragment files it, so the index has it in the sets that fit, with a look that
//   is due no later than the first deadline of its offer, its claims or its patience.
// - A fragment leaves the buffer unsaved only for lack of room, after the patience, or on a
//   builder's word. It then keeps a reason for each of its trains, until they have verdicts.
// - No choice here decides a train. Front-ends that disagree cost time and bandwidth, and the
//   catalog takes the first verdict for each ID.
class Dispatcher {
 public:
  Dispatcher(Host& host, const Config& config, FragmentBuffer& buffer, TrainLog& log);

  // `catalog_works`: this front-end is in contact with a control node that can write verdicts.
  void on_tick(bool readouts_lag, bool catalog_works);
  // How long no fragment needs tending, unless something is heard.
  [[nodiscard]] Duration rest() const;

  // The fragment has been read out, or has failed to be.
  void on_readout(TrainKey train, Fragment& fragment);
  // Its builders are told what has become of it.
  void on_change(TrainKey train, const Fragment& fragment);
  void heard_from(unsigned builder);
  void on_quote(unsigned builder, const Quote& quote);
  void on_claim(unsigned builder, const Claim& claim, Fragment& fragment);
  void on_pull(unsigned builder, Fragment& fragment, const Pull& pull, std::size_t bytes);
  void on_decline(unsigned builder, const Decline& decline);
  void on_closed(unsigned builder, const Fragment& fragment);
  void on_abandon(unsigned builder, const Abandon& abandon);
  void on_link(unsigned builder, bool up);
  // Call before the buffer forgets the train.
  void on_saved(TrainKey train, const Verdict& verdict);
  void set_builders(unsigned count) { board_.set_builders(count); }

  // Tells a builder that lacks the fragment what to expect.
  void answer(unsigned builder, TrainKey train, const Fragment& fragment);

  // Most of the buffer is waiting to be pulled, or the readouts lag. When most front-ends say so,
  // builders shed a train that one of them has dropped.
  [[nodiscard]] bool pressed() const { return pressed_; }
  [[nodiscard]] bool crowded() const { return pace_.is_catching_up(); }
  [[nodiscard]] std::uint64_t takeovers() const { return takeovers_; }
  [[nodiscard]] std::uint64_t copies() const { return copies_; }

 private:
  struct Need {
    Plight plight = Plight::none;
    std::optional<Purpose> want;
  };
  // What a builder's silence means for all of its claims.
  struct Hearing {
    bool silent = false;
    bool lapsed = false;
    bool is_to_blame = false;
    bool operator==(const Hearing&) const = default;
  };

  Hearing hearing_of(unsigned builder);
  [[nodiscard]] Rivals rivals(TrainKey train, const Fragment& fragment) const;
  void review_claims(TrainKey train, Fragment& fragment, std::optional<unsigned> renewed = {});
  void on_stored(unsigned builder, const Claim& claim, Fragment& fragment);
  void note_intake(Claimant& claimant);
  void earn_copies(const Fragment* saved);
  [[nodiscard]] bool can_afford_copy() const;
  void pay_for_copy();
  void weigh_promise(TrainKey train, Claimant& claimant) const;
  [[nodiscard]] Duration horizon() const;
  [[nodiscard]] Duration longest_keep() const;
  [[nodiscard]] Duration longest_attempt() const;
  [[nodiscard]] bool is_late(const Fragment& fragment, const Claimant& claimant) const;
  [[nodiscard]] Duration longest_silence() const;
  [[nodiscard]] bool chooses() const { return host_.self().index <= chooser_; }
  [[nodiscard]] bool waits_for_module_0(TrainKey train, Search& search) const;
  [[nodiscard]] bool overflows() const;
  [[nodiscard]] Instant deadline_of(const Fragment& fragment, const Rivals& all) const;
  void ask_after(TrainKey train, Fragment& fragment);
  [[nodiscard]] Instant stale_at(const Claimant& claimant) const;
  void look_at(TrainKey train, Fragment& fragment);
  void put_aside(TrainKey train, Fragment& fragment);
  [[nodiscard]] Instant next_look(const Fragment& fragment) const;
  bool serve(Plight plight, Purpose purpose);
  bool serve(const FragmentIndex::Keys& line, Purpose purpose);
  void tend(TrainKey train, Fragment& fragment);
  [[nodiscard]] Need need_of(TrainKey train, Fragment& fragment);
  [[nodiscard]] bool is_worthwhile(const Fragment& fragment, const Rivals& all, Purpose want,
                                   const QuoteBoard::Choice& choice) const;
  // False if no builder could be found.
  bool offer(TrainKey train, Fragment& fragment, Purpose want);
  void tell_of_let_go(unsigned builder, TrainKey train);
  void tell_of_stored(unsigned builder, TrainKey train, const Fragment& fragment);
  void send_offer(unsigned builder, TrainKey train, const Fragment& fragment, Offer::Kind kind);

  Host& host_;
  ScheduleTimes times_;
  Duration patience_;
  FragmentBuffer& buffer_;
  TrainLog& log_;
  Reach& reach_;
  QuoteBoard board_;
  HallPace pace_;
  CopyAllowance allowance_;
  unsigned modules_;
  Duration quickest_{};  // A train's time to enter the quickest builder. Zero if it is not known.

  bool pressed_ = false;
  bool queueing_ = false;    // Fragments are waiting for a builder, and new ones go behind them.
  Instant shed_at_{};        // The last train that a builder shed.
  unsigned chooser_ = 0;     // The module that stands in for module 0.
  TrainKey others_offered_;  // The last train that another front-end has found a builder for,
  Instant others_offered_at_{};  // and when.
  // When the newest attempt that has taken its train in began, by how many modules it got.
  std::map<unsigned, Instant> newest_entered_;
  std::map<unsigned, Hearing> hearing_;  // By builder, as its claims were last told.
  Instant catalog_failed_at_{};
  std::uint64_t takeovers_ = 0;
  std::uint64_t copies_ = 0;
};

}  // namespace trainline
