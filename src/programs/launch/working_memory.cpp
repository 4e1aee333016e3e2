#include "launch/working_memory.h"

#include <algorithm>

#include "base/bytes.h"
#include "catalog/layout.h"
#include "config/addresses.h"
#include "processing/packing.h"
#include "processing/piece.h"
#include "protocol/schedule_times.h"

namespace trainline {
namespace {

constexpr std::size_t kPiecesInStorage = 32;

bool has_host_nearly_to_itself(const Config& config, NodeId self) {
  const auto is_neighbour = [&](NodeId node) {
    return node.role == self.role && same_host(config, node, self);
  };
  return std::ranges::count_if(config.nodes(), is_neighbour) <= 2;
}

}  // namespace

void ready_working_memory(const Config& config, NodeId self) {
  const Role role = self.role;
  const Shape& shape = config.detector.shape;
  const std::size_t largest = max_piece_bytes(shape);
  const std::size_t usual = shape.fragment_bytes() * 15 / 32;  // Corrected frames, and a margin.
  // Bright frames fill a piece, but nodes that share a host cannot all afford to be ready for them.
  const std::size_t ready = has_host_nearly_to_itself(config, self) ? largest : usual;
  if (role == Role::frontend) {
    // The buffer, and the fragment that is being packed.
    const std::size_t stream = max_stream_bytes(shape);
    const std::size_t page = PackedStream::page_bytes_for(stream);
    keep_buffers_ready((config.detector.slots() + 1) * (stream / page), page, page,
                       PackedStream::kPageUse);
  } else if (role == Role::builder) {
    const RunSettings run{
        .shape = shape, .storage = config.hall.storage, .redundancy = config.hall.redundancy};
    const std::size_t trains = ScheduleTimes(config).bunch;
    keep_buffers_ready(trains * shape.modules, PieceWriter::buffer_bytes(shape), ready);
    keep_buffers_ready(trains * parity_rows(run, run.storage), largest, ready);
    // A bunch arrives faster than it is unpacked.
    if (trains > 1) keep_buffers_ready(trains * shape.modules, usual, usual);
  } else if (role == Role::storage) {
    keep_buffers_ready(std::min(kPiecesInStorage, config.hall.storage_memory_bytes / largest),
                       largest, ready, Bytes::Use::direct_io);
  }
}

}  // namespace trainline
