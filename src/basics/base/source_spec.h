#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace trainline {

// Stored: add only at the end.
enum class ElementType : std::uint8_t { u8, u16, u32, u64, i8, i16, i32, i64, f32, f64 };

// By ElementType, as NumPy calls them.
inline constexpr std::array<std::string_view, 10> kElementTypeNames{
    "uint8", "uint16", "uint32", "uint64", "int8", "int16", "int32", "int64", "float32", "float64"};

std::string_view name_of(ElementType type);
std::size_t bytes_of(ElementType type);

// What one source may hand in for one train.
inline constexpr std::size_t kMostSourceBytes = 256 << 20;
inline constexpr std::size_t kMostArrays = 256;
inline constexpr std::size_t kLongestUnit = 64;
inline constexpr std::uint32_t kLongestSourceStep = 10'000;
inline constexpr Duration kMostLate = 10min;

// One of the arrays that a source has for each train.
struct ArraySpec {
  std::string key;  // "data.image.pixels"
  ElementType type{};
  std::vector<std::uint32_t> row;  // The shape of one row. Empty for a number.
  bool varies = false;             // A train has any number of rows, and not exactly one.
  bool is_deflated = false;        // After a shuffle, as frames are. Never one that varies.
  std::string unit;

  // "data". In a train, all arrays of a group have the same number of rows.
  [[nodiscard]] std::string group() const { return key.substr(0, key.find('.')); }
  [[nodiscard]] std::size_t row_bytes() const;
  bool operator==(const ArraySpec&) const = default;
};

// Something beside the main detector that has data for a run's trains.
struct SourceSpec {
  std::string name;  // "DEVICE:CHANNEL"
  std::vector<ArraySpec> arrays;
  // It is due for the trains whose ID, divided by `step`, leaves `offset`.
  std::uint32_t step = 1;
  std::uint32_t offset = 0;
  Duration late = 2s;     // How long after the trigger its data may be handed in.
  bool required = false;  // A train that lacks it is partial.

  // Of a train in which each array has one row.
  [[nodiscard]] std::size_t usual_bytes() const;
  // Why it cannot be recorded. Empty if it can.
  [[nodiscard]] std::string flaw() const;
  bool operator==(const SourceSpec&) const = default;
};

// Likewise, for one of a run's sources, and for all of them.
std::string flaw_among(const std::vector<SourceSpec>& sources, const SourceSpec& source,
                       std::string_view detector);
std::string flaw_of(const std::vector<SourceSpec>& sources, std::string_view detector);

}  // namespace trainline
