#pragma once

#include <vector>

#include "config/config.h"
#include "frontend/dispatch_policy.h"
#include "frontend/fragment_buffer.h"

namespace trainline {

// Finds a builder for each fragment, and another when that one declines or falls behind.
// A wrong guess here costs bandwidth, and never a train: the verdict picks one attempt.
class Dispatcher {
 public:
  Dispatcher(Host& host, const Config& config, FragmentBuffer& buffer);

  // Lapses claims, and offers each fragment that has no builder making progress.
  void on_tick(bool readouts_lag);
  // How long no fragment needs tending, unless something is heard.
  [[nodiscard]] Duration rest() const;
  // Does the same for one fragment.
  void tend(TrainKey train, Fragment& fragment);
  void declined(unsigned builder, TrainKey train, Fragment& fragment);
  void pulled_to_end(const Fragment& fragment);
  // Front-ends may disagree on this for a while, which costs only second attempts.
  void set_builders(unsigned count);
  void heard_from(unsigned builder) { builders_[builder].passed_over_until = {}; }

  // Whether another claimant's verdict should go before a partial one from this claimant.
  [[nodiscard]] bool is_outbid(unsigned builder, TrainKey train, const Fragment& fragment) const;
  // Of two builders that are both making progress, the later candidate, if the policy allows one.
  [[nodiscard]] std::optional<unsigned> surplus_claimant(TrainKey train,
                                                         const Fragment& fragment) const;

  [[nodiscard]] bool pressed() const { return policy_.pressed; }
  [[nodiscard]] std::uint64_t takeovers() const { return takeovers_; }

 private:
  struct BuilderState {
    Instant passed_over_until{};
    Instant late_at{};
    unsigned trains = 0;  // Its claims and offers at the last tick, and the offers since.
  };

  void lapse_claims(Fragment& fragment, Instant now);
  void survey(const Fragment& fragment, Instant now);
  // Its builders have nothing else to do, and yet a later fragment was pulled first and on time.
  [[nodiscard]] bool has_slow_builders(const Fragment& fragment, Instant now) const;
  [[nodiscard]] bool may_take_over(const Fragment& fragment, Instant now) const;
  [[nodiscard]] bool is_late(const Fragment& fragment, const Claimant& claimant, Instant now) const;
  [[nodiscard]] bool few_are_late(Instant now) const;
  [[nodiscard]] unsigned least_loaded_rank(TrainId train) const;
  void offer_to_next(TrainKey train, Fragment& fragment, Instant now);

  Host& host_;
  FragmentBuffer& buffer_;
  Duration takeover_;
  Duration pull_time_;  // The longest that a healthy builder needs for a fragment.
  unsigned count_ = 0;
  std::vector<BuilderState> builders_;  // Never shrinks, as fragments may name one that has left.
  DispatchPolicy policy_ = kAtEase;
  Instant newest_on_time_{};  // The readout of the newest fragment pulled within `pull_time_`.
  std::uint64_t takeovers_ = 0;
};

}  // namespace trainline
