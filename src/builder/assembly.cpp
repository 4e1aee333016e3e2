#include "builder/assembly.h"

#include <algorithm>

#include "base/crc.h"

namespace trainline {

Assembly::Assembly(const RunSettings& settings, const std::vector<Piece>& constants)
    : shape_(settings.shape) {
  modules_.reserve(shape_.modules);
  for (unsigned module = 0; module < shape_.modules; ++module) {
    const Piece applied = constants.empty() ? Piece{} : constants[module];
    modules_.push_back({PieceWriter(shape_, applied.bytes, applied.info.digest.crc), {}, 0});
  }
}

bool Assembly::add(unsigned module, std::span<const std::uint32_t> frame_crcs,
                   std::span<const std::byte> bytes) {
  Module& state = modules_[module];
  const std::size_t frame_bytes = shape_.frame_bytes();
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), frame_bytes - state.partial_size);
    std::span<const std::byte> frame = bytes.first(size);
    bytes = bytes.subspan(size);
    if (size < frame_bytes) {
      if (state.partial_frame.empty()) state.partial_frame = Bytes::allocate(frame_bytes);
      std::ranges::copy(frame, state.partial_frame.data() + state.partial_size);
      state.partial_size = (state.partial_size + size) % frame_bytes;
      if (state.partial_size != 0) break;
      frame = state.partial_frame.span();
    }
    if (frame_crcs.empty() || crc32c(frame) != frame_crcs.front()) return false;
    frame_crcs = frame_crcs.subspan(1);
    state.writer.add_frame(frame);
    if (is_whole(module)) state.writer.finish();
  }
  return true;
}

std::uint32_t Assembly::received(unsigned module) const {
  return modules_[module].writer.frames() * shape_.frame_bytes() + modules_[module].partial_size;
}

bool Assembly::is_whole(unsigned module) const {
  return modules_[module].writer.frames() == shape_.frames;
}

}  // namespace trainline
