#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "base/time.h"

namespace trainline::v4::devices {

// std::monostate is a value that nobody knows.
using Value =
    std::variant<std::monostate, bool, std::int64_t, double, std::string, std::vector<double>>;

// In the order of Value's alternatives.
enum class Type : std::uint8_t { unknown, boolean, integer, number, text, numbers };

inline Type type_of(const Value& value) { return static_cast<Type>(value.index()); }

// The most that a text or an array may take. Anything larger is an image.
inline constexpr std::size_t kMaxValueBytes = 64 << 10;

inline std::size_t payload_bytes(const Value& value) {
  if (const auto* text = std::get_if<std::string>(&value)) return text->size();
  if (const auto* list = std::get_if<std::vector<double>>(&value)) {
    return list->size() * sizeof(double);
  }
  return 0;
}

struct Reading {
  WallTime time{};  // When the value changed, by its server's clock.
  Value value;
};

struct Image {
  std::uint64_t number = 0;
  WallTime time{};
  std::uint32_t rows = 0;
  std::uint32_t cols = 0;
  std::vector<std::uint16_t> pixels;  // Row by row.
};

}  // namespace trainline::v4::devices
