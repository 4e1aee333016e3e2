#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/shape.h"
#include "base/time.h"
#include "sources/series_messages.h"

namespace trainline::dectris {

// The messages of one series, as a detector writes them.
class StreamWriter {
 public:
  StreamWriter(const Shape& shape, SeriesStart start, WallTime armed, Duration period);

  [[nodiscard]] std::string start() const;
  // Takes a bslz4 chunk for each channel.
  [[nodiscard]] std::string image(std::uint64_t number, std::span<const Bytes> chunks) const;
  [[nodiscard]] std::string end() const;

 private:
  Shape shape_;
  SeriesStart start_;
  std::string date_;
  Duration period_;
};

}  // namespace trainline::dectris
