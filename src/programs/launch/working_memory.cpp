#include "launch/working_memory.h"

#include <algorithm>

#include "base/bytes.h"
#include "catalog/layout.h"
#include "processing/packing.h"
#include "processing/piece.h"

namespace trainline {
namespace {

constexpr std::size_t kPiecesInStorage = 32;

}  // namespace

void ready_working_memory(const Config& config, Role role) {
  const Shape& shape = config.detector.shape;
  const std::size_t largest = max_piece_bytes(shape);
  const std::size_t usual = shape.fragment_bytes() * 15 / 32;  // Corrected frames, and a margin.
  if (role == Role::frontend) {
    // The buffer, and the fragment that is being packed.
    const std::size_t stream = max_stream_bytes(shape);
    const std::size_t page = PackedStream::page_bytes_for(stream);
    keep_buffers_ready((config.detector.slots() + 1) * ((stream + page - 1) / page), page, page,
                       PackedStream::kPageUse);
  } else if (role == Role::builder) {
    const RunSettings run{
        .shape = shape, .storage = config.hall.storage, .redundancy = config.hall.redundancy};
    keep_buffers_ready(shape.modules, PieceWriter::buffer_bytes(shape), usual);
    keep_buffers_ready(parity_rows(run, run.storage), usual, usual);
  } else if (role == Role::storage) {
    keep_buffers_ready(std::min(kPiecesInStorage, config.hall.storage_memory_bytes / largest),
                       largest, usual, Bytes::Use::direct_io);
  }
}

}  // namespace trainline
