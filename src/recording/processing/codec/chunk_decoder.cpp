#include "processing/codec/chunk_decoder.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <optional>

#include "processing/codec/adler.h"
#include "processing/codec/block_code.h"
#include "processing/codec/blocks.h"
#include "processing/codec/chunk.h"
#include "processing/codec/run_decoder.h"
#include "processing/codec/scalar_lanes.h"
#include "processing/codec/sign_filter.h"
#include "processing/codec/vector_literals.h"

namespace trainline {

struct KnownCode {
  std::shared_ptr<const BlockCode> code;
  // One of these, once it has served a large frame.
  std::optional<VectorLiterals> literals;
  std::optional<ScalarLanes> scalar;
};

namespace {

struct Codes {
  std::vector<std::shared_ptr<KnownCode>>& known;
  SimdPath lanes;  // What decodes a block in many lanes at once. Portable code cannot.
};

constexpr std::size_t kLanes = 6;
constexpr std::size_t kFewestPixelsForVectors = 4096;
constexpr std::size_t kMostPixelsForVectors = 32 << 20;  // A position in bits must fit a lane.
constexpr std::size_t kMostCodes = 32;
constexpr std::size_t kPrefetchBytes = 1024;
constexpr unsigned kLiteralLookUps = BitReader::kMostBits / BlockCode::kLiteralBits;
constexpr unsigned kSignLookUps = BitReader::kMostBits / BlockCode::kSignBits;
constexpr std::size_t kMostRoundBytes = kSignLookUps * sizeof(std::uint64_t);

// One chunk on its way. It goes in quick rounds of several groups (block_code.h) for as long as it
// can. Whatever is rare, or near an end, goes symbol by symbol.
class Lane {
 public:
  enum class Phase : std::uint8_t { literals, signs, symbols, between_blocks, done, failed };

  void start(std::size_t index, std::span<const std::byte> chunk) {
    index_ = index;
    in_ = {chunk};
    out_ = planes_.data();
    last_block_ = false;
    lanes_resume_ = nullptr;
    round_in_end_ = chunk.size() < 8 ? 0 : (chunk.size() - 7) * 8;
    const std::uint64_t header = __builtin_bswap16(in_.take(16));
    const bool is_zlib = header >> 8U == 0x78 && header % 31 == 0 && (header & 0x20U) == 0;
    phase_ = is_zlib ? Phase::between_blocks : Phase::failed;
  }

  void set_planes(std::span<std::uint8_t> planes) { planes_ = planes; }

  // False if it is time for `go_carefully`.
  [[gnu::always_inline]] bool round() {
    if (phase_ > Phase::signs || !has_room_for_round()) [[unlikely]]
      return false;
    constexpr std::uint64_t kMark = 1ULL << 63U;  // It moves down by as many bits as are used.
    std::uint64_t bits = 0;
    std::memcpy(&bits, in_.bytes.data() + in_.position / 8, sizeof bits);
    __builtin_prefetch(in_.bytes.data() + in_.position / 8 + kPrefetchBytes);
    bits = bits >> (in_.position % 8) | kMark;
    std::uint8_t* out = out_;
    const BlockCode::Group* const groups = groups_;
    std::size_t count = 0;
    if (phase_ == Phase::literals) {
      for (unsigned i = 0; i < kLiteralLookUps; ++i) {
        const BlockCode::Group group = groups[bits % (1U << BlockCode::kLiteralBits)];
        bits >>= group.bits();
        count = group.count();
        const std::uint16_t literals = group.output();
        std::memcpy(out, &literals, sizeof literals);
        out += count;
      }
    } else {
      std::size_t last_two = last_two_;
      for (unsigned i = 0; i < kSignLookUps; ++i) {
        const BlockCode::Group group = groups[bits % (1U << BlockCode::kSignBits) * 4 + last_two];
        bits >>= group.bits();
        count = group.count();
        last_two = group.output() >> 8U;
        std::memcpy(out, &kSignBytes[group.output() % 256], sizeof(std::uint64_t));
        out += count;
      }
      last_two_ = last_two;
    }
    out_ = out;
    in_.position += __builtin_clzll(bits);
    return count != 0;
  }

