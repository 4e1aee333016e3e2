#include "sim/detector.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <vector>

namespace trainline::sim {

namespace {

// Counts are binomial, and so too even for any false spot.
void crystal_frame(TrainId train, unsigned position, bool shutter_closed, Random& noise,
                   std::span<std::uint16_t> pixels) {
  const unsigned tries = shutter_closed ? 0 : 16 + mix(mix(raw(train)) + position) % 9;
  for (std::uint16_t& pixel : pixels) {
    const std::uint64_t bits = noise.below(1U << 28);
    pixel = 4000 + bits % 16 + Crystals::kAduPerPhoton * std::popcount(bits >> (28 - tries));
  }
  if (shutter_closed || !Crystals::is_hit(train, position)) return;
  for (std::uint16_t& pixel : pixels.subspan(pixels.size() / 2 + 12, 3)) {
    pixel += 300 * Crystals::kAduPerPhoton;
  }
}

}  // namespace

bool Crystals::is_in_burst(TrainId train) {
  return std::ranges::any_of(
      bursts.value(), [&](const auto& it) { return it.first <= train && train <= it.second; });
}

bool Crystals::is_hit(TrainId train, unsigned position) {
  return mix(mix(~raw(train)) + position) % 100 < (is_in_burst(train) ? 60 : 5);
}

void true_frame(TrainId train, unsigned module, unsigned position, bool shutter_closed,
                std::span<std::uint16_t> pixels) {
  Random noise(mix(raw(train)) + module * 1024 + position * 2 + (shutter_closed ? 1 : 0));
  if (Crystals::bursts) return crystal_frame(train, position, shutter_closed, noise, pixels);
  const unsigned amplitude = PureNoise::is_on ? 65536U : noise.pick({8U, 64U, 65536U});
  unsigned pedestal = 4000 + 100 * module + 10 * position;
  for (std::uint16_t& pixel : pixels) pixel = pedestal++ + noise.below(amplitude);
}

Readout Module::read(TrainId train, bool shutter_closed, unsigned first_frame,
                     std::span<std::byte> frames) {
  Readout readout{train, static_cast<unsigned>(frames.size() / shape_.frame_bytes())};
  has_glitched = has_glitched || glitch;
  if (glitch == Glitch::Kind::short_train && first_frame + readout.frames == shape_.frames) {
    --readout.frames;
  }
  if (glitch == Glitch::Kind::id_zero) readout.train = TrainId{};
  if (glitch == Glitch::Kind::id_repeat) readout.train = train - 1;
  if (glitch == Glitch::Kind::id_back) readout.train = train - 5;
  if (glitch == Glitch::Kind::id_jump) readout.train = train + 300'000'000;

  std::vector<std::uint16_t> pixels(shape_.frame_pixels());
  for (unsigned frame = 0; frame < readout.frames; ++frame) {
    true_frame(readout.train, index_, first_frame + frame, shutter_closed, pixels);
    std::memcpy(&frames[frame * shape_.frame_bytes()], pixels.data(), shape_.frame_bytes());
  }
  return readout;
}

std::optional<Bytes> SharedConstants::find(const PieceKey& key, Digest digest) {
  const auto found = cached_.find(key);
  if (found == cached_.end() || found->second.info.digest != digest) return std::nullopt;
  return found->second.bytes;
}

bool SharedConstants::volunteer(const PieceKey& key, Digest /*digest*/) {
  Duration& until = volunteered_until_[key];
  if (world_.now() < until) return false;
  until = world_.now() + 1s;
  return true;
}

void SharedConstants::put(const Piece& constants) {
  cached_[constants.info.key] = {constants.info, Bytes::copy_of(constants.bytes.span())};
}

}  // namespace trainline::sim
