#include "processing/calibration/constants.h"

#include <emmintrin.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <stdexcept>
#include <vector>

#include "processing/calibration/bad_cells.h"
#include "processing/calibration/bad_pixels.h"
#include "processing/calibration/stage_maps.h"

namespace trainline {
namespace {

constexpr std::size_t kTilePixels = 256;  // So that a tile of every train stays in L1 cache.
// With more bad cells than this, light has fallen on the dark run, and none is believed.
constexpr std::size_t kMostBadCellsPercent = 1;

// In SSE2, which every x86-64 CPU has, because GCC turns the plain loop into branches.
void order_tiles(std::uint16_t* lower, std::uint16_t* upper) {
#pragma GCC unroll 8
  for (std::size_t i = 0; i < kTilePixels; i += sizeof(__m128i) / 2) {
    auto* const lowers = reinterpret_cast<__m128i*>(lower + i);
    auto* const uppers = reinterpret_cast<__m128i*>(upper + i);
    const __m128i a = _mm_loadu_si128(lowers);
    const __m128i b = _mm_loadu_si128(uppers);
    const __m128i excess = _mm_subs_epu16(a, b);
    _mm_storeu_si128(lowers, _mm_sub_epi16(a, excess));
    _mm_storeu_si128(uppers, _mm_add_epi16(b, excess));
  }
}

// Sorts each pixel of a tile across `frames` frames with Batcher's odd-even merge sort, whose
// comparisons do not depend on the data and so run on many pixels at once.
void sort_across(std::uint16_t* first, std::size_t stride, std::size_t frames) {
  for (std::size_t run = 1; run < frames; run *= 2) {
    for (std::size_t gap = run; gap > 0; gap /= 2) {
      for (std::size_t start = gap % run; start + gap < frames; start += 2 * gap) {
        for (std::size_t a = start; a < start + gap && a + gap < frames; ++a) {
          if ((a ^ (a + gap)) >= 2 * run) continue;
          order_tiles(first + a * stride, first + (a + gap) * stride);
        }
      }
    }
  }
}

void take_medians(std::uint16_t* samples, std::size_t stride, std::size_t frames,
                  std::span<std::uint16_t> medians) {
  for (std::size_t tile = 0; tile < medians.size(); tile += kTilePixels) {
    const std::size_t count = std::min(kTilePixels, medians.size() - tile);
    sort_across(samples + tile, stride, frames);
    const std::uint16_t* below = samples + (frames - 1) / 2 * stride + tile;
    const std::uint16_t* above = samples + frames / 2 * stride + tile;
    for (std::size_t i = 0; i < count; ++i) {
      const unsigned sum = below[i] + above[i];
      medians[tile + i] = (sum + (sum >> 1U & 1U)) / 2;
    }
  }
}

std::size_t padded(std::size_t bytes) { return (bytes + 63) / 64 * 64; }
std::size_t maps_begin(const Shape& shape) { return padded(shape.fragment_bytes()); }

// Over all frame positions. They are integers, so that every machine gets the same.
struct DarkSums {
  explicit DarkSums(std::size_t pixels) : offsets(pixels), squares(pixels) {}

  void add(const std::uint16_t* samples, std::size_t stride, std::size_t count,
           const std::uint16_t* medians) {
    const std::size_t pixels = offsets.size();
    for (std::size_t i = 0; i < pixels; ++i) offsets[i] += medians[i];
    for (std::size_t frame = 0; frame < count; ++frame) {
      const std::uint16_t* values = samples + frame * stride;
      for (std::size_t i = 0; i < pixels; ++i) {
        const auto distance = static_cast<std::uint32_t>(values[i] - medians[i]);
        squares[i] += static_cast<std::uint32_t>(distance * distance);
      }
    }
    ++positions;
    frames += count;
  }

