#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "processing/packed_stream.h"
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
  bool superseded = false;  // Another attempt with as many modules has been stored since it began.
  bool pulled = false;      // It has been sent some of the fragment.
  bool asked = false;       // Since its last claim, whether the train is still open.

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
};

// What a front-end knows of one train, from the first word of it until its verdict.
struct Fragment {
  enum class State : std::uint8_t { expected, present, gone };
  State state = State::expected;
  Instant since;        // When it entered this state.
  PackedStream stream;  // While it is present.
  Reason why_gone = Reason::none;
  std::uint32_t lost_packets = 0;          // If that is why.
  std::string detail;                      // As in Verdict.
  bool stored = false;                     // A builder has said that storage has this fragment.
  Reason held_up_by = Reason::overload;    // What is to blame if the full buffer sheds it.
  std::map<unsigned, Claimant> claimants;  // By builder. Lapsed ones are removed.
  Search search;

  // A builder that had claimed it, or had been offered it, has died or fallen silent.
  void lose_builder() {
    if (held_up_by == Reason::overload) held_up_by = Reason::builder_died;
    if (why_gone == Reason::no_builder) why_gone = Reason::builder_died;
  }

  [[nodiscard]] std::uint32_t size() const { return stream.size(); }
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