  // Goes on until rounds can resume, and returns false if the chunk has ended instead.
  bool go_carefully(Codes& codes) {
    while (phase_ < Phase::done) {
      phase_ = phase_ == Phase::between_blocks ? begin_block(codes) : decode_symbol();
      if (phase_ == Phase::symbols && lanes_resume_ != nullptr && out_ >= lanes_resume_) {
        decode_in_lanes(*codes.known.front(), codes.lanes);
      }
      if (phase_ == Phase::symbols && has_room_for_round()) phase_ = phase_of_rounds();
      if (phase_ <= Phase::signs) return true;
    }
    return false;
  }

  [[nodiscard]] bool is_decoded() const { return phase_ == Phase::done; }
  [[nodiscard]] std::size_t index() const { return index_; }
  [[nodiscard]] std::span<std::uint8_t> planes() const { return planes_; }

 private:
  [[nodiscard]] bool has_room_for_round() const {
    return out_ < round_out_end_ && in_.position < round_in_end_;
  }
  [[nodiscard]] std::size_t written() const { return out_ - planes_.data(); }
  [[nodiscard]] std::size_t room() const { return planes_.size() - written(); }

  Phase phase_of_rounds() {
    if (code_->kind() == BlockCode::Kind::literals) return Phase::literals;
    const auto is_sign = [](std::uint8_t byte) { return byte == 0x00 || byte == 0xFF; };
    if (code_->kind() != BlockCode::Kind::signs || written() < 2 || !is_sign(out_[-1]) ||
        !is_sign(out_[-2])) {
      return Phase::symbols;
    }
    last_two_ = (out_[-1] & 2U) | (out_[-2] & 1U);
    return Phase::signs;
  }

  Phase begin_block(Codes& codes) {
    if (last_block_) return check_ending(codes.lanes);
    last_block_ = in_.take(1) != 0;
    const std::uint64_t type = in_.take(2);
    if (type == 0) return copy_stored();
    if (type == 3) return Phase::failed;
    code_ = type == 1 ? BlockCode::fixed() : find_code(codes.known);
    if (!code_) return Phase::failed;
    groups_ = code_->groups();
    round_out_end_ = planes_.data() + (planes_.size() - std::min(planes_.size(), kMostRoundBytes));
    const bool suits_lanes = code_->kind() <= BlockCode::Kind::signs;
    lanes_resume_ = codes.lanes != SimdPath::portable && suits_lanes ? out_ : nullptr;
    return Phase::symbols;
  }

  // Literals go up to the end of their segment. A block that ends sooner is not ChunkEncoder's, and
  // its chunk may fail the checksum this way. `known` is the present block's code.
  void decode_in_lanes(KnownCode& known, SimdPath path) {
    const std::size_t plane = planes_.size() / 2;
    const bool of_signs = code_->kind() == BlockCode::Kind::signs;
    if (written() < 2 && of_signs) return;  // They are what a copy may need.
    if (room() == 0 || code_->symbol(in_.peek()).value == kEndOfBlock) return;
    const std::size_t at = written() % plane;
    const std::size_t most = of_signs ? plane : kSegmentBytes - at % kSegmentBytes;
    std::uint8_t* const end = out_ + std::min(most, plane - at);
    lanes_resume_ = end;
    round_out_end_ = std::min(end, &planes_[planes_.size() - kMostRoundBytes]);
    if (of_signs && has_quick_pext()) out_ += filter_signs(*code_, in_, {out_, end});
    if (path == SimdPath::avx2 || of_signs) {
      if (!known.scalar) known.scalar.emplace(*code_);
      out_ += known.scalar->decode(*code_, in_, {out_, room()}, end - out_);
    } else {
      if (!known.literals) known.literals.emplace(code_->lengths());
      out_ += known.literals->decode(*code_, in_, {out_, end});
    }
  }

