#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "processing/module/summary.h"
#include "processing/piece.h"

// A fragment is what a front-end keeps and sends of one train:
//
//   summary | chunk | chunk | ... | index
//             \------- the piece -------/
//
// The offer has the checksum of the summary, and the summary has those of the chunks and the index.
// The checksum that storage checks is joined from these, so it dates from the encoding.
namespace trainline {

// Consecutive frames of one train.
struct EncodedFrames {
  std::vector<Bytes> segments;  // Their chunks, back to back.
  std::vector<Chunk> chunks;    // Their offsets are not set.
  std::vector<FrameSummary> summaries;
};

// A whole piece, and what is known of its frames.
struct ModulePiece {
  Bytes bytes;
  std::uint32_t crc = 0;
  PieceIndex index;
  FragmentSummary summary;  // It stays that of all frames when the piece is cut.

  // Makes the piece anew, of only the frames at these rising positions. It decodes nothing.
  void keep_only(std::span<const std::uint32_t> positions, std::string_view annex);
};

// The front-end's side. Its bytes are in segments, since several threads have made them.
class EncodedFragment {
 public:
  EncodedFragment() = default;
  // `parts` are all of the train's frames, in order. They complete the `summary`.
  EncodedFragment(FragmentSummary summary, std::uint32_t constants_crc,
                  std::span<EncodedFrames> parts);

  [[nodiscard]] std::size_t size() const { return ends_.empty() ? 0 : ends_.back(); }
  [[nodiscard]] std::uint32_t summary_bytes() const { return summary_bytes_; }
  [[nodiscard]] std::uint32_t summary_crc() const { return summary_crc_; }
  // The bytes from `offset` on, without a copy. They end after `most` bytes, or earlier where a
  // segment does.
  [[nodiscard]] Bytes slice(std::size_t offset, std::size_t most) const;

 private:
  std::vector<Bytes> segments_;
  std::vector<std::uint32_t> ends_;  // Of each segment.
  std::uint32_t summary_bytes_ = 0;
  std::uint32_t summary_crc_ = 0;
};

// The builder's side. It takes a fragment's bytes in order, cut anywhere, and checks each frame as
// soon as it is whole.
class IncomingFragment {
 public:
  // What the builder expects.
  struct Label {
    TrainId train{};
    unsigned module = 0;
    Shape shape;  // Of a full train, as it is read out.
    unsigned frames = 0;
  };
  enum class Progress : std::uint8_t {
    more,
    whole,
    damaged,  // `received()` has gone back to the first byte that must come again.
    unfit,    // It is as its front-end made it, and yet not what the label says.
  };

  IncomingFragment(const Label& label, std::uint32_t summary_bytes, std::uint32_t summary_crc,
                   std::uint32_t size);

  // No fragment of this shape is larger.
  static std::size_t most_bytes(const Shape& shape);

  // Where the next `size` bytes belong. Empty if that is not one place.
  [[nodiscard]] Bytes landing(std::size_t size);
  // The next bytes. It copies them unless they are in their landing.
  Progress add(const Bytes& bytes);

  [[nodiscard]] std::uint32_t received() const { return received_; }
  // Null until it has been checked.
  [[nodiscard]] const FragmentSummary* summary() const {
    return checked_ == 0 ? nullptr : &piece_.summary;
  }
  // The start of the piece, as far as it has been checked. These bytes never change.
  [[nodiscard]] Bytes checked_bytes() const;
  // Once it is whole.
  [[nodiscard]] ModulePiece take() { return std::move(piece_); }

 private:
  [[nodiscard]] Bytes room();
  Progress check_summary();
  Progress check_piece();
  Progress go_back();

  Label label_;
  std::uint32_t summary_bytes_;
  std::uint32_t summary_crc_;
  std::uint32_t size_;
  std::uint32_t received_ = 0;
  std::uint32_t checked_ = 0;
  std::size_t frames_checked_ = 0;
  Bytes summary_;
  ModulePiece piece_;
};

// The same as sending the one to the other.
ModulePiece piece_of(const EncodedFragment& fragment, const IncomingFragment::Label& label);

}  // namespace trainline
