#include "processing/codec/scalar_lanes.h"

#include <immintrin.h>

#include <algorithm>
#include <cstddef>
#include <memory>

#include "base/simd.h"

#define TRAINLINE_EACH_LANE _Pragma("GCC unroll 8") for (std::size_t i = 0; i < kCount; ++i)

namespace trainline {
namespace {

using Tables = ScalarLanes::Tables;

constexpr unsigned kIndexBits = BlockCode::kLiteralBits;
static_assert(BlockCode::kSignBits + 2 == kIndexBits);
constexpr unsigned kOnes = 6;  // That nearly all long literals begin with.
constexpr std::size_t kLanes = 5;
constexpr std::size_t kFewest = 2048;  // Fewer bytes do not repay the lanes.
constexpr std::size_t kMostAtOnce = 64 << 10;
// The lanes have equal numbers of bits, so those in dim parts of a frame have more bytes.
constexpr std::size_t kLaneBytes = 2 * kMostAtOnce / kLanes;
constexpr std::size_t kLongestCopy = 8;
// A round takes some groups from one load, and then perhaps one symbol.
constexpr std::size_t kMostRoundBits = BitReader::kMostBits + 16;
constexpr std::size_t kUsualRoundInput = 6;  // Bytes.
constexpr std::size_t kMostRoundBytes = 6 * kLongestCopy;

struct Place {
  std::size_t position = 0;
  std::uint8_t* out = nullptr;

  [[nodiscard]] unsigned last_two() const { return (out[-1] >> 6U & 2U) | out[-2] >> 7U; }
};

struct Lane : Place {
  std::size_t end = 0;  // Of its bits.
  const std::uint8_t* out_end = nullptr;

  [[nodiscard]] std::size_t rounds_left() const {
    return std::min((end - std::min(end, position)) / kMostRoundBits,
                    static_cast<std::size_t>(out_end - out) / kMostRoundBytes);
  }
};

struct Block {
  const BlockCode& code;
  const Tables* tables;
  std::span<const std::byte> bytes;

