#include "files/layout/chunk_index.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <stdexcept>

namespace trainline::chunk_index {
namespace {

constexpr std::size_t kAddressBytes = 8;
constexpr std::size_t kFilterMaskBytes = 4;
constexpr std::size_t kChecksumBytes = 4;
// In the header, after its signature, version and kind.
constexpr std::size_t kEntryBytesAt = 6;
constexpr std::size_t kPageBitsAt = 7;
constexpr std::size_t kCountAt = 8;
// In the block, likewise.
constexpr std::size_t kHeaderAddressAt = 6;
constexpr std::size_t kBlockPrefixBytes = kHeaderAddressAt + kAddressBytes;

void require(bool holds) {
  if (!holds) throw std::runtime_error("this libhdf5 does not index chunks as expected");
}

std::span<std::byte> part_of(std::span<std::byte> bytes, std::size_t at, std::size_t size) {
  require(at <= bytes.size() && size <= bytes.size() - at);
  return bytes.subspan(at, size);
}

std::uint64_t number_in(std::span<const std::byte> bytes) {
  std::uint64_t number = 0;
  std::memcpy(&number, bytes.data(), std::min(bytes.size(), sizeof number));
  return number;
}

// Bob Jenkins's lookup3, which libhdf5 does not offer to its callers.
std::uint32_t checksum(std::span<const std::byte> bytes) {
  constexpr std::size_t kStep = 12;
  std::array<std::uint32_t, 3> state{};
  state.fill(0xDEADBEEF + static_cast<std::uint32_t>(bytes.size()));
  const auto take = [&](std::size_t size) {
    std::array<std::uint32_t, 3> words{};
    std::memcpy(words.data(), bytes.data(), size);
    for (std::size_t i = 0; i < 3; ++i) state[i] += words[i];
    bytes = bytes.subspan(size);
  };
  while (bytes.size() > kStep) {
    take(kStep);
    for (std::size_t i = 0; const int turn : {4, 6, 8, 16, 19, 4}) {
      state[i % 3] = (state[i % 3] - state[(i + 2) % 3]) ^ std::rotl(state[(i + 2) % 3], turn);
      state[(i + 2) % 3] += state[(i + 1) % 3];
      ++i;
    }
  }
  take(bytes.size());
  for (std::size_t i = 2; const int turn : {14, 11, 25, 16, 4, 14, 24}) {
    state[i % 3] = (state[i % 3] ^ state[(i + 2) % 3]) - std::rotl(state[(i + 2) % 3], turn);
    ++i;
  }
  return state[2];
}

// `page` ends with the entries and their checksum. An entry is an address, and for a filtered chunk
// also a size and a mask of skipped filters.
void fill_page(std::span<std::byte> page, std::size_t entry_bytes, std::span<const Place> chunks) {
  const std::span covered = page.first(page.size() - kChecksumBytes);
  const std::span entries = covered.last(chunks.size() * entry_bytes);
  require(number_in(page.last(kChecksumBytes)) == checksum(covered) &&
          number_in(entries) == chunks.front().offset);
  for (std::byte* entry = entries.data(); const Place& chunk : chunks) {
    std::memcpy(entry, &chunk.offset, kAddressBytes);
    if (entry_bytes > kAddressBytes) {
      const std::size_t size_bytes = entry_bytes - kAddressBytes - kFilterMaskBytes;
      const std::uint64_t size = chunk.size;
      require(size_bytes <= sizeof size && std::bit_width(size) <= 8 * size_bytes);
      std::memcpy(entry + kAddressBytes, &size, size_bytes);
    }
    entry += entry_bytes;
  }
  const std::uint32_t sum = checksum(covered);
  std::memcpy(page.last(kChecksumBytes).data(), &sum, kChecksumBytes);
}

}  // namespace

bool is_block(std::span<const std::byte> bytes) {
  return bytes.size() > kBlockPrefixBytes && std::memcmp(bytes.data(), "FADB", 4) == 0;
}

void fill(std::span<std::byte> metadata, std::uint64_t base, std::uint64_t block,
          std::span<const Place> chunks) {
  const auto number_at = [&](std::uint64_t address, std::size_t size) {
    return number_in(part_of(metadata, address - base, size));
  };
  const std::uint64_t header = number_at(block + kHeaderAddressAt, kAddressBytes);
  const std::size_t entry_bytes = number_at(header + kEntryBytesAt, 1);
  require(entry_bytes >= kAddressBytes && number_at(header + kCountAt, 8) == chunks.size() &&
          number_at(header + kPageBitsAt, 1) == std::countr_zero(kChunksInPage));

  // A single page is part of the block. Several follow it, and it has a bit for each.
  const std::size_t pages = (chunks.size() + kChunksInPage - 1) / kChunksInPage;
  const std::size_t prefix = pages == 1 ? kBlockPrefixBytes : 0;
  std::size_t at = block - base;
  if (pages > 1) at += kBlockPrefixBytes + (pages + 7) / 8 + kChecksumBytes;
  while (!chunks.empty()) {
    const std::size_t count = std::min(chunks.size(), kChunksInPage);
    const std::span page = part_of(metadata, at, prefix + count * entry_bytes + kChecksumBytes);
    fill_page(page, entry_bytes, chunks.first(count));
    at += page.size();
    chunks = chunks.subspan(count);
  }
}

}  // namespace trainline::chunk_index
