#pragma once

#include <cstdint>
#include <optional>

#include "catalog/catalog.h"
#include "config/config.h"

// The room that a storage node needs to finish a run. It and the coordinator reckon alike.
namespace trainline {

inline constexpr std::uint64_t kPiecePaddingBytes = 4096;  // Each piece is written as whole pages.

// No piece of the run is larger.
std::size_t largest_piece(const RunSettings& settings);

// How many modules one node gets, when another is down.
std::uint64_t most_modules_on_a_node(const Config& config);

// What it always keeps for pieces that must change nodes, and for constants.
std::uint64_t bytes_kept_for_closing(const Config& config);

// The most that the constants of a dark run with these settings take on one of `nodes`.
std::uint64_t bytes_for_constants(const Config& config, const Catalog& catalog,
                                  const RunSettings& rule, StorageSet nodes);
// The same, for the dark runs whose constants have yet to be stored. With `node`, only for those of
// which it lacks its share.
std::uint64_t bytes_for_pending_constants(const Config& config, const Catalog& catalog,
                                          StorageSet nodes, std::optional<unsigned> node = {});

// The most that a step, or all of these values, take in a ledger. Every node of a range has that.
std::uint64_t bytes_in_ledger(const Series::Step& step);
std::uint64_t bytes_in_ledger(const Readings& readings);

}  // namespace trainline