  // Decodes one symbol, unless it ends the block or is no symbol of ChunkEncoder's.
  [[gnu::always_inline]] bool step(Place& place) const {
    const std::uint64_t ahead = BitReader{bytes, place.position}.peek();
    const BlockCode::Symbol symbol = code.symbol(ahead);
    if (symbol.value < kEndOfBlock) {
      *place.out++ = symbol.value;
      place.position += symbol.bits;
      return true;
    }
    const unsigned length = symbol.value - kEndOfBlock + 2;
    if (code.kind() != BlockCode::Kind::signs || length < 3 || length > kLongestCopy) return false;
    const std::ptrdiff_t back = (ahead >> symbol.bits & 1U) != 0 ? -2 : -1;
    for (unsigned i = 0; i < length; ++i, ++place.out) *place.out = place.out[back];
    place.position += symbol.bits + 1;
    return true;
  }
};

// Takes one group, and returns its count. The compiler needs half as many instructions again.
// Every processor with AVX2 has `movbe`. A long literal stalls its lane until the round's last
// group, which takes it without the branch that would be mispredicted.
template <bool kSigns, bool kMayBeLong = false>
[[gnu::always_inline]] inline std::size_t take_group(const Tables* tables, std::uint64_t& its_bits,
                                                     std::uint8_t*& its_out) {
  std::uint64_t bits = its_bits;
  std::uint8_t* out = its_out;
  std::size_t group = 0;
  if constexpr (kSigns) {
    std::size_t part = 0;
    asm("bzhi %k[width], %k[bits], %k[group]\n"
        "mov (%[tables],%[group],4), %k[group]\n"
        "shrx %[group], %[bits], %[bits]\n"
        "rorx $16, %k[group], %k[part]\n"
        "xor %b[part], %b[bits]\n"
        "mov %k[group], %k[part]\n"
        "shr $24, %k[part]\n"
        "mov %c[sign_bytes](%[tables],%[part],8), %[part]\n"
        "mov %[part], %[place]\n"
        "movzbl %h[group], %k[group]\n"
        "add %[group], %[out]"
        : [group] "=&Q"(group), [part] "=&r"(part), [bits] "+&r"(bits), [out] "+r"(out),
          [place] "=m"(*reinterpret_cast<std::uint8_t(*)[8]>(out))
        : [tables] "r"(tables), [width] "r"(kIndexBits),
          [sign_bytes] "i"(offsetof(Tables, sign_bytes)));
  } else if constexpr (kMayBeLong) {
    std::size_t later = 0;
    asm("bzhi %k[width], %k[bits], %k[group]\n"
        "mov (%[tables],%[group],4), %k[group]\n"
        "rorx %[ones], %k[bits], %k[later]\n"
        "movzbl %b[later], %k[later]\n"
        "test %k[group], %k[group]\n"
        "cmovz %c[long_literals](%[tables],%[later],4), %k[group]\n"
        "shrx %[group], %[bits], %[bits]\n"
        "movbe %k[group], %[place]\n"
        "movzbl %h[group], %k[group]\n"
        "add %[group], %[out]"
        : [group] "=&Q"(group), [later] "=&r"(later), [bits] "+&r"(bits), [out] "+r"(out),
          [place] "=m"(*reinterpret_cast<std::uint8_t(*)[4]>(out))
        : [tables] "r"(tables), [width] "r"(kIndexBits), [ones] "i"(kOnes),
          [long_literals] "i"(offsetof(Tables, long_literals)));
  } else {
    asm("bzhi %k[width], %k[bits], %k[group]\n"
        "mov (%[tables],%[group],4), %k[group]\n"
        "shrx %[group], %[bits], %[bits]\n"
        "movbe %k[group], %[place]\n"
        "movzbl %h[group], %k[group]\n"
        "add %[group], %[out]"
        : [group] "=&Q"(group), [bits] "+&r"(bits), [out] "+r"(out),
          [place] "=m"(*reinterpret_cast<std::uint8_t(*)[4]>(out))
        : [tables] "r"(tables), [width] "r"(kIndexBits));
  }
  its_bits = bits;
  its_out = out;
  return group;
}

// Runs the lanes until one of them has no round left. What is volatile stays out of the registers.
template <bool kSigns, std::size_t kCount>
[[TRAINLINE_AVX2, gnu::noinline]] void run_abreast(const Block& block, Lane* all) {
  constexpr std::uint64_t kMark = 1ULL << 63U;  // It moves down by as many bits as are used.
  constexpr unsigned kLookUps = kSigns ? 5 : 4;
  const Tables* const tables = block.tables;
  const std::byte* volatile ahead = block.bytes.data() + all[kCount - 1].end / 8;
  for (;;) {
    std::size_t rounds = SIZE_MAX;
    TRAINLINE_EACH_LANE rounds = std::min(rounds, all[i].rounds_left());
    if (rounds == 0) return;
    std::uint8_t* outs[kCount];
    std::uint64_t bits[kCount];
    volatile std::size_t positions[kCount];
    const std::byte* volatile const bytes = block.bytes.data();
    TRAINLINE_EACH_LANE {
      outs[i] = all[i].out;
      positions[i] = all[i].position;
      bits[i] = kSigns ? all[i].last_two() : 0;
    }
    for (; rounds > 0; --rounds) {
      const std::byte* const first = bytes;
      __builtin_prefetch(ahead, 0, 2);
      ahead = ahead + kCount * kUsualRoundInput;
      TRAINLINE_EACH_LANE {
        const std::size_t position = positions[i];
        std::uint64_t word = 0;
        std::memcpy(&word, first + position / 8, sizeof word);
        word >>= position % 8;
        bits[i] = (kSigns ? word * 4 + bits[i] % 4 : word) | kMark;
      }
#pragma GCC unroll 8
      for (unsigned look_up = 1; look_up < kLookUps; ++look_up) {
        TRAINLINE_EACH_LANE take_group<kSigns>(tables, bits[i], outs[i]);
      }
      TRAINLINE_EACH_LANE {
        const std::size_t count = take_group<kSigns, true>(tables, bits[i], outs[i]);
        positions[i] = positions[i] + _lzcnt_u64(bits[i]);
        if (count == 0) [[unlikely]] {
          Place place{positions[i], outs[i]};
          if (!block.step(place)) {
            all[i].end = 0;
            rounds = 1;
          }
          positions[i] = place.position;
          outs[i] = place.out;
          bits[i] = kSigns ? place.last_two() : 0;
        }
      }
    }
    TRAINLINE_EACH_LANE {
      all[i].out = outs[i];
      all[i].position = positions[i];
    }
  }
}

// It leaves the lanes in any order.
template <bool kSigns, std::size_t kCount = kLanes>
void run(const Block& block, Lane* lanes) {
  run_abreast<kSigns, kCount>(block, lanes);
  if constexpr (kCount > 1) {
    std::swap(*std::ranges::min_element(lanes, lanes + kCount, {}, &Lane::rounds_left),
              lanes[kCount - 1]);
    run<kSigns, kCount - 1>(block, lanes);
  }
}

// Advances `truth` by about `bits` bits. False if it can go no further.
template <bool kSigns>
[[TRAINLINE_AVX2]] bool decode_stretch(const Block& block, std::size_t bits, Place& truth,
                                       const std::uint8_t* out_end) {
  using Scratch = std::array<std::array<std::uint8_t, 2 + kLaneBytes>, kLanes>;
  thread_local const auto kScratch = std::make_unique<Scratch>();
  const std::size_t each = bits / kLanes / 8 * 8;  // A code of whole bytes is then always in step.
  std::array<Place, kLanes> starts;
  std::array<Lane, kLanes> lanes;
  for (std::size_t i = 0; i < kLanes; ++i) {
    starts[i] = {truth.position + i * each, (*kScratch)[i].data() + 2};
    lanes[i] = {starts[i], starts[i].position + each, starts[i].out + kLaneBytes};
  }
  run<kSigns>(block, lanes.data());
  std::ranges::sort(lanes, {}, &Lane::out);

  for (std::size_t i = 0; i < kLanes; ++i) {
    Place again = starts[i];  // It retraces the lane, until that meets the true sequence.
    while (again.position != truth.position || (kSigns && again.last_two() != truth.last_two())) {
      if (again.position < truth.position) {
        if (again.position == lanes[i].position || !block.step(again)) return true;
      } else if (out_end - truth.out < std::ptrdiff_t{kLongestCopy} || !block.step(truth)) {
        return false;
      }
    }
    if (lanes[i].out - again.out > out_end - truth.out) return false;
    truth = {lanes[i].position, std::copy(again.out, lanes[i].out, truth.out)};
    if (lanes[i].end == 0) return true;
  }
  return true;
}

}  // namespace

ScalarLanes::ScalarLanes(const BlockCode& code) : tables_(std::make_unique<Tables>()) {
  const bool of_signs = code.kind() == BlockCode::Kind::signs;
  constexpr unsigned kAllOnes = (1U << kOnes) - 1;
  bool long_ones_are_alike = !of_signs;
  unsigned bits = 0;
  unsigned bytes = 0;
  for (unsigned index = 0; index < tables_->groups.size(); ++index) {
    const BlockCode::Group from = code.groups()[index];
    Group& group = tables_->groups[index];
    group.bits = from.bits();
    group.count = from.count();
    group.first = from.output();
    group.second = from.output() >> 8U;
    if (of_signs) group.second ^= (index >> from.bits()) % 4;
    long_ones_are_alike &= from.count() != 0 || (index & kAllOnes) == kAllOnes;
    bits += from.bits();
    bytes += from.count();
  }
  bits_per_byte_ = bits / std::max<double>(bytes, 1);
  for (unsigned later = 0; long_ones_are_alike && later < tables_->long_literals.size(); ++later) {
    const BlockCode::Symbol symbol = code.symbol(later << kOnes | kAllOnes);
    if (symbol.value >= kEndOfBlock || symbol.bits > kOnes + 8) continue;
    tables_->long_literals[later] = {.bits = static_cast<std::uint8_t>(symbol.bits),
                                     .count = 1,
                                     .first = static_cast<std::uint8_t>(symbol.value)};
  }
}

std::size_t ScalarLanes::decode(const BlockCode& code, BitReader& in, std::span<std::uint8_t> out,
                                std::size_t wanted) {
  const Block block{code, tables_.get(), in.bytes};
  const auto decode_some =
      code.kind() == BlockCode::Kind::signs ? decode_stretch<true> : decode_stretch<false>;
  const std::uint8_t* const out_end = std::to_address(out.end());
  const std::uint8_t* const aim = out.data() + wanted;
  Place truth{in.position, out.data()};
  for (bool goes_on = true; goes_on && aim - truth.out >= std::ptrdiff_t{kFewest};) {
    const Place start = truth;
    // A little too far costs less than falling short.
    const double guess = 1.01 * bits_per_byte_ *
                         static_cast<double>(std::min<std::size_t>(aim - truth.out, kMostAtOnce));
    const std::size_t left = 8 * in.bytes.size() - std::min(8 * in.bytes.size(), start.position);
    goes_on = decode_some(block, std::min(static_cast<std::size_t>(guess), left), truth, out_end);
    if (truth.out - start.out < std::ptrdiff_t{kFewest / 2}) break;
    bits_per_byte_ = static_cast<double>(truth.position - start.position) /
                     static_cast<double>(truth.out - start.out);
  }
  in.position = truth.position;
  return truth.out - out.data();
}

}  // namespace trainline