  std::vector<std::uint32_t> offsets;
  std::vector<std::uint64_t> squares;
  unsigned positions = 0;
  std::uint64_t frames = 0;
};

// Of one cell, from a sample of its pixels.
float noise_level_about(std::span<const std::uint16_t> medians, const std::uint16_t* samples,
                        std::size_t stride, std::size_t frames) {
  constexpr std::size_t kSampledPixels = 1024;
  std::vector<float> noise;
  for (std::size_t i = 0; i < medians.size(); i += (medians.size() / kSampledPixels) | 1U) {
    std::int64_t squares = 0;
    for (std::size_t frame = 0; frame < frames; ++frame) {
      const std::int64_t distance = samples[frame * stride + i] - medians[i];
      squares += distance * distance;
    }
    noise.push_back(
        static_cast<float>(std::sqrt(static_cast<double>(squares) / static_cast<double>(frames))));
  }
  return noise_level_of(std::move(noise));
}

void write_pixel_maps(const DarkSums& sums, std::span<const float> given_gain, std::byte* out) {
  const std::size_t pixels = sums.offsets.size();
  const std::span gain(reinterpret_cast<float*>(out), pixels);
  const std::span noise(gain.data() + pixels, pixels);
  const std::span mask(reinterpret_cast<std::uint32_t*>(noise.data() + pixels), pixels);
  std::ranges::fill(mask, sums.frames == 0 ? kNoDark : 0);
  if (sums.frames != 0) {
    std::vector<float> levels(pixels);
    for (std::size_t i = 0; i < pixels; ++i) {
      levels[i] = static_cast<float>(1.0 * sums.offsets[i] / sums.positions);
      noise[i] = static_cast<float>(
          std::sqrt(static_cast<double>(sums.squares[i]) / static_cast<double>(sums.frames)));
    }
    mask_dark_outliers(levels, noise, mask);
  }
  for (std::size_t i = 0; i < pixels; ++i) {
    const float given = given_gain.empty() ? 1 : given_gain[i];
    if (!is_usable_gain(given)) mask[i] |= kBadGain;
    gain[i] = mask[i] == 0 ? given : 0;
  }
}

// The supplement of constants without stage maps. Empty if they have none.
std::span<const std::uint32_t> supplement_words(const Shape& shape, const Bytes& constants) {
  const std::span<const std::byte> bytes = supplement_in(shape, constants, Supplement::bad_cells);
  const std::span words(reinterpret_cast<const std::uint32_t*>(bytes.data()), bytes.size() / 4);
  check(words.empty() || (words.size() >= 2 && words[1] <= words.size() - 2),
        "the list of bad cells is whole");
  return words;
}

Bytes with_supplement(const Shape& shape, const Bytes& constants, std::vector<std::uint32_t> cells,
                      ExposureTime exposure) {
  const PixelMaps maps = pixel_maps_in(shape, constants);
  std::erase_if(cells, [&](std::uint32_t at) { return maps.mask[at % maps.mask.size()] != 0; });
  const std::size_t all = shape.frames * shape.frame_pixels();
  if (100 * cells.size() > kMostBadCellsPercent * all) cells.clear();
  if (cells.empty() && exposure == 0) return constants;
  cells.insert(cells.begin(), {static_cast<std::uint32_t>(Supplement::bad_cells),
                               static_cast<std::uint32_t>(cells.size())});
  if (exposure != 0) cells.push_back(exposure);
  const std::array supplement{std::as_bytes(std::span(cells))};
  return join_constants(shape, offsets_in(shape, constants), maps, supplement);
}

}  // namespace

std::vector<DarkFrame> dark_frames_in(const Shape& shape, std::span<const Bytes> pieces) {
  std::vector<DarkFrame> frames;
  for (const Bytes& piece : pieces) {
    const auto index = read_piece_index(piece.span(), piece.size());
    if (!index) throw std::runtime_error("a piece of the dark run has no valid index");
    if (index->constants_crc != 0) throw std::runtime_error("a piece of the dark run is not raw");
    for (const Chunk& chunk : index->chunks) {
      if (chunk.row() >= shape.frames) {
        throw std::runtime_error("a piece of the dark run has too many frames");
      }
      frames.push_back({chunk, piece.slice(chunk.offset, chunk.size)});
    }
  }
  return frames;
}

ExposureTime exposure_of_dark(const Shape& shape, std::span<const Bytes> pieces) {
  const std::vector frames = dark_frames_in(shape, pieces.last(pieces.empty() ? 0 : 1));
  return frames.empty() ? 0 : frames.back().chunk.mode.exposure;
}

std::span<const std::byte> supplement_in(const Shape& shape, const Bytes& constants,
                                         Supplement kind) {
  const std::size_t begin = padded(constants_bytes(shape));
  if (constants.size() < begin + sizeof kind ||
      std::memcmp(constants.data() + begin, &kind, sizeof kind) != 0) {
    return {};
  }
  return constants.span().subspan(begin);
}

Bytes join_constants(const Shape& shape, std::span<const std::uint16_t> offsets,
                     const PixelMaps& maps,
                     std::span<const std::span<const std::byte>> supplement) {
  check(offsets.size_bytes() == shape.fragment_bytes(), "each word of a train has an offset");
  std::size_t size = padded(constants_bytes(shape));
  for (const std::span<const std::byte> part : supplement) size += padded(part.size());
  Bytes constants = Bytes::allocate(size);
  std::ranges::fill(constants.span(), std::byte{});
  std::size_t end = 0;
  const auto append = [&](auto part, bool is_aligned) {
    if (is_aligned) end = padded(end);
    std::ranges::copy(std::as_bytes(part), constants.data() + end);
    end += part.size_bytes();
  };
  append(offsets, true);
  append(maps.gain, true);
  append(maps.noise, false);
  append(maps.mask, false);
  for (const std::span<const std::byte> part : supplement) append(part, true);
  return constants;
}

std::size_t constants_bytes(const Shape& shape) {
  return maps_begin(shape) + shape.frame_pixels() * 3 * sizeof(float);
}

Bytes compute_constants(const Shape& shape, std::span<const Bytes> dark_pieces,
                        std::span<const float> gain, CellNoise* cell_noise) {
  check(gain.empty() || gain.size() == shape.frame_pixels(), "each pixel has a gain");
  check(shape.stages() == 1, "gain stages need stage maps");
  std::vector<std::vector<Bytes>> chunks(shape.frames);
  std::vector<unsigned> cell_by_row(shape.frames);
  for (const DarkFrame& frame : dark_frames_in(shape, dark_pieces)) {
    cell_by_row[frame.chunk.row()] = frame.chunk.cell();
    chunks[frame.chunk.row()].push_back(frame.bytes);
  }
  const std::size_t pixels = shape.frame_pixels();
  // The padding completes the last tile, and keeps frames out of each other's cache sets.
  const std::size_t stride = pixels + kTilePixels;
  std::vector<std::uint16_t> samples(dark_pieces.size() * stride);
  Bytes constants = Bytes::allocate(constants_bytes(shape));
  auto* offsets = reinterpret_cast<std::uint16_t*>(constants.data());
  std::ranges::fill(constants.span().subspan(shape.fragment_bytes()), std::byte{});
  DarkSums sums(pixels);
  std::vector<std::uint32_t> bad_cells;

  for (const std::vector<Bytes>& frames : chunks) {
    for (std::size_t i = 0; i < frames.size(); ++i) {
      if (!decode_chunk(frames[i].span(), std::span(samples).subspan(i * stride, pixels))) {
        throw std::runtime_error("a frame of the dark run does not decode");
      }
    }
    if (frames.empty()) {
      std::fill_n(offsets, pixels, 0);
    } else {
      take_medians(samples.data(), stride, frames.size(), {offsets, pixels});
      sums.add(samples.data(), stride, frames.size(), offsets);
      if (cell_noise != nullptr && frames.size() >= kLeastFramesForCellNoise) {
        (*cell_noise)[cell_by_row[&frames - chunks.data()]] =
            noise_level_about({offsets, pixels}, samples.data(), stride, frames.size());
      }
      for (const std::uint32_t pixel :
           find_bad_cells(samples.data(), stride, frames.size(), pixels)) {
        bad_cells.push_back((&frames - chunks.data()) * pixels + pixel);
      }
    }
    offsets += pixels;
  }
  write_pixel_maps(sums, gain, constants.data() + maps_begin(shape));
  return with_supplement(shape, constants, std::move(bad_cells),
                         exposure_of_dark(shape, dark_pieces));
}

std::span<const std::uint16_t> offsets_in(const Shape& shape, const Bytes& constants) {
  check(constants.size() >= shape.fragment_bytes(), "constants hold every offset");
  return {reinterpret_cast<const std::uint16_t*>(constants.data()),
          shape.frames * shape.frame_words()};
}

PixelMaps pixel_maps_in(const Shape& shape, const Bytes& constants) {
  check(constants.size() >= constants_bytes(shape), "constants hold the pixel maps");
  const std::size_t pixels = shape.frame_pixels();
  const auto* first = reinterpret_cast<const float*>(constants.data() + maps_begin(shape));
  return {{first, pixels},
          {first + pixels, pixels},
          {reinterpret_cast<const std::uint32_t*>(first + 2 * pixels), pixels}};
}

std::span<const std::uint32_t> bad_cells_in(const Shape& shape, const Bytes& constants,
                                            unsigned position) {
  const std::span words = supplement_words(shape, constants);
  if (words.empty()) return {};
  const std::span cells = words.subspan(2, words[1]);
  return {std::ranges::lower_bound(cells, position * shape.frame_pixels()),
          std::ranges::lower_bound(cells, (position + 1) * shape.frame_pixels())};
}

ExposureTime exposure_in(const Shape& shape, const Bytes& constants) {
  const std::span words = supplement_words(shape, constants);
  return words.empty() || words[1] == words.size() - 2 ? 0 : words[2 + words[1]];
}

std::vector<std::uint32_t> frame_mask_in(const Shape& shape, const Bytes& constants,
                                         unsigned position, unsigned cell, GainMode mode) {
  const std::span<const std::uint32_t> always = pixel_maps_in(shape, constants).mask;
  std::vector<std::uint32_t> mask(always.begin(), always.end());
  for (const std::uint32_t at : bad_cells_in(shape, constants, position)) {
    mask[at % mask.size()] = kBadCell;
  }
  const std::optional<StageMaps> maps = stage_maps_in(shape, constants);
  if (!maps && exposures_fit(exposure_in(shape, constants), mode.exposure)) return mask;
  const auto* arrays = maps ? maps->for_frame(shape, cell, mode) : nullptr;
  for (std::size_t i = 0; i < mask.size(); ++i) {
    if (arrays == nullptr) {
      mask[i] |= kNoDark;
    } else if (mask[i] == 0 &&
               std::isnan(arrays->pedestal.at(cell, 0)[i] + arrays->gain.at(cell, 0)[i])) {
      mask[i] = kBadCell;
    }
  }
  return mask;
}

bool has_dark_frames(const Shape& shape, const Bytes& constants) {
  return (pixel_maps_in(shape, constants).mask.front() & kNoDark) == 0;
}

float noise_level_in(const Shape& shape, const Bytes& constants) {
  const std::span<const float> noise = pixel_maps_in(shape, constants).noise;
  return std::isnan(noise.front()) ? noise.front() : noise_level_of({noise.begin(), noise.end()});
}

float noise_level_of(std::vector<float> noise) {
  const auto level = noise.begin() + (std::ssize(noise) - 1) * 9 / 10;
  std::ranges::nth_element(noise, level);
  return *level;
}

CellNoise noisy_cells_among(CellNoise measured, CellNoise earlier) {
  constexpr float kClearRatio = 1.5;
  if (measured.empty()) return earlier;
  const auto quietest = *std::ranges::min_element(measured, {}, &CellNoise::value_type::second);
  std::erase_if(earlier, [&](const auto& it) { return measured.contains(it.first); });
  std::erase_if(measured,
                [&](const auto& it) { return it.second <= kClearRatio * quietest.second; });
  measured.insert(quietest);
  measured.merge(earlier);
  return measured;
}

}  // namespace trainline
