#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "catalog/run.h"
#include "files/layout/overlay_file.h"
#include "processing/codec/chunk_decoder.h"
#include "processing/piece.h"
#include "processing/reading/calibrator.h"
#include "processing/spots/frame_notes.h"
#include "storage/shelf.h"

namespace trainline {

// The frames that a verdict does not clear of clipped values, by their trains' offsets.
std::vector<ClippedFrames> clipped_frames_of(const Verdict& verdict, bool has_constants);

// The datasets image/mask and image/gain of one module's fetched file. Recording stores neither,
// because both follow from the frames and the constants. Frames with equal masks share one chunk of
// the file, so a mask usually costs a few bytes a frame.
class FrameMarks {
 public:
  // `constants` are the module's, or empty if the run has none.
  FrameMarks(RunSettings settings, Bytes constants);

  // Takes those of the piece's stretches that are in step. Only frames that have gain stages, are
  // `clipped`, or lie beyond its end, are unpacked. Throws if the piece is malformed.
  void add(const Piece& piece, std::span<const PieceStretch> stretches,
           std::span<const ClippedFrames> clipped);
  // For the frames of all pieces, in the order of their trains. The caller holds hdf5::lock().
  void write(OverlayFile& file, hid_t image, std::size_t frames) const;
  // Of the trains, if the run has frame notes.
  [[nodiscard]] const std::map<TrainId, Annex>& annexes() const { return annexes_; }

 private:
  using Packed = const std::string*;  // A chunk, in `chunks_`.
  struct Frame {
    Packed mask = nullptr;
    Packed gain = nullptr;
  };

  std::vector<Frame> mark(const Piece& piece, std::span<const Chunk> chunks,
                          const ClippedFrames* clipped);
  [[nodiscard]] std::vector<std::uint32_t> usual_mask(const Chunk& chunk) const;
  Frame look_at(const Chunk& chunk, Planes planes, bool is_clipped);
  // `words` are the frame as it was read out, or else as photons.
  [[nodiscard]] std::vector<std::uint32_t> unknown_in(std::span<const std::uint16_t> words,
                                                      GainMode mode) const;
  Packed usual_chunk(const Chunk& chunk);
  Packed pack_mask(std::vector<std::uint32_t> mask);
  Packed pack(std::span<const std::byte> values);

  RunSettings settings_;
  Shape stored_;
  Bytes constants_;
  bool has_gain_;
  // Finds the pixels whose stage has no constants. Null unless the frames have stages.
  std::shared_ptr<const Calibrator> calibrator_;
  ChunkDecoder decoder_;
  std::set<std::string> chunks_;
  std::map<std::pair<unsigned, GainMode>, Packed> usual_by_position_;
  std::vector<std::uint32_t> last_mask_;  // With the next, it saves packing the same mask again.
  Packed last_mask_chunk_ = nullptr;
  std::map<TrainId, std::vector<Frame>> trains_;
  std::map<TrainId, Annex> annexes_;
};

}  // namespace trainline
