#pragma once

#include <cstring>
#include <filesystem>
#include <fstream>
#include <stdexcept>
#include <vector>

#include "base/bytes.h"

namespace trainline {

// As NumPy's `tofile` writes it. It must hold one or more arrays of `unit` values.
template <class T>
std::vector<T> read_flat_file(const std::filesystem::path& path, std::size_t unit) {
  const std::size_t bytes = std::filesystem::file_size(path);
  if (bytes == 0 || unit == 0 || bytes % (unit * sizeof(T)) != 0) {
    throw std::invalid_argument(path.string() + " does not hold whole arrays");
  }
  std::vector<T> values(bytes / sizeof(T));
  std::ifstream file(path, std::ios::binary);
  file.exceptions(std::ios::failbit);
  file.read(reinterpret_cast<char*>(values.data()), static_cast<std::streamsize>(bytes));
  return values;
}

// The values over and over, so that they fit no cache.
template <class T>
Bytes repeated(const std::vector<T>& values, std::size_t count) {
  Bytes all = Bytes::allocate(count * sizeof(T));
  for (std::size_t at = 0; at < count; at += values.size()) {
    std::memcpy(all.data() + at * sizeof(T), values.data(),
                std::min(values.size(), count - at) * sizeof(T));
  }
  return all;
}

}  // namespace trainline
