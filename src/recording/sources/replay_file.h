#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "config/config.h"

namespace trainline {

// One module's replay dataset, checked against the detector. Everything here throws
// std::runtime_error with the key, the file and the cause.
class ReplayFile {
 public:
  ReplayFile(const DetectorConfig& detector, unsigned module);

  [[nodiscard]] std::size_t trains() const { return images_ / shape_.frames; }
  [[nodiscard]] std::size_t bytes() const { return images_ * shape_.frame_bytes(); }
  // Reads every image, in this machine's byte order.
  void read(std::span<std::byte> images) const;

 private:
  using Handle = std::shared_ptr<const std::int64_t>;

  void open();
  void check_type() const;
  void check_shape();
  void check_filters() const;
  [[noreturn]] void refuse_file(std::string_view cause) const;
  [[noreturn]] void refuse_dataset(std::string_view cause) const;

  Shape shape_;
  std::string path_;
  std::string name_;
  Handle dataset_;
  std::size_t images_ = 0;
};

}  // namespace trainline
