#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "base/gain_mode.h"
#include "config/config.h"

// The datagrams of a JUNGFRAU module: a header, and then 4,096 pixels. All is little-endian.
namespace trainline::jungfrau {

// The bits of the header's flags that each known way of switching sets.
inline constexpr std::array<std::uint32_t, 6> kSwitchingFlags{0, 0x1000, 0x3000, 0x10, 0x2, 0x6};

inline std::uint32_t flags_of(unsigned cell, GainMode mode) {
  return cell << 8U | kSwitchingFlags.at(raw(mode.switching)) | (mode.high_gain ? 1U : 0U);
}

struct Header {
  std::uint64_t frame = 0;  // The module's own counter.
  std::uint32_t exposure = 0;
  std::uint32_t packet = 0;  // Within the frame. Each port counts from 0.
  std::uint64_t bunch_id = 0;
  std::uint64_t time = 0;  // The module's own clock, in 100 ns. It may begin anywhere.
  std::uint16_t module = 0;
  std::uint16_t row = 0;
  std::uint16_t column = 0;
  std::uint16_t unused = 0;
  std::uint32_t flags = 0;
  std::uint16_t unused_too = 0;
  std::uint8_t detector_type = 3;
  std::uint8_t version = 2;

  [[nodiscard]] bool is_jungfrau() const { return detector_type == 3 && version == 2; }
  [[nodiscard]] UdpConfig::Sender sender() const { return {module, row, column}; }
  [[nodiscard]] std::uint8_t cell() const { return flags >> 8U & 15U; }
  [[nodiscard]] GainMode mode() const {
    std::uint32_t bits = flags & 0x3016U;
    bits |= bits >> 1U & 0x1002U;  // The second stage's switch counts with or without the first's.
    const auto index = std::ranges::find(kSwitchingFlags, bits) - kSwitchingFlags.begin();
    return {static_cast<GainMode::Switching>(index), (flags & 1U) != 0, exposure};
  }
};
static_assert(sizeof(Header) == 48 && std::endian::native == std::endian::little);

inline constexpr std::size_t kPixelBytes = 8192;
inline constexpr std::size_t kPacketBytes = sizeof(Header) + kPixelBytes;

// A header's time, or the difference of two. It is capped at some years, so that sums are safe.
inline Duration time_of(std::uint64_t stamp) {
  return static_cast<Duration::rep>(std::min<std::uint64_t>(stamp, 1ULL << 50U)) * 100ns;
}

// The last packet of a frame is padded.
inline unsigned packets_per_frame(const Shape& shape) {
  return (shape.frame_bytes() + kPixelBytes - 1) / kPixelBytes;
}

inline std::uint64_t bunch_id_of(TrainId train, UdpConfig::TrainIdType type) {
  if (type == UdpConfig::TrainIdType::frame_number) return 0;
  if (type != UdpConfig::TrainIdType::floating) return raw(train);
  return std::bit_cast<std::uint64_t>(static_cast<double>(raw(train)));
}

}  // namespace trainline::jungfrau