  // Also puts it first.
  std::shared_ptr<const BlockCode> find_code(std::vector<std::shared_ptr<KnownCode>>& codes) {
    const auto known = std::ranges::find_if(
        codes, [this](const auto& it) { return it->code->skip_own_header(in_); });
    if (known != codes.end()) {
      std::rotate(codes.begin(), known, known + 1);
      return codes.front()->code;
    }
    auto code = BlockCode::read(in_);
    if (code) codes.insert(codes.begin(), std::make_shared<KnownCode>(KnownCode{code}));
    if (codes.size() > kMostCodes) codes.pop_back();
    return code;
  }

  Phase copy_stored() {
    in_.take(-in_.position % 8);
    const std::size_t size = in_.take(16);
    if (in_.take(16) != (size ^ 0xFFFFU) || size > room() ||
        in_.position / 8 + size > in_.bytes.size()) {
      return Phase::failed;
    }
    std::memcpy(out_, in_.bytes.data() + in_.position / 8, size);
    out_ += size;
    in_.position += 8 * size;
    return Phase::between_blocks;
  }

  Phase decode_symbol() {
    if (code_->kind() >= BlockCode::Kind::runs && written() != 0) {
      out_ += decode_runs(*code_, in_, out_[-1], {out_, room()});
    }
    const BlockCode::Symbol symbol = code_->symbol(in_.peek());
    in_.position += symbol.bits;
    if (symbol.value == kEndOfBlock) return Phase::between_blocks;
    if (symbol.value > kEndOfBlock) return copy(symbol.value);
    if (room() == 0) return Phase::failed;
    *out_++ = symbol.value;
    return Phase::symbols;
  }

  Phase copy(unsigned symbol) {
    if (symbol > kLongestCopySymbol) return Phase::failed;
    const auto [least, extra_bits] = copy_length_of(symbol);
    std::size_t length = least + in_.take(extra_bits);
    if (code_->kind() == BlockCode::Kind::fixed && in_.take(4) != 0) return Phase::failed;
    const std::size_t distance = 1 + in_.take(1);
    if (distance > written() || length > room()) return Phase::failed;
    if (distance == 1) {
      out_ = std::fill_n(out_, length, std::uint8_t{out_[-1]});
    } else {
      for (; length > 0; --length, ++out_) *out_ = out_[-2];
    }
    return Phase::symbols;
  }

  Phase check_ending(SimdPath path) {
    in_.take(-in_.position % 8);
    const std::uint32_t adler = __builtin_bswap32(in_.take(32));
    const bool is_whole =
        room() == 0 && in_.position == 8 * in_.bytes.size() && adler == adler32(path, planes_);
    return is_whole ? Phase::done : Phase::failed;
  }

