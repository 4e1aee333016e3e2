#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include "base/shape.h"

// The CBOR tags of DECTRIS's stream V2.
namespace trainline::dectris {

inline constexpr std::uint64_t kMessageTag = 55799;
inline constexpr std::uint64_t kDateTag = 0;
inline constexpr std::uint64_t kMatrixTag = 40;         // Around [[rows, columns], a typed array].
inline constexpr std::uint64_t kCompressedTag = 56500;  // Around [algorithm, modifier, bytes].

// Of RFC 8746's typed arrays.
inline constexpr std::array<std::pair<PixelType, std::uint64_t>, 6> kArrayTags{
    {{PixelType::uint8, 64},
     {PixelType::uint16, 69},
     {PixelType::uint32, 70},
     {PixelType::int16, 77},
     {PixelType::int32, 78},
     {PixelType::float32, 85}}};

}  // namespace trainline::dectris
