#include "processing/reading/train_decoder.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <limits>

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

}  // namespace

template <class Pixel>
void decode_train(const TrainPieces& train, std::span<Pixel> out, unsigned threads,
                  const PutFrame<Pixel>& put) {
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
          std::ranges::fill(place(at), std::numeric_limits<Pixel>::quiet_NaN());  // 0 in integers.
        }
        continue;
      }
      const auto chunks = chunks_at(*piece, train.offsets.empty() ? 0 : train.offsets[slot],
                                    train.positions.subspan(first, count));
      if (!chunks) throw DamagedPiece(slot);
      const auto take = [&](std::size_t at, Planes planes) {
        put(slot, (*chunks)[at], planes, place(at));
      };
      if (!decoder.decode(chunks_in(*piece, *chunks), train.frame_words, take)) {
        throw DamagedPiece(slot);
      }
    }
  };
  const auto workers = std::min<std::size_t>({threads, tasks, out.size() / kPixelsWorthAThread});
  std::vector<std::future<void>> helpers;
  while (helpers.size() + 1 < workers) helpers.push_back(std::async(std::launch::async, work));
  work();
  for (std::future<void>& helper : helpers) helper.get();
}

template void decode_train(const TrainPieces&, std::span<std::uint16_t>, unsigned,
                           const PutFrame<std::uint16_t>&);
template void decode_train(const TrainPieces&, std::span<float>, unsigned, const PutFrame<float>&);

}  // namespace trainline
