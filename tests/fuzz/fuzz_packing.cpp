// The input as a packed stream, as a code of bit fields, and as a frame and its reference.

#include <algorithm>

#include "harness.h"
#include "processing/packing/bit_fields.h"
#include "processing/packing/packing.h"

namespace trainline::fuzz {
namespace {

constexpr FragmentLabel kLabel{.shape = {.modules = 1, .frames = 3, .rows = 5, .cols = 40}};

}  // namespace

std::vector<std::string> seeds() {
  const std::vector<std::uint16_t> frame(kLabel.shape.frame_pixels(), 5000);
  FragmentPacker packer(kLabel);
  for (unsigned i = 0; i < kLabel.shape.frames; ++i) packer.add(std::as_bytes(std::span(frame)));
  return {std::string(first_frames_of(packer.finish(), kLabel.shape.frames).text()),
          std::string(4, '\x33') + std::string(96, 'x'), std::string(5000, 'a')};
}

void run(std::string_view input) {
  const Bytes bytes = Bytes::copy_of(input);
  const FrameSink sink{
      [](auto frame) { check(frame.size() == kLabel.shape.frame_bytes(), "a frame is whole"); }};
  FragmentUnpacker unpacker(kLabel);
  const std::size_t cut = input.empty() ? 0 : bytes.size() * std::uint8_t(input.back()) / 256;
  unpacker.add(0, bytes.slice(0, cut), bytes.size(), sink);
  unpacker.add(cut, bytes.slice(cut, bytes.size() - cut), bytes.size(), sink);

  std::vector<std::byte> differences(kLabel.shape.frame_bytes());
  for (const SimdPath path : simd_paths()) {
    unpack_fields(path, std::as_bytes(std::span(input)), nullptr, differences);
  }

  const std::size_t pixels = input.size() / 4;
  if (pixels == 0) return;
  const auto frame = std::as_bytes(std::span(input)).last(2 * pixels);
  const auto pack = [&](SimdPath path) {
    std::vector<std::byte> room(fields_room(pixels));
    return std::vector(room.data(),
                       room.data() + pack_fields(path, frame, bytes.data(), room.data()).size);
  };
  const std::vector<std::byte> code = pack(SimdPath::portable);
  for (const SimdPath path : simd_paths()) {
    check(pack(path) == code, "every path writes the same bytes");
    std::vector<std::byte> back(frame.size());
    check(unpack_fields(path, code, bytes.data(), back) && std::ranges::equal(back, frame),
          "packing loses nothing");
  }
}

}  // namespace trainline::fuzz
