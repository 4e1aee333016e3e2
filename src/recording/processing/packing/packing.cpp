#include "processing/packing/packing.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/frame_sum.h"
#include "processing/calibration/constants.h"
#include "processing/packing/bit_fields.h"

namespace trainline {
namespace {

enum class Code : std::uint8_t { as_it_is, against_offsets, against_previous };

constexpr std::uint16_t kNoCell = kMostNamedCells;

struct Header {
  std::uint32_t body_bytes = 0;
  Code code : 2 = Code::as_it_is;
  std::uint8_t mode : 4 = 0;  // GainMode::code.
  std::uint16_t cell : 10 = kNoCell;
  std::uint16_t peak = 0;  // See PackedFields.
  ExposureTime exposure = 0;
  std::uint32_t sum = 0;
};
static_assert(sizeof(Header) == 16);

// After a frame that does not pack, so many are sent as they are without a try.
constexpr unsigned kFramesBetweenTries = 15;

Header header_at(const std::byte* record) {
  Header header;
  std::memcpy(static_cast<void*>(&header), record, sizeof header);
  return header;
}

std::uint32_t sum_of(const FragmentLabel& label, unsigned position, std::uint32_t offsets_crc,
                     const Header& header, std::span<const std::byte> body) {
  const std::array<std::uint64_t, 8> facts{
      raw(label.train.train),
      label.module,
      position,
      header.body_bytes,
      raw(header.code) + header.mode * 16U + header.cell * 256U,
      header.peak | std::uint64_t{header.exposure} << 16U,
      header.code == Code::against_offsets ? offsets_crc : 0,
      frame_sum(body)};
  return frame_sum(std::as_bytes(std::span(facts)));
}

const std::byte* offsets_at(const Shape& shape, const PackingReference& reference,
                            unsigned position) {
  return std::as_bytes(offsets_in(shape, reference.constants)).data() +
         pulse_at(reference.pulses, position).row * shape.frame_bytes();
}

// Memory that stays in this core's cache from one frame to the next.
std::span<std::byte> scratch(std::size_t size) {
  thread_local Bytes memory;
  if (memory.size() < size) memory = Bytes::allocate(size);
  return memory.span().first(size);
}

Bytes take_front(Bytes& bytes, std::size_t size) {
  Bytes front = bytes.slice(0, size);
  bytes = bytes.slice(size, bytes.size() - size);
  return front;
}

}  // namespace

std::size_t max_stream_bytes(const Shape& shape) {
  return shape.frames * (sizeof(Header) + shape.frame_bytes());
}

Bytes first_frames_of(const PackedStream& stream, unsigned frames) {
  std::size_t size = 0;
  for (unsigned frame = 0; frame < frames; ++frame) {
    if (size == stream.size()) return {};
    size += sizeof(Header) + header_at(stream.copy(size, sizeof(Header)).data()).body_bytes;
  }
  return stream.copy(0, size);
}

FragmentPacker::FragmentPacker(const FragmentLabel& label, PackingReference reference,
                               SimdPath path)
    : label_(label),
      reference_(std::move(reference)),
      path_(path),
      stream_(max_stream_bytes(label.shape)),
      next_try_(reference_.constants.empty() ? 1 : 0) {}

void FragmentPacker::add(std::span<const std::byte> frame, std::optional<std::uint16_t> cell,
                         GainMode mode) {
  const Shape& shape = label_.shape;
  check(frame.size() == shape.frame_bytes() && frames_ < shape.frames, "a frame fits its fragment");
  Header header;
  std::span<const std::byte> body = frame;
  if (frames_ >= next_try_) {
    const bool has_offsets = !reference_.constants.empty();
    const std::span<std::byte> fields = scratch(fields_room(shape.frame_words()));
    const auto [size, peak] = pack_fields(
        path_, frame, has_offsets ? offsets_at(shape, reference_, frames_) : previous_.data(),
        fields.data());
    if (size < frame.size()) {
      header.code = has_offsets ? Code::against_offsets : Code::against_previous;
      header.peak = peak;
      body = fields.first(size);
    } else {
      next_try_ = frames_ + 1 + kFramesBetweenTries;
    }
  }
  header.body_bytes = body.size();
  header.cell = cell.value_or(kNoCell);
  header.mode = mode.code();
  header.exposure = mode.exposure;
  header.sum = sum_of(label_, frames_, reference_.crc, header, body);
  stream_.append(std::as_bytes(std::span(&header, 1)));
  stream_.append(body);
  previous_ = frame;
  ++frames_;
}

PackedStream FragmentPacker::finish() { return std::move(stream_); }

FragmentUnpacker::FragmentUnpacker(const FragmentLabel& label, PackingReference reference,
                                   SimdPath path)
    : label_(label), reference_(std::move(reference)), path_(path) {}

FragmentUnpacker::Progress FragmentUnpacker::add(std::size_t offset, const Bytes& bytes,
                                                 std::size_t stream_size, const FrameSink& sink) {
  const unsigned frames = label_.shape.frames;
  if (offset != this->offset() || frames_ == frames) return Progress::more;
  bool sound = true;
  for (Bytes rest = bytes; sound && !rest.empty() && frames_ < frames;) {
    Bytes record;
    sound = gather(rest, record);
    if (record.empty()) break;
    const bool ends_stream = record_offset_ + record.size() == stream_size;
    sound = ends_stream == (frames_ + 1 == frames) && unpack(record, sink);
    if (!sound) break;
    record_offset_ += record.size();
    ++frames_;
  }
  if (frames_ == frames) {
    previous_ = {};
    return Progress::whole;
  }
  if (sound && this->offset() < stream_size) return Progress::more;
  cut_record_ = {};
  gathered_ = 0;
  return Progress::damaged;
}

// Takes from `bytes` what belongs to the next record, and sets `record` if that completes it. A
// record that lies whole in `bytes` is not copied. False if its size is impossible.
bool FragmentUnpacker::gather(Bytes& bytes, Bytes& record) {
  const std::size_t most = sizeof(Header) + label_.shape.frame_bytes();
  if (gathered_ == 0 && bytes.size() >= sizeof(Header)) {
    const std::size_t size = sizeof(Header) + header_at(bytes.data()).body_bytes;
    if (size <= std::min(most, bytes.size())) {
      record = take_front(bytes, size);
      return true;
    }
  }
  if (cut_record_.empty()) cut_record_ = Bytes::allocate(most);
  const auto gather_up_to = [&](std::size_t size) {
    const Bytes part = take_front(bytes, std::min(bytes.size(), size - std::min(size, gathered_)));
    std::ranges::copy(part.span(), cut_record_.data() + gathered_);
    gathered_ += part.size();
    return gathered_ >= size;
  };
  if (!gather_up_to(sizeof(Header))) return true;
  const std::size_t size = sizeof(Header) + header_at(cut_record_.data()).body_bytes;
  if (size > most) return false;
  if (gather_up_to(size))
    record = std::exchange(cut_record_, {}).slice(0, std::exchange(gathered_, 0));
  return true;
}

bool FragmentUnpacker::unpack(const Bytes& record, const FrameSink& sink) {
  const Shape& shape = label_.shape;
  const Header header = header_at(record.data());
  const Bytes body = record.slice(sizeof header, header.body_bytes);
  if (header.sum != sum_of(label_, frames_, reference_.crc, header, body.span())) return false;
  if (header.cell != kNoCell && sink.on_cell) sink.on_cell(header.cell);
  if (sink.on_mode) sink.on_mode(GainMode::from_code(header.mode, header.exposure));
  switch (header.code) {
    case Code::as_it_is:
      if (body.size() != shape.frame_bytes()) return false;
      previous_ = body;
      sink.on_frame(body.span());
      return true;
    case Code::against_previous: {
      const Bytes frame = Bytes::allocate(shape.frame_bytes());
      if (previous_.empty() || !unpack_fields(path_, body.span(), previous_.data(), frame.span())) {
        return false;
      }
      previous_ = frame;
      sink.on_frame(frame.span());
      return true;
    }
    case Code::against_offsets: {
      if (reference_.constants.empty()) return false;
      const std::span<std::byte> frame = scratch(shape.frame_bytes());
      const bool as_differences = header.peak < sink.differences_limit;
      const std::byte* offsets = as_differences ? nullptr : offsets_at(shape, reference_, frames_);
      if (!unpack_fields(path_, body.span(), offsets, frame)) return false;
      previous_ = {};
      (as_differences ? sink.on_differences : sink.on_frame)(frame);
      return true;
    }
  }
  return false;
}

std::optional<PackedStream> without_reference(const PackedStream& stream,
                                              const FragmentLabel& label,
                                              const PackingReference& reference) {
  FragmentUnpacker unpacker(label, reference);
  FragmentPacker packer(label);
  std::optional<std::uint16_t> cell;
  GainMode mode;
  Bytes previous;
  const auto pack = [&](std::span<const std::byte> frame) {
    const Bytes copy = Bytes::allocate(frame.size());
    std::ranges::copy(frame, copy.data());
    packer.add(copy.span(), std::exchange(cell, std::nullopt), mode);
    previous = copy;
  };
  const FrameSink sink{.on_frame = pack,
                       .on_cell = [&](std::uint16_t named) { cell = named; },
                       .on_mode = [&](GainMode named) { mode = named; }};
  auto progress = FragmentUnpacker::Progress::more;
  while (progress == FragmentUnpacker::Progress::more && unpacker.offset() < stream.size()) {
    const std::size_t offset = unpacker.offset();
    progress = unpacker.add(offset, stream.slice(offset, stream.size()), stream.size(), sink);
  }
  if (progress != FragmentUnpacker::Progress::whole) return std::nullopt;
  return packer.finish();
}

}  // namespace trainline
