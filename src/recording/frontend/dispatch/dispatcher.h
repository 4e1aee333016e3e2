#pragma once

#include <cstddef>
#include <cstdint>

#include "config/config.h"
#include "frontend/dispatch/builder_search.h"

namespace trainline {

// Sees to it that some builder has promised to save each fragment in time, and that a fragment is
// in two builders before it leaves the buffer unsaved.
//
// It takes the events, and leaves each job to a part:
//
//   Outlook        how hard pressed the front-end is, and how long anything may take
//   Answers        what builders are told of a fragment
//   Chooser        whether this front-end is the one to choose a builder
//   ClaimBook      what builders have promised, and which attempt leads
//   BuilderSearch  which fragments need another builder, and who gets the offer
//
// Its work does not grow with the number of fragments. It looks at one only when that has changed,
// when one of its own deadlines has come, or when one of its builders falls silent or returns.
//
// A "train" here is a key: of a single train, or of a block. Blocks that overlap are unrelated to
// it, and each has its own attempts (block_cutter.h). These hold between calls:
//
// - Only a fragment that is present is offered or sent, and it has one open offer at most.
// - A builder has one attempt at a key, and is offered no key that it has claimed.
// - A builder that has the offer of a block gets it again only if it asks anew, or that has
// changed.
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
  void on_change(TrainKey train, Fragment& fragment);
  void heard_from(unsigned builder);
  // Call it before `on_claim` for each of them.
  void on_claims(unsigned builder, const Claims& claims);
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
  void answer(unsigned builder, TrainKey train, Fragment& fragment) {
    answers_.answer(builder, train, fragment);
  }

  // Most of the buffer is waiting to be pulled, or the readouts lag. When most front-ends say so,
  // builders shed a train that one of them has dropped.
  [[nodiscard]] bool pressed() const { return outlook_.pressed(); }
  [[nodiscard]] bool crowded() const { return pace_.is_catching_up(); }
  [[nodiscard]] std::uint64_t takeovers() const { return search_.takeovers(); }
  [[nodiscard]] std::uint64_t copies() const { return search_.copies(); }

 private:
  void look_at(TrainKey train, Fragment& fragment);

  Host& host_;
  ScheduleTimes times_;
  Duration patience_;
  FragmentBuffer& buffer_;
  TrainLog& log_;
  Reach& reach_;
  QuoteBoard board_;
  HallPace pace_;
  Outlook outlook_;
  Answers answers_;
  Chooser chooser_;
  ClaimBook claims_;
  BuilderSearch search_;
};

}  // namespace trainline
