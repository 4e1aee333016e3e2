#pragma once

#include <cstdint>

#include "config/config.h"
#include "frontend/dispatch/fragment_buffer.h"

namespace trainline {

// How an attempt stands with the attempts at other blocks that have some of its trains. The first
// verdict counts for each train, so a lesser attempt must not get its verdict in first. Rivals
// (rivals.h) sees to that among the attempts at one block.
enum class Precedence : std::uint8_t {
  goes_ahead,
  waits,       // If it is partial.
  superseded,  // Stored attempts that are at least as good have all of its trains.
};

[[nodiscard]] Precedence precedence_among_overlaps(const FragmentBuffer& buffer,
                                                   const Config& config, unsigned builder,
                                                   const Claim& claim, Instant now);

}  // namespace trainline
