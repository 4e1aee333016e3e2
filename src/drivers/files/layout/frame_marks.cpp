#include "files/layout/frame_marks.h"

#include <isa-l/igzip_lib.h>

#include <algorithm>
#include <cmath>
#include <iterator>
#include <ranges>
#include <stdexcept>

#include "files/layout/exdf.h"
#include "processing/calibration/ceiling.h"
#include "processing/calibration/constants.h"
#include "processing/calibration/jungfrau.h"
#include "processing/calibration/stage_correction.h"

namespace trainline {
namespace {

// As HDF5's deflate filter stores it.
std::string deflated(std::span<const std::byte> values) {
  thread_local std::vector<std::uint8_t> work(ISAL_DEF_LVL1_DEFAULT);
  std::string out(values.size() + values.size() / 8 + 1024, '\0');
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->gzip_flag = IGZIP_ZLIB;
  stream->level = 1;
  stream->level_buf = work.data();
  stream->level_buf_size = work.size();
  stream->next_in = reinterpret_cast<std::uint8_t*>(const_cast<std::byte*>(values.data()));
  stream->avail_in = values.size();
  stream->next_out = reinterpret_cast<std::uint8_t*>(out.data());
  stream->avail_out = out.size();
  check(isal_deflate_stateless(stream.get()) == COMP_OK, "a chunk fits its buffer");
  return out.substr(0, stream->total_out);
}

// Quick where there are few, because the first loop over a block vectorises.
template <class T, class Test>
std::vector<std::uint32_t> indices_where(std::span<const T> values, Test test) {
  constexpr std::size_t kBlock = 128;
  std::vector<std::uint32_t> found;
  for (std::size_t first = 0; first < values.size(); first += kBlock) {
    const std::size_t end = std::min(values.size(), first + kBlock);
    std::uint16_t any = 0;
    for (std::size_t i = first; i < end; ++i) any |= test(values[i]) ? 1 : 0;
    for (std::size_t i = first; any != 0 && i < end; ++i) {
      if (test(values[i])) found.push_back(i);
    }
  }
  return found;
}

}  // namespace

std::vector<ClippedFrames> clipped_frames_of(const Verdict& verdict, bool has_constants) {
  const auto by_result = [&](const std::optional<TrainResult>& result) -> ClippedFrames {
    // Builders do not count the pixels that their constants mask, but these files may lack that
    // mask.
    const bool is_counted = result && (has_constants || result->dark_run == RunId{});
    if (is_counted && result->clipped == 0) return {};
    if (is_counted && !result->clipped_frames.modules.empty()) return result->clipped_frames;
    return {.modules = verdict.present()};
  };
  if (verdict.block.count == 0) return {by_result(verdict.result)};
  std::vector<ClippedFrames> clipped;
  std::ranges::transform(verdict.results, std::back_inserter(clipped), by_result);
  return clipped;
}

FrameMarks::FrameMarks(RunSettings settings, Bytes constants)
    : settings_(std::move(settings)),
      stored_(settings_.shape.as_stored(settings_.processing)),
      constants_(std::move(constants)),
      has_gain_(stored_.gain_stages == GainStages::jungfrau ||
                (stored_.gain_stages == GainStages::agipd && !constants_.empty())) {
  if (stored_.stages() == 1 || constants_.empty()) return;
  // The module's number matters only to regions.
  calibrator_ = std::make_shared<Calibrator>(stored_, 0, constants_, settings_.processing,
                                             settings_.conversion, !settings_.notes_unstated);
}

void FrameMarks::add(const Piece& piece, std::span<const PieceStretch> stretches,
                     std::span<const ClippedFrames> clipped) {
  if (std::ranges::all_of(stretches, &PieceStretch::is_out_of_step)) return;
  const std::optional<PieceIndex> index = read_piece_index(piece.bytes.span(), piece.bytes.size());
  if (!index) throw std::runtime_error("a piece has no valid index");
  std::map<std::uint32_t, Annex> annexes;
  if (settings_.has_frame_notes()) annexes = read_annexes(piece.bytes, *index).value_or(annexes);
  for (const PieceStretch& stretch : stretches) {
    if (stretch.is_out_of_step) continue;
    for (std::uint32_t offset = stretch.trains.offset; stretch.trains.contains(offset); ++offset) {
      const TrainId train = stretch.train_at(offset);
      if (settings_.has_frame_notes()) {
        if (!annexes.contains(offset)) {
          throw std::runtime_error("a piece has no valid notes on its frames");
        }
        annexes_[train] = std::move(annexes.at(offset));
        annexes_[train].notes.curves = std::vector<float>();  // They go to the run's table.
      }
      if (!stored_.takes_constants()) continue;
      trains_[train] =
          mark(piece, std::ranges::equal_range(index->chunks, offset, {}, &Chunk::train),
               offset < clipped.size() ? &clipped[offset] : nullptr);
    }
  }
}

std::vector<FrameMarks::Frame> FrameMarks::mark(const Piece& piece, std::span<const Chunk> chunks,
                                                const ClippedFrames* clipped) {
  const auto is_clipped = [&](const Chunk& chunk) {
    return clipped == nullptr || clipped->contains(piece.info.key.part.index, chunk.position);
  };
  std::vector<Frame> frames;
  std::vector<Chunk> unpacked;
  std::vector<std::size_t> places;  // Of those, in `frames`.
  for (const Chunk& chunk : chunks) {
    if (chunk.row() >= stored_.frames) throw std::runtime_error("a piece has too many frames");
    if (has_gain_ || is_clipped(chunk)) {
      unpacked.push_back(chunk);
      places.push_back(frames.size());
    }
    frames.push_back({usual_chunk(chunk)});
  }
  const auto take = [&](std::size_t at, Planes planes) {
    frames[places[at]] = look_at(unpacked[at], planes, is_clipped(unpacked[at]));
  };
  if (!decoder_.decode(chunks_in(piece.bytes, unpacked), stored_.frame_words(), take)) {
    throw std::runtime_error("a frame does not decode");
  }
  return frames;
}

std::vector<std::uint32_t> FrameMarks::usual_mask(const Chunk& chunk) const {
  if (constants_.empty()) return std::vector<std::uint32_t>(stored_.frame_pixels());
  return frame_mask_in(settings_.shape, constants_, chunk.row(), chunk.cell(), chunk.mode);
}

FrameMarks::Packed FrameMarks::usual_chunk(const Chunk& chunk) {
  Packed& packed = usual_by_position_[{chunk.cell() * stored_.frames + chunk.row(), chunk.mode}];
  if (packed == nullptr) packed = pack_mask(usual_mask(chunk));
  return packed;
}

std::vector<std::uint32_t> FrameMarks::unknown_in(std::span<const std::uint16_t> words,
                                                  GainMode mode) const {
  const std::span pixels = words.first(stored_.frame_pixels());
  if (settings_.processing == Processing::photons) {
    return indices_where(pixels, [](std::uint16_t count) { return count == kUnknownCount; });
  }
  if (stored_.gain_stages == GainStages::jungfrau) {
    return indices_where(pixels,
                         [mode](std::uint16_t word) { return jungfrau::is_unknown(word, mode); });
  }
  const std::uint16_t highest =
      stored_.stages() == 1 ? highest_in(best_simd_path(), std::as_bytes(pixels)) : 0;
  const std::uint16_t ceiling = ceiling_for(settings_.conversion.ceiling_adu, highest);
  return indices_where(pixels, [ceiling](std::uint16_t word) { return word >= ceiling; });
}

FrameMarks::Frame FrameMarks::look_at(const Chunk& chunk, Planes planes, bool is_clipped) {
  thread_local std::vector<std::uint16_t> words;
  words.resize(stored_.frame_words());
  planes.join(
      words,
      settings_.processing != Processing::offset
          ? std::span<const std::uint16_t>{}
          : offsets_in(stored_, constants_).subspan(chunk.row() * words.size(), words.size()));
  const std::vector<std::uint32_t> out_of_range = unknown_in(words, chunk.mode);
  std::vector<std::uint32_t> uncounted;
  if (is_clipped && calibrator_ != nullptr) {
    std::vector<float> photons(stored_.frame_pixels());
    calibrator_->render(planes, chunk, photons);
    uncounted =
        indices_where(std::span<const float>(photons), [](float it) { return std::isnan(it); });
  }

  Frame frame{usual_chunk(chunk)};
  if (!out_of_range.empty() || !uncounted.empty()) {
    std::vector<std::uint32_t> mask = usual_mask(chunk);
    for (const std::uint32_t pixel : out_of_range) {
      if (mask[pixel] == 0) mask[pixel] = kOutOfRange;
    }
    for (const std::uint32_t pixel : uncounted) {
      if (mask[pixel] == 0) mask[pixel] = kNoDark;
    }
    frame.mask = pack_mask(std::move(mask));
  }
  if (has_gain_) {
    std::vector<std::uint8_t> stages(stored_.frame_pixels());
    find_stages(stored_, constants_.empty() ? std::nullopt : stage_maps_in(stored_, constants_),
                words, chunk.cell(), stages);
    frame.gain = pack(std::as_bytes(std::span(stages)));
  }
  return frame;
}

// Readers apply the mask to image/data as it is, so it covers each of its planes.
FrameMarks::Packed FrameMarks::pack_mask(std::vector<std::uint32_t> mask) {
  if (mask == last_mask_) return last_mask_chunk_;
  last_mask_ = mask;
  if (stored_.planes() == 2) mask.insert(mask.end(), last_mask_.begin(), last_mask_.end());
  return last_mask_chunk_ = pack(std::as_bytes(std::span(mask)));
}

FrameMarks::Packed FrameMarks::pack(std::span<const std::byte> values) {
  return &*chunks_.insert(deflated(values)).first;
}

void FrameMarks::write(OverlayFile& file, hid_t image, std::size_t frames) const {
  if (!stored_.takes_constants()) return;  // Their values say which pixels have none.
  std::map<Packed, std::uint64_t> offsets;
  const auto write_dataset = [&](const char* name, hid_t type, const Shape& shape,
                                 Packed Frame::*member) {
    const hdf5::Handle properties = hdf5::timeless(H5P_DATASET_CREATE);
    const std::vector<hsize_t> one = extent_of_frames(shape, {1});
    hdf5::checked(H5Pset_chunk(properties, static_cast<int>(one.size()), one.data()));
    hdf5::checked(H5Pset_deflate(properties, 1));
    hdf5::Handle dataset =
        hdf5::create_dataset(image, name, type, extent_of_frames(shape, {frames}), properties);
    std::array<hsize_t, 4> corner{};
    for (const std::vector<Frame>& train : trains_ | std::views::values) {
      for (const Frame& frame : train) {
        const Packed chunk = frame.*member;
        const auto [found, is_new] = offsets.try_emplace(chunk);
        if (is_new) found->second = file.add_bytes(std::as_bytes(std::span(*chunk)));
        file.adopt_chunk(dataset, corner, found->second, chunk->size());
        ++corner[0];
      }
    }
    check(corner[0] == frames, "each frame has its marks");
    dataset.close();
  };
  write_dataset("mask", H5T_STD_U32LE, stored_, &Frame::mask);
  if (has_gain_)
    write_dataset("gain", H5T_STD_U8LE, stored_.as_stored(Processing::photons), &Frame::gain);
}

}  // namespace trainline
