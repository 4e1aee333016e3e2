#pragma once

#include <cstddef>
#include <span>

namespace trainline {

// Copies to memory that this core will not read again. Unlike ordinary stores, it neither fetches
// what it overwrites nor pushes other data out of the cache.
void stream_copy(std::span<const std::byte> from, std::byte* to);

}  // namespace trainline