  Phase phase_ = Phase::failed;
  bool last_block_ = false;
  unsigned last_two_ = 0;
  BitReader in_;
  std::size_t round_in_end_ = 0;
  std::uint8_t* out_ = nullptr;
  std::uint8_t* round_out_end_ = nullptr;
  const std::uint8_t* lanes_resume_ = nullptr;  // Null if the block is not for lanes.
  const BlockCode::Group* groups_ = nullptr;
  std::shared_ptr<const BlockCode> code_;
  std::span<std::uint8_t> planes_;
  std::size_t index_ = 0;
};

// Returns the first lane whose chunk has ended.
[[gnu::always_inline]] inline Lane& take_turns(std::span<Lane> lanes, Codes& codes) {
  for (;;) {
    for (Lane& lane : lanes) {
      if (!lane.round() && !lane.go_carefully(codes)) [[unlikely]]
        return lane;
    }
  }
}

[[TRAINLINE_AVX2]] Lane& take_turns_avx2(std::span<Lane> lanes, Codes& codes) {
  return take_turns(lanes, codes);
}

[[gnu::always_inline]] inline void join_planes(const std::uint8_t* __restrict planes,
                                               const std::uint16_t* __restrict offsets,
                                               std::size_t count, std::uint16_t* __restrict out) {
  for (std::size_t i = 0; i < count; ++i) {
    out[i] = (planes[i] | planes[count + i] << 8U) + (offsets != nullptr ? offsets[i] : 0);
  }
}

[[TRAINLINE_AVX2]] void join_planes_avx2(const std::uint8_t* planes, const std::uint16_t* offsets,
                                         std::size_t count, std::uint16_t* out) {
  join_planes(planes, offsets, count, out);
}

}  // namespace

void Planes::join(std::span<std::uint16_t> pixels, std::span<const std::uint16_t> offsets) const {
  check(bytes.size() == pixels.size_bytes() && (offsets.empty() || offsets.size() == pixels.size()),
        "frames are whole");
  const std::uint16_t* const added = offsets.empty() ? nullptr : offsets.data();
  best_simd_path() == SimdPath::portable
      ? join_planes(bytes.data(), added, pixels.size(), pixels.data())
      : join_planes_avx2(bytes.data(), added, pixels.size(), pixels.data());
}

void Planes::join_past_cache(std::span<std::uint16_t> pixels) const {
  check(bytes.size() == pixels.size_bytes(), "frames are whole");
  if (pixels.size() % 16 != 0 || reinterpret_cast<std::uintptr_t>(pixels.data()) % 16 != 0)
    return join(pixels);
  for (std::size_t at = 0; at < pixels.size(); at += 16) {
    const __m128i low = _mm_loadu_si128(reinterpret_cast<const __m128i*>(&bytes[at]));
    const __m128i high =
        _mm_loadu_si128(reinterpret_cast<const __m128i*>(&bytes[pixels.size() + at]));
    _mm_stream_si128(reinterpret_cast<__m128i*>(&pixels[at]), _mm_unpacklo_epi8(low, high));
    _mm_stream_si128(reinterpret_cast<__m128i*>(&pixels[at + 8]), _mm_unpackhi_epi8(low, high));
  }
  _mm_sfence();
}

bool ChunkDecoder::decode(std::span<const std::span<const std::byte>> chunks, std::size_t pixels,
                          const Take& take) {
  const std::size_t size = 2 * pixels;
  const std::size_t stride = size + 576;  // So that the lanes use different sets of the cache.
  if (planes_.size() < kLanes * stride) planes_ = Bytes::allocate(kLanes * stride);
  const bool suits_lanes = pixels >= kFewestPixelsForVectors && pixels <= kMostPixelsForVectors;
  Codes codes{codes_, suits_lanes ? path_ : SimdPath::portable};
  std::array<Lane, kLanes> all;
  std::span<Lane> lanes =
      std::span(all).first(std::min(codes.lanes != SimdPath::portable ? 1 : kLanes, chunks.size()));
  std::size_t next = 0;
  for (Lane& lane : lanes) {
    lane.set_planes({reinterpret_cast<std::uint8_t*>(planes_.data()) + next * stride, size});
    lane.start(next, chunks[next]);
    ++next;
  }
  while (!lanes.empty()) {
    Lane& lane =
        path_ == SimdPath::portable ? take_turns(lanes, codes) : take_turns_avx2(lanes, codes);
    if (!lane.is_decoded()) {
      ++foreign_chunks_;
      if (!inflate_chunk(chunks[lane.index()], lane.planes())) return false;
    }
    take(lane.index(), {lane.planes()});
    if (next < chunks.size()) {
      lane.start(next, chunks[next]);
      ++next;
    } else {
      lane = lanes.back();
      lanes = lanes.first(lanes.size() - 1);
    }
  }
  return true;
}

}  // namespace trainline
