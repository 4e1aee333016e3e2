#include "processing/codec/chunk.h"

#include <isa-l/igzip_lib.h>

#include <algorithm>
#include <optional>

#include "base/bytes.h"
#include "processing/codec/blocks.h"
#include "processing/codec/chunk_decoder.h"
#include "processing/codec/frame_splitter.h"

namespace trainline {
namespace {

constexpr Bits kZlibHeader{0x0178, 16};
constexpr std::size_t kZlibWrapperBytes = 2 + 4;

std::uint8_t* scratch_planes(std::size_t size) {
  thread_local Bytes planes;
  if (planes.size() < size) planes = Bytes::allocate(size);
  return reinterpret_cast<std::uint8_t*>(planes.data());
}

// Writes `plane` as planned, or stored if that is no larger: a plan rests only on a sample.
// What `frame` has yet to split is the rest of this plane.
void put_plane(BitWriter& out, const Plan& plan, FrameSplitter& frame, Plane plane, bool last,
               const Kernels& kernels) {
  const BitWriter start = out;
  if (plan.method == Plan::Method::literals) {
    const auto& [by_quads, code, header, table] = *plan.literals;
    out.put({last, 1});
    header.write(out);
    if (frame.finished()) kernels.put_symbols(out, table, plane, {});
    while (!frame.finished()) {
      const Plane tile = frame.split_tile();
      kernels.put_symbols(out, table, tile, frame.ahead());
    }
    out.put(code[kEndOfBlock]);
  }
  while (!frame.finished()) frame.split_tile();
  if (plan.method == Plan::Method::runs) put_runs(out, plane, last);
  if (plan.method == Plan::Method::signs) put_signs(out, plane, last, plan.commoner_sign, kernels);
  if (plan.method == Plan::Method::stored ||
      static_cast<std::size_t>(out.next - start.next) >= plane.size()) {
    out = start;
    put_stored(out, plane, last);
  }
}

}  // namespace

std::size_t max_chunk_bytes(std::size_t pixels) {
  return 2 * stored_bytes(pixels) + kZlibWrapperBytes;
}

std::size_t ChunkEncoder::slack_bytes(std::size_t pixels) {
  // No method spends more than two bytes on a byte.
  return pixels + BlockHeader::kMostBytes + BitWriter::kOverrunBytes;
}

std::size_t ChunkEncoder::encode(std::span<const std::byte> frame,
                                 std::span<const std::uint16_t> offsets, std::span<std::byte> out) {
  const std::size_t pixels = frame.size() / 2;
  check(pixels > 0 && (offsets.empty() || offsets.size() == pixels), "each pixel has an offset");
  check(out.size() >= max_chunk_bytes(pixels) + slack_bytes(pixels), "a chunk has room");
  FrameSplitter splitter(*kernels_, frame, offsets, scratch_planes(frame.size()));
  const FrameSplitter::Samples quick(
      splitter, std::clamp<std::size_t>(pixels / 32, 128, Sample::kQuickSize), frames_);
  std::optional<FrameSplitter::Samples> full;
  const auto take_full = [&]() -> const FrameSplitter::Samples& {
    return full ? *full : full.emplace(splitter, Sample::kFullSize, frames_);
  };
  const Plan low = low_planner_.plan(quick.low(), pixels, [&] { return take_full().low(); });
  const Plan high = high_planner_.plan(quick.high(), pixels, [&] { return take_full().high(); });
  ++frames_;

  auto* const begin = reinterpret_cast<std::uint8_t*>(out.data());
  BitWriter stream{begin};
  stream.put(kZlibHeader);
  put_plane(stream, low, splitter, splitter.low(), false, *kernels_);
  put_plane(stream, high, splitter, splitter.high(), true, *kernels_);
  stream.pad_to_byte();
  stream.put({__builtin_bswap32(splitter.adler32()), 32});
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
