#pragma once

// The encoding of messages, log entries, snapshots and ledgers. It is that of base/archive.h, but a
// struct is a bit for each field that is not zero, and then those fields. Empty counts as zero.
//
// So a field can be added at the end of a struct, and an alternative at the end of a variant:
// - In older bytes the field reads as zero, whatever its initializer says.
// - While it is zero the bytes are as before, so checksums of them still hold.
// - A reader refuses a field that it does not know.
//
// Once a release has stored a field, its place and type are fixed.

#include <algorithm>
#include <chrono>
#include <cmath>
#include <ranges>
#include <variant>

#include "base/archive.h"

namespace trainline {

using FieldEncoder = BasicEncoder<Structs::extensible>;
using FieldDecoder = BasicDecoder<Structs::extensible>;

namespace field_detail {

template <class T>
concept Variant = requires(const T& value) { value.valueless_by_exception(); };
template <class T>
concept FixedArray = std::ranges::range<T> && std::is_aggregate_v<T>;

template <class T>
bool is_zero(const T& value) {
  if constexpr (PlainStruct<T>) {
    bool all = true;
    boost::pfr::for_each_field(value, [&all](const auto& field) { all = all && is_zero(field); });
    return all;
  } else if constexpr (FixedArray<T>) {
    return std::ranges::all_of(value, is_zero<typename T::value_type>);
  } else if constexpr (std::ranges::range<T>) {
    return value.empty();
  } else if constexpr (Variant<T>) {
    return value.index() == 0 && is_zero(std::get<0>(value));
  } else if constexpr (requires { value.has_value(); }) {
    return !value.has_value();
  } else if constexpr (std::is_floating_point_v<T>) {
    return value == 0 && !std::signbit(value);
  } else {
    return value == T{};
  }
}

template <class T>
void set_zero(T& value) {
  if constexpr (PlainStruct<T>) {
    boost::pfr::for_each_field(value, [](auto& field) { set_zero(field); });
  } else if constexpr (FixedArray<T>) {
    for (auto& element : value) set_zero(element);
  } else if constexpr (Variant<T>) {
    set_zero(value.template emplace<0>());
  } else {
    value = T{};
  }
}

}  // namespace field_detail

// The bits go seven to a byte, lowest first. A byte's top bit says that another follows.
template <PlainStruct T>
void save(FieldEncoder& out, const T& value) {
  static_assert(boost::pfr::tuple_size_v<T> < 63);
  std::uint64_t present = 0;
  boost::pfr::for_each_field(value, [&](const auto& field, std::size_t index) {
    if (!field_detail::is_zero(field)) present |= 1ULL << index;
  });
  std::uint64_t rest = present;
  for (; rest >= 0x80; rest >>= 7U) out(static_cast<std::uint8_t>(rest | 0x80U));
  out(static_cast<std::uint8_t>(rest));
  boost::pfr::for_each_field(value, [&](const auto& field, std::size_t index) {
    if ((present >> index & 1U) != 0) out(field);
  });
}

template <PlainStruct T>
void load(FieldDecoder& in, T& value) {
  constexpr std::size_t kFields = boost::pfr::tuple_size_v<T>;
  std::uint64_t present = 0;
  std::uint8_t byte = 0x80;
  for (unsigned shift = 0; byte >= 0x80 && shift <= kFields; shift += 7) {
    in(byte);
    present |= std::uint64_t{byte & 0x7fU} << shift;
  }
  if (byte >= 0x80 || present >> kFields != 0) throw cereal::Exception("an unknown field");
  boost::pfr::for_each_field(value, [&](auto& field, std::size_t index) {
    if ((present >> index & 1U) != 0) {
      in(field);
    } else {
      field_detail::set_zero(field);
    }
  });
}

template <class T>
std::string to_fields(const T& value) {
  return to_archive<T, Structs::extensible>(value);
}

// Nothing if `in` is not exactly one T.
template <class T>
std::optional<T> from_fields(std::string_view in) {
  return from_archive<T, Structs::extensible>(in);
}

}  // namespace trainline

CEREAL_SETUP_ARCHIVE_TRAITS(trainline::FieldDecoder, trainline::FieldEncoder)
