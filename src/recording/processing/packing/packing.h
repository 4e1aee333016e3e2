#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "base/gain_mode.h"
#include "base/ids.h"
#include "base/pulses.h"
#include "base/shape.h"
#include "base/simd.h"
#include "processing/packing/packed_stream.h"

namespace trainline {

// A front-end packs each fragment, without loss, into a stream of bytes that a builder unpacks.
// The stream has one record for each frame: a header with its size and checksum, and then a body.
// The body holds the frame's differences from a reference, in as few bits as they need
// (bit_fields.h), or else the frame as it is. The reference is the run's dark offsets if the packer
// has them, and otherwise the frame before. The stream is never stored.

// What both ends know of a fragment. It enters each checksum, so that a record cannot pass for one
// of another train, module or position.
struct FragmentLabel {
  TrainKey train;
  unsigned module = 0;
  Shape shape;  // `frames` is the number in this stream.
};

// One module's dark offsets.
struct PackingReference {
  Bytes constants;  // As in constants.h. Empty if there are none.
  std::uint32_t crc = 0;
  Pulses pulses;  // They give each frame's row of the offsets.
};

// No stream of this shape is longer, whatever its pixels.
std::size_t max_stream_bytes(const Shape& shape);

// A copy of the records of the first `frames` frames. Empty if the stream has fewer.
Bytes first_frames_of(const PackedStream& stream, unsigned frames);

class FragmentPacker {
 public:
  explicit FragmentPacker(const FragmentLabel& label, PackingReference reference = {},
                          SimdPath path = best_simd_path());

  // Takes the next frame, which must stay unchanged until the one after it has been added.
  void add(std::span<const std::byte> frame, std::optional<std::uint16_t> cell = {},
           GainMode mode = {});

  [[nodiscard]] unsigned frames() const { return frames_; }
  [[nodiscard]] const PackingReference& reference() const { return reference_; }
  // Call once. With frames missing, the stream is of use only to `first_frames_of`.
  PackedStream finish();

 private:
  FragmentLabel label_;
  PackingReference reference_;
  SimdPath path_;
  PackedStream stream_;
  unsigned frames_ = 0;
  unsigned next_try_ = 0;  // Frames before this one are not worth trying to pack.
  std::span<const std::byte> previous_;
};

// Where unpacked frames go. Each is valid only during its call, and may have any alignment.
struct FrameSink {
  std::function<void(std::span<const std::byte>)> on_frame;
  // A frame that was packed against the offsets goes here instead, as its int16 differences from
  // them, if its raw values and its offsets are all below `differences_limit`.
  std::function<void(std::span<const std::byte>)> on_differences;
  std::uint16_t differences_limit = 0;
  // Comes before a frame whose storage cell the detector named.
  std::function<void(std::uint16_t)> on_cell;
  // Comes before every frame.
  std::function<void(GainMode)> on_mode;
};

// Takes a stream cut at any bytes, and gives the frames that pass their checksums.
class FragmentUnpacker {
 public:
  enum class Progress : std::uint8_t {
    more,     // It waits for the bytes at `offset()`.
    whole,    // These bytes have completed the last frame.
    damaged,  // A record is not as it was packed. `offset()` is back at the start of that record.
  };

  explicit FragmentUnpacker(const FragmentLabel& label, PackingReference reference = {},
                            SimdPath path = best_simd_path());

  // `bytes` begin at `offset` in a stream of `stream_size`. They are ignored unless they are the
  // next ones, as is the case with those that were already on their way behind a damaged record.
  Progress add(std::size_t offset, const Bytes& bytes, std::size_t stream_size,
               const FrameSink& sink);

  [[nodiscard]] std::size_t offset() const { return record_offset_ + gathered_; }

 private:
  bool gather(Bytes& bytes, Bytes& record);
  bool unpack(const Bytes& record, const FrameSink& sink);

  FragmentLabel label_;
  PackingReference reference_;
  SimdPath path_;
  unsigned frames_ = 0;
  std::size_t record_offset_ = 0;
  Bytes cut_record_;  // Collects a record that arrives in several parts.
  std::size_t gathered_ = 0;
  Bytes previous_;
};

// The same frames, packed against no offsets. Nothing if the stream is not as `label` says.
std::optional<PackedStream> without_reference(const PackedStream& stream,
                                              const FragmentLabel& label,
                                              const PackingReference& reference);

}  // namespace trainline
