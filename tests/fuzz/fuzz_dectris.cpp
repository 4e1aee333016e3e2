// The input as a message of DECTRIS's stream V2, and as a frame to pack.

#include <algorithm>
#include <array>

#include "dectris/stream_parser.h"
#include "dectris/stream_writer.h"
#include "harness.h"
#include "processing/plain/bitshuffle.h"
#include "processing/plain/plain_codec.h"
#include "processing/plain/plain_values.h"

namespace trainline::fuzz {

namespace {

constexpr std::array kDepths{PixelType::uint8, PixelType::uint16, PixelType::uint32};

Shape counter_of(PixelType pixel) {
  return {1, 2, 7, 11, GainStages::none, pixel, true, Compression::bslz4};
}

void use(const SeriesMessage& message, const Shape& shape) {
  std::vector<float> photons(shape.frame_pixels());
  if (const auto* start = std::get_if<SeriesStart>(&message)) {
    PlainValues(shape, 0, start->series)
        .render(std::vector<std::byte>(shape.frame_bytes()), photons);
  }
  const auto* image = std::get_if<SeriesImage>(&message);
  if (image == nullptr) return;
  check(image->channels.size() == (image->fault.empty() ? shape.frames : 0),
        "an image is whole, or refused");
  const PlainValues values(shape, 0, {});
  for (const SeriesImage::Channel& channel : image->channels) {
    check(channel.chunk.size() <= max_chunk_bytes(shape), "a chunk fits its piece");
    if (channel.chunk.empty()) {
      values.render(channel.pixels.span(), photons);
    } else {
      std::ignore = values.render_chunk(channel.chunk.span(), photons);
    }
  }
}

}  // namespace

std::vector<std::string> seeds() {
  std::vector<std::string> messages;
  for (const PixelType pixel : kDepths) {
    const Shape shape = counter_of(pixel);
    const SeriesStart start{{"series", 10, {"one", "two"}, 200, {{0, 1, 2, 3, 4}}, "Si"},
                            Geometry{100, 1, 0.075, 0.45, {{}}}};
    const dectris::StreamWriter writer(shape, start, {}, 10ms);
    const Bytes chunk = encode_plain(shape, std::vector(shape.frame_bytes(), std::byte{3}));
    std::string image = writer.image(1, std::array{chunk, chunk});
    messages.insert(messages.end(), {writer.start(), image, writer.end()});
    messages.push_back(image.replace(image.find("ebslz4"), 6, "clz4"));
  }
  return messages;
}

void run(std::string_view input) {
  const Bytes message = Bytes::copy_of(input);
  for (const PixelType pixel : kDepths) {
    const Shape shape = counter_of(pixel);
    if (const auto parsed = dectris::parse_message(message, shape).message) use(*parsed, shape);
  }

  const std::size_t pixel_bytes = bytes_of(kDepths.at(input.size() % kDepths.size()));
  const std::span frame = message.span().first(input.size() / pixel_bytes * pixel_bytes);
  std::vector<std::byte> chunk(max_bslz4_bytes(frame.size()));
  chunk.resize(encode_bslz4(frame, pixel_bytes, chunk));
  std::vector<std::byte> decoded(frame.size());
  check(decode_bslz4(chunk, pixel_bytes, decoded) && std::ranges::equal(decoded, frame),
        "packing loses nothing");
}

}  // namespace trainline::fuzz
