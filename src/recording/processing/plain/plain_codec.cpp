#include "processing/plain/plain_codec.h"

#include <isa-l/igzip_lib.h>

#include "processing/codec/chunk.h"
#include "processing/plain/bitshuffle.h"
#include "processing/plain/byte_planes.h"

namespace trainline {
namespace {

std::span<std::byte> at_least(Bytes& scratch, std::size_t size) {
  if (scratch.size() < size) scratch = Bytes::allocate(size);
  return scratch.span().first(size);
}

std::span<std::byte> room_for_planes(std::size_t size) {
  thread_local Bytes planes;
  return at_least(planes, size);
}

std::span<std::byte> room_for_chunk_of(std::size_t size) {
  thread_local Bytes chunk;
  return at_least(chunk, max_bslz4_bytes(size));
}

std::size_t deflate_planes(std::span<std::byte> planes, std::span<std::byte> out) {
  thread_local Bytes tables;
  isal_zstream stream;
  isal_deflate_stateless_init(&stream);
  stream.level = 1;
  stream.level_buf =
      reinterpret_cast<std::uint8_t*>(at_least(tables, ISAL_DEF_LVL1_DEFAULT).data());
  stream.level_buf_size = ISAL_DEF_LVL1_DEFAULT;
  stream.gzip_flag = IGZIP_ZLIB;
  stream.end_of_stream = 1;
  stream.next_in = reinterpret_cast<std::uint8_t*>(planes.data());
  stream.avail_in = planes.size();
  stream.next_out = reinterpret_cast<std::uint8_t*>(out.data());
  stream.avail_out = out.size();
  check(isal_deflate_stateless(&stream) == COMP_OK, "a chunk has room");
  return stream.total_out;
}

}  // namespace

// Deflate adds less than LZ4: 5 bytes to each 64 KiB that it stores.
std::size_t max_chunk_bytes(const Shape& shape) {
  return shape.takes_constants() ? max_chunk_bytes(shape.frame_words())
                                 : max_bslz4_bytes(shape.frame_bytes());
}

Bytes encode_plain(const Shape& shape, std::span<const std::byte> frame) {
  check(frame.size() == shape.frame_bytes(), "a frame is whole");
  if (shape.compression != Compression::bslz4)
    return deflate_elements(frame, bytes_of(shape.pixel));
  const std::span room = room_for_chunk_of(frame.size());
  return Bytes::copy_of(room.first(encode_bslz4(frame, bytes_of(shape.pixel), room)));
}

Bytes deflate_elements(std::span<const std::byte> elements, std::size_t element_bytes) {
  const std::span planes = room_for_planes(elements.size());
  split_into_planes(elements, element_bytes, planes);
  const std::span room = room_for_chunk_of(elements.size());
  return Bytes::copy_of(room.first(deflate_planes(planes, room)));
}

bool inflate_elements(std::span<const std::byte> chunk, std::size_t element_bytes,
                      std::span<std::byte> elements) {
  const std::span planes = room_for_planes(elements.size());
  if (!inflate_chunk(chunk, {reinterpret_cast<std::uint8_t*>(planes.data()), planes.size()})) {
    return false;
  }
  join_planes(planes, element_bytes, elements);
  return true;
}

bool decode_plain(const Shape& shape, std::span<const std::byte> chunk,
                  std::span<std::byte> frame) {
  check(frame.size() == shape.frame_bytes(), "a frame is whole");
  if (shape.compression == Compression::bslz4) {
    return decode_bslz4(chunk, bytes_of(shape.pixel), frame);
  }
  return inflate_elements(chunk, bytes_of(shape.pixel), frame);
}

std::span<const std::byte> decode_plain(const Shape& shape, std::span<const std::byte> chunk) {
  thread_local Bytes decoded;
  const std::span frame = at_least(decoded, shape.frame_bytes());
  return decode_plain(shape, chunk, frame) ? frame : std::span<std::byte>{};
}

}  // namespace trainline
