#pragma once

#include "config/config.h"
#include "frontend/dispatch/fragment_buffer.h"
#include "frontend/dispatch/hall_pace.h"
#include "frontend/dispatch/quote_board.h"
#include "frontend/dispatch/rivals.h"

namespace trainline {

// How hard pressed a front-end is, and so how long anything may take. It follows from the buffer,
// the builders' quotes and the hall's pace.
class Outlook {
 public:
  Outlook(Host& host, const Config& config, FragmentBuffer& buffer, const QuoteBoard& board,
          const HallPace& pace)
      : host_(host),
        times_(config),
        patience_(config.recovery.patience),
        buffer_(buffer),
        board_(board),
        pace_(pace) {}

  void on_tick(bool readouts_lag);
  // A builder has shed a train.
  void note_shed() { shed_at_ = host_.now(); }

  // Most of the buffer is waiting to be pulled, or the readouts lag.
  [[nodiscard]] bool pressed() const { return pressed_; }
  // Trains have lately been shed, here or by a builder.
  [[nodiscard]] bool overflows() const;
  [[nodiscard]] bool skips_the_oldest() const;
  // A train's time to enter the quickest builder. Zero if it is not known.
  [[nodiscard]] Duration quickest() const { return quickest_; }

  [[nodiscard]] Duration horizon() const;
  [[nodiscard]] Duration longest_keep() const;
  [[nodiscard]] Duration longest_attempt() const;
  [[nodiscard]] Duration longest_silence() const;
  [[nodiscard]] bool is_late(const Fragment& fragment, const Claimant& claimant) const;
  [[nodiscard]] Instant deadline_of(const Fragment& fragment, const Rivals& all) const;
  [[nodiscard]] Rivals rivals(TrainKey train, const Fragment& fragment) const;

 private:
  Host& host_;
  ScheduleTimes times_;
  Duration patience_;
  FragmentBuffer& buffer_;
  const QuoteBoard& board_;
  const HallPace& pace_;
  Duration quickest_{};
  bool pressed_ = false;
  Instant shed_at_{};
};

}  // namespace trainline
