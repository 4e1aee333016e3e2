#include "processing/reading/train_decoder.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <limits>

#include "base/pixel_type.h"
#include "processing/plain/plain_codec.h"
#include "processing/reading/calibrator.h"

namespace trainline {
namespace {

constexpr std::size_t kFramesPerTask = 16;
constexpr std::size_t kPixelsWorthAThread = 256 << 10;

// Nothing unless the piece has them all.
std::optional<std::vector<Chunk>> chunks_at(const Bytes& piece, std::uint32_t offset,
                                            std::span<const std::uint32_t> positions) {
  const std::optional<PieceIndex> index = read_piece_index(piece.span(), piece.size());
  if (!index) return std::nullopt;
  const auto own = std::ranges::equal_range(index->chunks, offset, {}, &Chunk::train);
  std::vector<Chunk> chunks;
  for (const std::uint32_t position : positions) {
    const auto found = std::ranges::lower_bound(own, position, {}, &Chunk::position);
    if (found == own.end() || found->position != position) return std::nullopt;
    chunks.push_back(*found);
  }
  return chunks;
}

// `decode(decoder, slot, piece, chunks, place)` puts each chunk's frame in `place(its index)`, or
// returns false.
template <class Pixel, class Decode>
void share_out(const TrainPieces& train, std::span<Pixel> out, unsigned threads, Pixel absent,
               Decode decode) {
  if (out.empty()) return;
  const std::size_t frames = train.positions.size();
  const std::size_t pixels = out.size() / frames / train.modules;
  const std::size_t tasks_per_module = (frames + kFramesPerTask - 1) / kFramesPerTask;
  const std::size_t tasks = tasks_per_module * train.modules;
  std::atomic<std::size_t> next_task = 0;

  const auto work = [&] {
    ChunkDecoder decoder;
    for (std::size_t task = 0; (task = next_task++) < tasks;) {
      const std::size_t slot = task / tasks_per_module;
      const std::size_t first = task % tasks_per_module * kFramesPerTask;
      const std::size_t count = std::min(kFramesPerTask, frames - first);
      const auto place = [&](std::size_t at) {
        return out.subspan(((first + at) * train.modules + slot) * pixels, pixels);
      };
      const std::optional<Bytes> piece = train.piece(slot);
      if (!piece) throw DamagedPiece(slot);
      if (piece->empty()) {
        for (std::size_t at = 0; at < count; ++at) {
          std::ranges::fill(place(at), absent);
        }
        continue;
      }
      const auto chunks = chunks_at(*piece, train.offsets.empty() ? 0 : train.offsets[slot],
                                    train.positions.subspan(first, count));
      if (!chunks || !decode(decoder, slot, *piece, *chunks, place)) throw DamagedPiece(slot);
    }
  };
  const auto workers = std::min<std::size_t>({threads, tasks, out.size() / kPixelsWorthAThread});
  std::vector<std::future<void>> helpers;
  while (helpers.size() + 1 < workers) helpers.push_back(std::async(std::launch::async, work));
  work();
  for (std::future<void>& helper : helpers) helper.get();
}

// `decode(chunk, place)` returns false if it cannot.
template <class Pixel, class Decode>
void share_out_plain(const TrainPieces& train, std::span<Pixel> out, unsigned threads,
                     Decode decode) {
  share_out(train, out, threads, no_value<Pixel>(),
            [&](ChunkDecoder&, std::size_t, const Bytes& piece, std::span<const Chunk> chunks,
                auto place) {
              std::size_t at = 0;
              return std::ranges::all_of(chunks_in(piece, chunks),
                                         [&](auto chunk) { return decode(chunk, place(at++)); });
            });
}

}  // namespace

template <class Pixel>
void decode_train(const TrainPieces& train, std::span<Pixel> out, unsigned threads,
                  const PutFrame<Pixel>& put) {
  share_out(train, out, threads, std::numeric_limits<Pixel>::quiet_NaN(),  // 0 in integers.
            [&](ChunkDecoder& decoder, std::size_t slot, const Bytes& piece,
                std::span<const Chunk> chunks, auto place) {
              const auto take = [&](std::size_t at, Planes planes) {
                put(slot, chunks[at], planes, place(at));
              };
              return decoder.decode(chunks_in(piece, chunks), train.frame_words, take);
            });
}

void decode_plain_train(const TrainPieces& train, const Shape& shape, std::span<std::byte> out,
                        unsigned threads) {
  with_pixel_type(shape.pixel, [&]<class Pixel>(Pixel) {
    const std::span pixels(reinterpret_cast<Pixel*>(out.data()), out.size() / sizeof(Pixel));
    share_out_plain(train, pixels, threads,
                    [&](std::span<const std::byte> chunk, std::span<Pixel> place) {
                      return decode_plain(shape, chunk, std::as_writable_bytes(place));
                    });
  });
}

void render_plain_train(const TrainPieces& train, const PlainValues& values, std::span<float> out,
                        unsigned threads) {
  share_out_plain(train, out, threads,
                  [&](std::span<const std::byte> chunk, std::span<float> place) {
                    return values.render_chunk(chunk, place);
                  });
}

template void decode_train(const TrainPieces&, std::span<std::uint16_t>, unsigned,
                           const PutFrame<std::uint16_t>&);
template void decode_train(const TrainPieces&, std::span<float>, unsigned, const PutFrame<float>&);

}  // namespace trainline
