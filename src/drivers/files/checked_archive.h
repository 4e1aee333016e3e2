#pragma once

// A struct's archive followed by its CRC32C. Include this only from source files.

#include "base/archive.h"
#include "base/crc.h"

namespace trainline {

template <class T>
std::string to_checked_archive(const T& value) {
  const std::string archive = to_archive(value);
  return archive + to_archive(crc32c(std::as_bytes(std::span(archive))));
}

template <class T>
std::optional<T> from_checked_archive(std::string_view in) {
  if (in.size() < sizeof(std::uint32_t)) return std::nullopt;
  const std::string_view archive = in.substr(0, in.size() - sizeof(std::uint32_t));
  const auto crc = from_archive<std::uint32_t>(in.substr(archive.size()));
  if (crc != crc32c(std::as_bytes(std::span(archive)))) return std::nullopt;
  return from_archive<T>(archive);
}

}  // namespace trainline
