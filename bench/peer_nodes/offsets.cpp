#include "offsets.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fstream>
#include <system_error>
#include <vector>

#include "input/open_frames.h"
#include "processing/calibration/constants.h"
#include "processing/piece.h"

namespace trainline::peer {

void take_dark(const Setup& setup) {
  const Shape& shape = setup.shape();
  const auto source = open_frame_maker(setup.config.detector, setup.index);
  std::vector<std::byte> frame(shape.frame_bytes());
  std::vector<Bytes> pieces;
  for (std::uint64_t train = 1; train <= setup.trains; ++train) {
    PieceWriter writer(shape, {}, 0);
    for (unsigned position = 0; position < shape.frames; ++position) {
      source->read(TrainId{train}, true, position, frame);
      writer.add_frame(frame);
    }
    writer.finish();
    pieces.push_back(writer.bytes());
  }
  std::ofstream file(setup.offsets_file(setup.index), std::ios::binary);
  file.exceptions(std::ios::failbit | std::ios::badbit);
  file << compute_constants(shape, pieces).text() << std::flush;
}

std::span<const std::uint16_t> map_offsets(const Setup& setup, unsigned module) {
  const std::size_t size = setup.shape().fragment_bytes();
  const int file = open(setup.offsets_file(module).c_str(), O_RDONLY);
  void* data = mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, file, 0);
  if (data == MAP_FAILED) {
    throw std::system_error(errno, std::generic_category(), setup.offsets_file(module));
  }
  close(file);
  return {static_cast<const std::uint16_t*>(data), size / 2};
}

}  // namespace trainline::peer
