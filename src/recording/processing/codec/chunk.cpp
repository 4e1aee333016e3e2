#include "processing/codec/chunk.h"

#include <isa-l/igzip_lib.h>

#include <algorithm>

#include "base/bytes.h"
#include "processing/codec/blocks.h"
#include "processing/codec/chunk_decoder.h"
#include "processing/codec/frame_splitter.h"
#include "processing/codec/plane_writer.h"

namespace trainline {
namespace {

constexpr Bits kZlibHeader{0x0178, 16};
constexpr std::size_t kZlibWrapperBytes = 2 + 4;
// The most that a byte's code may take. Storing saves more time where the planes can take turns.
constexpr unsigned kMostMillibits = 7800, kMostMillibitsInTurns = 7700;
static_assert(kSegmentBytes % Tile::kMostPixels == 0);
constexpr unsigned kStretchesPerTile =
    Sample::kQuickSize / Sample::kStretch / (kSegmentBytes / Tile::kMostPixels);

std::uint8_t* scratch_planes(std::size_t size) {
  thread_local Bytes planes;
  if (planes.size() < size) planes = Bytes::allocate(size);
  return reinterpret_cast<std::uint8_t*>(planes.data());
}

// It ends on a whole byte.
void put_empty_block(BitWriter& out) {
  out.put({0, 3});
  out.pad_to_byte();
  out.put({0xFFFF0000, 32});
}

// `peek(first, to)` copies a stretch of the segment's bytes.
template <class Peek>
Plan plan_segment(Planner& planner, std::size_t bytes, unsigned most_millibits, std::size_t turn,
                  Peek peek) {
  std::array<std::uint8_t, Sample::kFullSize> quick, full;  // NOLINT(*-member-init)
  const auto take = [&](std::span<std::uint8_t> room) {
    const std::size_t stretches = std::min(room.size(), bytes) / Sample::kStretch;
    const std::span sample = room.first(stretches * Sample::kStretch);
    if (sample.empty()) return Sample(sample);
    const Sample::Places places(bytes, sample.size(), turn);
    for (std::size_t n = 0; n < stretches; ++n) peek(places[n], &sample[n * Sample::kStretch]);
    return Sample(sample);
  };
  const std::size_t quick_size = std::clamp<std::size_t>(bytes / 32, 128, Sample::kQuickSize);
  return planner.plan(take(std::span(quick).first(quick_size)), bytes, most_millibits,
                      [&] { return take(full); });
}

// One frame on its way into a chunk.
class FrameEncoding {
 public:
  FrameEncoding(const Kernels& kernels, FrameWords frame, std::span<const std::uint16_t> offsets,
                std::size_t turn, Planner& low_planner, Planner& high_planner,
                const ChunkEncoder::OnTile& on_tile)
      : kernels_(kernels),
        frame_(frame),
        offsets_(offsets),
        pixels_(frame.size() / 2),
        turn_(turn),
        low_planner_(low_planner),
        high_planner_(high_planner),
        on_tile_(on_tile),
        planes_(scratch_planes(frame.size())),
        splitter_(kernels, frame, offsets, planes_) {}

  // Storing low bytes takes only memory traffic, and coding high ones none. So then the two take
  // turns, and the high bytes' blocks wait aside.
  void write(BitWriter& stream) {
    const Plan first_plan = plan_low(0);
    const bool takes_turns = pixels_ > kSegmentBytes && first_plan.method == Plan::Method::stored;
    thread_local Bytes aside;
    if (const std::size_t room = stored_bytes(pixels_) + ChunkEncoder::slack_bytes(pixels_);
        takes_turns && aside.size() < room) {
      aside = Bytes::allocate(room);
    }
    auto* const aside_begin = reinterpret_cast<std::uint8_t*>(aside.data());
    BitWriter high_stream{aside_begin};
    PlaneWriter low(stream, kernels_), early_high(high_stream, kernels_);
    for (std::size_t first = 0; first < pixels_; first += kSegmentBytes) {
      low.follow(first == 0 ? first_plan : plan_low(first));
      put_low(low, first);
      if (takes_turns) put_high(early_high, first, splitter_.ahead(kSegmentBytes));
    }
    if (!low.finish(false)) store_low(stream);
    if (takes_turns) {
      finish_high(early_high, high_stream);
      if (stream.pending.count != 0) put_empty_block(stream);
      stream = {std::copy(aside_begin, high_stream.next, stream.next), high_stream.pending};
    } else {
      PlaneWriter high(stream, kernels_);
      for (std::size_t first = 0; first < pixels_; first += kSegmentBytes)
        put_high(high, first, {});
      finish_high(high, stream);
    }
    stream.pad_to_byte();
    stream.put({__builtin_bswap32(splitter_.adler32()), 32});
  }

