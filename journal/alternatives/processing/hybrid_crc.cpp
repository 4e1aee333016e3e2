// CRC32C from six streams of the crc32 instruction beside carry-less multiplies, against ISA-L's,
// which only multiplies. It suits Zen 5, which starts three crc32 a cycle; other CPUs start one.
//   g++ -std=c++20 -O3 -march=icelake-server hybrid_crc.cpp -lisal && ./a.out

#include <immintrin.h>
#include <isa-l/crc.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <random>
#include <vector>

#define WIDE __target__("avx512f,vpclmulqdq,pclmul,sse4.2")

namespace {

constexpr std::size_t kStreams = 6;
constexpr std::size_t kWords = 5;  // Of each stream, in a step.
constexpr std::size_t kVectors = 4;
constexpr std::size_t kSteps = 32;
constexpr std::size_t kStreamBytes = kSteps * kWords * 8;
constexpr std::size_t kVectorBytes = kSteps * kVectors * 64;
constexpr std::size_t kBlockBytes = kVectorBytes + kStreams * kStreamBytes;

// The factor that moves a word on by so many bytes.
constexpr std::int64_t shift_by(std::size_t bytes) {
  std::uint32_t power = 1U << 31U;
  for (std::size_t i = 0; i < 8 * bytes - 33; ++i) power = power >> 1U ^ (power & 1U) * 0x82F63B78;
  return power;
}

// The vectors take the block's first part, and the streams the rest.
__attribute__((WIDE)) std::uint32_t add_block(std::uint32_t before, const std::uint8_t* block) {
  constexpr std::int64_t kFar = shift_by(kVectors * 64 + 8);
  constexpr std::int64_t kNear = shift_by(kVectors * 64);
  const __m512i fold = _mm512_set4_epi64(kNear, kFar, kNear, kFar);
  __m512i sums[kVectors]{};  // NOLINT(*-c-arrays)
  std::array<std::uint64_t, kStreams> streams{};
  for (std::size_t step = 0; step < kSteps; ++step) {
#pragma GCC unroll 8
    for (std::size_t i = 0; i < kWords; ++i) {
      if (i < kVectors) {
        sums[i] = _mm512_clmulepi64_epi128(sums[i], fold, 0) ^
                  _mm512_clmulepi64_epi128(sums[i], fold, 17) ^
                  _mm512_loadu_si512(block + (step * kVectors + i) * 64);
      }
#pragma GCC unroll 8
      for (std::size_t stream = 0; stream < kStreams; ++stream) {
        std::uint64_t word = 0;
        std::memcpy(&word, block + kVectorBytes + stream * kStreamBytes + (step * kWords + i) * 8,
                    8);
        streams[stream] = _mm_crc32_u64(streams[stream], word);
      }
    }
  }
  const auto moved = [](std::uint64_t crc, std::int64_t factor) __attribute__((WIDE)) {
    const __m128i product = _mm_clmulepi64_si128(_mm_cvtsi64_si128(static_cast<std::int64_t>(crc)),
                                                 _mm_cvtsi64_si128(factor), 0);
    return _mm_crc32_u64(0, product[0]);
  };
  std::array<std::uint64_t, kVectors * 8> words{};
  std::memcpy(words.data(), sums, sizeof words);
  std::uint64_t crc = 0;
  for (const std::uint64_t word : words) crc = _mm_crc32_u64(crc, word);
  constexpr std::int64_t kOverVectors = shift_by(kVectorBytes);
  constexpr std::int64_t kOverStream = shift_by(kStreamBytes);
  crc ^= moved(before, kOverVectors);
  for (const std::uint64_t stream : streams) crc = moved(crc, kOverStream) ^ stream;
  return crc;
}

template <class Crc>
std::uint32_t time_it(const char* name, std::size_t bytes, Crc crc) {
  std::chrono::duration<double> best{1};
  std::uint32_t result = 0;
  for (int round = 0; round < 100'000; ++round) {
    const auto start = std::chrono::steady_clock::now();
    result = crc(result);
    best = std::min<decltype(best)>(best, std::chrono::steady_clock::now() - start);
  }
  std::printf("%s: %.0f GB/s\n", name, static_cast<double>(bytes) / best.count() / 1e9);
  return result;
}

}  // namespace

int main() {
  std::vector<std::uint8_t> room(8 * kBlockBytes + 64);  // About a frame.
  std::ranges::generate(room, std::minstd_rand());
  std::uint8_t* frame = room.data() + -reinterpret_cast<std::uintptr_t>(room.data()) % 64;
  const std::size_t size = room.size() - 64;
  const std::uint32_t theirs = time_it("ISA-L", size, [&](std::uint32_t crc) {
    return crc32_iscsi(frame, static_cast<int>(size), crc);
  });
  const std::uint32_t ours = time_it("hybrid", size, [&](std::uint32_t crc) {
    for (std::size_t at = 0; at < size; at += kBlockBytes) crc = add_block(crc, frame + at);
    return crc;
  });
  std::puts(ours == theirs ? "They agree." : "They differ.");
  return ours == theirs ? 0 : 1;
}
