#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>

#include "processing/packed_stream.h"
#include "protocol/messages.h"

namespace trainline {

// A builder that is assembling a fragment's train.
struct Claimant {
  Claim claim;
  Instant since;  // When it could begin to pull.
  Instant heard;
  std::uint32_t pulled = 0;
};

// How far the search for a builder has got.
struct Search {
  unsigned rank = 0;  // Of the next candidate.
  std::optional<unsigned> offered_to;
  Instant offered_at{};
  Instant resume_at{};
  unsigned declines = 0;
  bool insist = false;
};

// What a front-end knows of one train, from the first word of it until its verdict.
struct Fragment {
  enum class State : std::uint8_t { expected, present, gone };
  State state = State::expected;
  Instant since;        // When it entered this state.
  PackedStream stream;  // While it is present.
  Reason why_gone = Reason::none;
  std::map<unsigned, Claimant> claimants;  // By builder. Lapsed ones are removed.
  Search search;

  [[nodiscard]] std::uint32_t size() const { return stream.size(); }
  [[nodiscard]] bool held_by_builder() const {
    return std::ranges::any_of(claimants, [](const auto& it) { return it.second.claim.held; });
  }
  [[nodiscard]] bool being_pulled() const {
    return std::ranges::any_of(claimants, [](const auto& it) { return it.second.pulled > 0; });
  }
};

}  // namespace trainline
