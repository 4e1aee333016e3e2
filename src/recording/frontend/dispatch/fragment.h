#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "frontend/dispatch/contents.h"
#include "protocol/messages.h"

namespace trainline {

// A builder that is making an attempt at a fragment's train.
struct Claimant {
  Claim claim;
  Instant since;
  std::optional<Instant> entered;  // When it had all of the train that there was to pull.
  Instant renewed;
  std::optional<Instant> first_promise;    // The first finish time that rested on a measurement.
  Duration doubt{};                        // How much later than it says it is expected to finish.
  std::optional<Instant> late_since;       // Every promise since then has been too late.
  std::optional<Instant> unheard_since;    // Since when it has said that it cannot hear us.
  Assignment assigned = Assignment::lead;  // What it was last told.
  bool silent = false;                     // Its builder is, so its promise is void.
  bool lapsed = false;      // It has been silent for so long that it is taken for dead.
  bool superseded = false;  // A stored attempt has more modules, or as many and has overtaken it.
  bool pulled = false;      // It has been sent some of the fragment.
  std::size_t pulled_through = 0;  // In its stream, which may have only some of the frames.
  bool has_offer = false;          // In answer to a claim.
  bool asked = false;              // Since its last claim, whether the train is still open.
  bool outbid = false;  // It has been told that another attempt's verdict should go first.

  // One that has been told to give up may have done so already.
  [[nodiscard]] bool holds() const {
    return claim.need == Claim::Need::held && assigned != Assignment::surplus &&
           claim.assignment != Assignment::surplus;
  }
  [[nodiscard]] Instant finish() const { return renewed + claim.finish + doubt; }
};

// How far the search for a builder has got.
struct Search {
  std::optional<unsigned> offered_to;
  std::optional<unsigned> last_offered_to;  // Until it claims, however late.
  Instant offered_at{};
  Instant resume_at{};
  std::optional<Instant> due_since;  // An offer has been due, and has been left to module 0.
  std::set<unsigned> tried;          // Every builder that has claimed the train.
  std::string setback;               // Why the last builder dropped out, until the next offer.
  bool is_given_up = false;          // A builder has given the train up after the patience.
};

// Why a fragment may need another builder. Whether it does also depends on how the hall is doing.
enum class Plight : std::uint8_t {
  unclaimed,    // No builder can be counted on.
  unconfirmed,  // Likewise, but storage is said to have it.
  overdue,      // The one builder that holds it is late with storing it.
  all_overdue,  // Several hold it, and all are.
  late,         // The best promise is too late.
  held_by_one,  // Its train is in one builder, and has no copy.
  none,
};

// What a front-end knows of one block or single train, from the first word of it until its verdict.
struct Fragment {
  enum class State : std::uint8_t { expected, present, gone };
  State state = State::expected;
  Instant since;  // When it entered this state. If that is `present`, when its first train came.
  Contents contents;    // Unless it is expected. It has frames just while it is present.
  WhyGone why_gone;     // Of the trains that are in no gap.
  bool stored = false;  // A builder has said that storage has this fragment.
  std::uint8_t stored_modules = 0;         // Of the best attempt of which one has said so.
  Reason held_up_by = Reason::overload;    // What is to blame if the full buffer sheds it.
  std::map<unsigned, Claimant> claimants;  // By builder. Lapsed ones are removed.
  Search search;
  Plight plight = Plight::none;
  // Where the FragmentIndex has it.
  struct Listing {
    std::uint32_t sets = 0;
    KeptTrain::Load waiting;
    std::vector<unsigned> builders;
    Instant next_look = Instant::max();
    bool is_at_work = false;
  } listing;

  // A builder that had claimed it, or had been offered it, has died or fallen silent.
  void lose_builder() {
    if (held_up_by == Reason::overload) held_up_by = Reason::builder_died;
    if (why_gone.reason == Reason::no_builder) why_gone.reason = Reason::builder_died;
  }

  // It has no claim, and this front-end has not offered it.
  [[nodiscard]] bool is_untouched() const {
    return claimants.empty() && search.offered_at == Instant{};
  }
  // The coordinator must leave its trains alone.
  [[nodiscard]] bool is_at_work() const { return state == State::present || is_claimed(); }
  // How many builders that are not silent have all of it.
  [[nodiscard]] std::size_t holders() const {
    return std::ranges::count_if(
        claimants, [](const auto& it) { return it.second.holds() && !it.second.silent; });
  }
  [[nodiscard]] bool is_claimed() const {
    return std::ranges::any_of(claimants, [](const auto& it) { return !it.second.lapsed; });
  }
  // Its train has yet to enter a builder.
  [[nodiscard]] bool is_waiting() const {
    return !stored && std::ranges::none_of(claimants, [](const auto& it) {
      return it.second.holds() && it.second.claim.has_all_it_can();
    });
  }
  [[nodiscard]] bool being_pulled() const {
    return std::ranges::any_of(claimants, [](const auto& it) { return it.second.pulled; });
  }
};

}  // namespace trainline
