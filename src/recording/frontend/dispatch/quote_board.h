#pragma once

#include <climits>
#include <optional>
#include <vector>

#include "frontend/dispatch/fragment.h"
#include "frontend/dispatch/routing.h"
#include "protocol/node.h"
#include "protocol/schedule_times.h"

namespace trainline {

// Why a fragment needs another builder, most urgent first.
enum class Purpose : std::uint8_t {
  build,  // No builder can be counted on to save it.
  race,   // Those that can are too slow.
  copy,   // It may leave the buffer with only one builder holding it.
};

// Keeps each builder's latest quote, which says how soon it could take in a train and whether it
// has memory for one. From those it chooses the builder for the next offer.
class QuoteBoard {
 public:
  struct Choice {
    unsigned builder = 0;
    Duration finish{};   // Until the train would be in.
    Duration soonest{};  // The same for the quickest builder, which is at most a little sooner.
  };

  QuoteBoard(Host& host, const Config& config);

  // Front-ends may disagree on this for a while, which costs only second attempts.
  void set_builders(unsigned count);
  // The quote does not yet count the offers of the last `answer_time`.
  void note(unsigned builder, const Quote& quote, Duration answer_time = {});
  void note_decline(unsigned builder, const Quote& quote);
  // It has ignored an offer, or has stopped renewing its claims.
  void note_silence(unsigned builder);
  // It has said something, if only about a train that is long closed.
  void note_word(unsigned builder) { entries_.at(builder).shunned_until = {}; }
  void note_offer(unsigned builder);
  void withdraw_offer(unsigned builder);
  void note_link(unsigned builder);

  // Blocks take turns by their cell and their offset in it. By the cell alone, the short blocks of
  // slow triggers would all go to one builder.
  [[nodiscard]] Route route(TrainId train) const {
    const std::uint64_t number = raw(train) / step_;
    return {TrainId{number / times_.block + number % times_.block}, count_};
  }

  // The shortest time for a train that any builder has quoted lately.
  [[nodiscard]] std::optional<Duration> quickest() const;
  // Since the builder's last quote.
  [[nodiscard]] Duration silence(unsigned builder) const;

  // Of the builders that would finish about as soon as any, the first in the train's shared order.
  // It counts those that are idle, and except for a copy also those that would finish within
  // `keep`. None has a claim on the fragment, and for a race none has had one. If `wary`, there is
  // no time to try out a builder of unknown speed while a known one will do.
  [[nodiscard]] std::optional<Choice> choose(TrainId train, const Fragment& fragment,
                                             Purpose purpose, Duration keep, bool wary) const;

 private:
  struct Entry {
    Quote quote;
    Instant quoted{};
    Instant offered{};
    Instant resting_until{};  // It has just declined.
    Instant shunned_until{};  // It is silent, and gets an offer only if there is nobody else.
    unsigned offers = 0;      // Since its quote.
    // It has quoted room so many times since it last had none.
    unsigned most_offers = UINT_MAX;
  };

  [[nodiscard]] Duration hoped_train_time(Duration keep) const;

  Host& host_;
  ScheduleTimes times_;
  Duration period_;
  std::uint64_t step_;
  unsigned count_ = 0;
  std::vector<Entry> entries_;  // Never shrinks, as fragments may name a builder that has left.
};

}  // namespace trainline
