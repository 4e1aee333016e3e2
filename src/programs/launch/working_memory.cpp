#include "launch/working_memory.h"

#include <algorithm>

#include "base/bytes.h"
#include "catalog/layout.h"
#include "frontend/fragment_buffer.h"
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
    const std::size_t buffer = FragmentBuffer::memory_bytes(config.detector);
    keep_buffers_ready(1, buffer, buffer);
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
