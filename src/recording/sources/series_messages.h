#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/geometry.h"
#include "base/image_series.h"

// What a detector sends that numbers its images within each series, and knows no train IDs.
namespace trainline {

struct SeriesStart {
  ImageSeries series;
  std::optional<Geometry> geometry;
};

struct SeriesImage {
  // It has either of the two.
  struct Channel {
    std::string name;
    Bytes pixels;
    Bytes chunk;  // As it is to be stored.
  };

  std::string series;
  std::uint64_t number = 0;
  std::vector<Channel> channels;
  std::string fault;  // Why it cannot be recorded. It completes "The detector ...".
};

struct SeriesEnd {
  std::string series;
};

using SeriesMessage = std::variant<SeriesStart, SeriesImage, SeriesEnd>;

}  // namespace trainline
