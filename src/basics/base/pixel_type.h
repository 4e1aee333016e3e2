#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <string_view>
#include <type_traits>

#include "base/shape.h"

namespace trainline {

// NumPy's names, in the order of PixelType.
inline constexpr std::array<std::string_view, 6> kPixelNames{"uint16", "uint8", "int16",
                                                             "uint32", "int32", "float32"};

inline std::string_view name_of(PixelType type) {
  const auto index = static_cast<std::size_t>(type);
  return index < kPixelNames.size() ? kPixelNames.at(index) : "unknown";
}

inline std::string_view name_of(Compression compression) {
  return compression == Compression::bslz4 ? "bslz4" : "deflate";
}

// Calls `use` with a zero of the type.
template <class Use>
auto with_pixel_type(PixelType type, Use use) {
  switch (type) {
    case PixelType::uint8:
      return use(std::uint8_t{});
    case PixelType::int16:
      return use(std::int16_t{});
    case PixelType::uint32:
      return use(std::uint32_t{});
    case PixelType::int32:
      return use(std::int32_t{});
    case PixelType::float32:
      return use(float{});
    case PixelType::uint16:
      break;
  }
  return use(std::uint16_t{});
}

// A photon counter marks the pixels that have no count as negative, NaN or the type's maximum.
template <class Pixel>
constexpr bool is_count(Pixel value) {
  return value >= Pixel{} && value < std::numeric_limits<Pixel>::max();
}

// Stands for the pixels of a module that a train lacks. It is no count.
template <class Pixel>
constexpr Pixel no_value() {
  using Limits = std::numeric_limits<Pixel>;
  if constexpr (std::is_floating_point_v<Pixel>) return Limits::quiet_NaN();
  return std::is_signed_v<Pixel> ? Limits::lowest() : Limits::max();
}

}  // namespace trainline
