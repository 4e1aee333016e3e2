#pragma once

#include <cstddef>
#include <span>

namespace trainline {

// Copies to memory that this core will not read again. Unlike ordinary stores, it neither fetches
// what it overwrites nor pushes other data out of the cache.
void stream_copy(std::span<const std::byte> from, std::byte* to);
// Fills `to` in the same way from `parts`, which are not in cache. The last may be used only in
// part.
void stream_gather(std::span<const std::byte* const> parts, std::size_t part_bytes,
                   std::span<std::byte> to);

}  // namespace trainline