 private:
  [[nodiscard]] std::size_t size_of_segment(std::size_t first) const {
    return std::min(kSegmentBytes, pixels_ - first);
  }

  Plan plan_low(std::size_t first) {
    const unsigned most = pixels_ > kSegmentBytes ? kMostMillibitsInTurns : kMostMillibits;
    return plan_segment(
        low_planner_, size_of_segment(first), most, turn_,
        [&](std::size_t at, std::uint8_t* to) { splitter_.peek_low(first + at, to); });
  }

  void put_low(PlaneWriter& low, std::size_t first) {
    const Sample::Places next_sample(kSegmentBytes, Sample::kQuickSize, turn_);
    for (std::size_t done = 0, stretch = 0; done < size_of_segment(first);) {
      for (unsigned i = 0; i < kStretchesPerTile && first + 2 * kSegmentBytes <= pixels_; ++i) {
        splitter_.prefetch_pixel(first + kSegmentBytes + next_sample[stretch++]);
      }
      const Plane tile = splitter_.split_tile(low.reads_later());
      if (on_tile_) on_tile_(first + done, tile.size());
      low.put(tile, splitter_.ahead(Tile::kMostPixels));
      done += tile.size();
    }
  }

  void store_low(BitWriter& stream) const {
    FrameSplitter again(kernels_, frame_, offsets_, planes_);
    for (std::size_t done = 0; done < pixels_;) done += again.split_tile(true).size();
    put_stored(stream, again.low(), false);
  }

  void put_high(PlaneWriter& high, std::size_t first, const Tile& ahead) {
    const Plane segment = splitter_.high().subspan(first, size_of_segment(first));
    high.follow(plan_segment(high_planner_, segment.size(), kMostMillibits, turn_,
                             [&](std::size_t at, std::uint8_t* to) {
                               std::copy_n(&segment[at], Sample::kStretch, to);
                             }));
    high.put(segment, ahead);
  }

  void finish_high(PlaneWriter& high, BitWriter& stream) const {
    if (!high.finish(true)) put_stored(stream, splitter_.high(), true);
  }

  const Kernels& kernels_;
  FrameWords frame_;
  std::span<const std::uint16_t> offsets_;
  std::size_t pixels_, turn_;
  Planner &low_planner_, &high_planner_;
  const ChunkEncoder::OnTile& on_tile_;
  std::uint8_t* planes_;
  FrameSplitter splitter_;
};

}  // namespace

std::size_t max_chunk_bytes(std::size_t pixels) {
  return 2 * stored_bytes(pixels) + kZlibWrapperBytes;
}

std::size_t ChunkEncoder::slack_bytes(std::size_t pixels) {
  // No method spends more than 15 bits on a byte, which leaves a whole segment room for its header.
  return pixels + BlockHeader::kMostBytes + BitWriter::kOverrunBytes;
}

std::size_t ChunkEncoder::encode(FrameWords frame, std::span<const std::uint16_t> offsets,
                                 std::span<std::byte> out, const OnTile& on_tile) {
  const std::size_t pixels = frame.size() / 2;
  check(pixels > 0 && (offsets.empty() || offsets.size() == pixels), "each pixel has an offset");
  check(out.size() >= max_chunk_bytes(pixels) + slack_bytes(pixels), "a chunk has room");
  auto* const begin = reinterpret_cast<std::uint8_t*>(out.data());
  BitWriter stream{begin};
  stream.put(kZlibHeader);
  FrameEncoding(*kernels_, frame, offsets, frames_++, low_planner_, high_planner_, on_tile)
      .write(stream);
  return stream.next - begin;
}

bool inflate_chunk(std::span<const std::byte> chunk, std::span<std::uint8_t> planes) {
  inflate_state state;
  isal_inflate_init(&state);
  state.crc_flag = ISAL_ZLIB;
  state.next_in = reinterpret_cast<std::uint8_t*>(const_cast<std::byte*>(chunk.data()));
  state.avail_in = chunk.size();
  state.next_out = planes.data();
  state.avail_out = planes.size();
  return isal_inflate_stateless(&state) == ISAL_DECOMP_OK && state.avail_out == 0;
}

bool decode_chunk(std::span<const std::byte> chunk, std::span<std::uint16_t> pixels) {
  const std::span planes(scratch_planes(pixels.size_bytes()), pixels.size_bytes());
  if (!inflate_chunk(chunk, planes)) return false;
  Planes{planes}.join(pixels);
  return true;
}

}  // namespace trainline
