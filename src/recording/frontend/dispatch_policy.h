#pragma once

namespace trainline {

// How a front-end looks for builders. With slots to spare it spends bandwidth to save time. Once
// most slots hold fragments that no builder has, it is pressed, and spends time to save bandwidth.
struct DispatchPolicy {
  bool pressed = false;  // Builders are told, because their shedding rule counts such front-ends.
  unsigned offer_patience = 0;   // In takeover delays.
  bool second_attempts = false;  // Whether two builders may work on one train.
  bool may_be_declined = false;  // By a builder that is busy, though it has the memory.
  bool owner_first = false;      // Otherwise the builder with the fewest trains.
  bool others_first = false;     // It waits a takeover delay for a claim that their offers bring.
};

inline constexpr DispatchPolicy kAtEase{.pressed = false,
                                        .offer_patience = 1,
                                        .second_attempts = true,
                                        .may_be_declined = true,
                                        .owner_first = true};

// An offer now queues behind the front-end's own data, every builder is busy, and slots are too
// scarce to wait at one builder while another is idle.
inline constexpr DispatchPolicy kPressed{.pressed = true,
                                         .offer_patience = 3,
                                         .second_attempts = false,
                                         .may_be_declined = false,
                                         .owner_first = false};

// The other front-ends are at ease, so an offer from this one would start a second attempt.
inline constexpr DispatchPolicy kPressedAlone = [] {
  DispatchPolicy policy = kPressed;
  policy.others_first = true;
  return policy;
}();

}  // namespace trainline
