#include "sim/show.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/core/demangle.hpp>
#include <boost/pfr/core.hpp>
#include <ranges>

namespace trainline::sim {
namespace {

template <class T>
std::string text(const T& value);

std::string part_text(Part part) {
  constexpr std::array kKinds{"module", "parity", "ledger", "constants"};
  return fmt::format("{}{}", kKinds.at(raw(part.kind)), part.index);
}

template <class T>
std::string fields_text(const T& value) {
  std::vector<std::string> fields;
  boost::pfr::for_each_field(value, [&](const auto& field) { fields.push_back(text(field)); });
  return fmt::format("{{{}}}", fmt::join(fields, " "));
}

template <class T>
std::string text(const T& value) {
  if constexpr (std::is_same_v<T, TrainId>) {
    return fmt::format("t{}", raw(value) % 10000);
  } else if constexpr (std::is_same_v<T, RunId>) {
    return fmt::format("r{}", raw(value));
  } else if constexpr (std::is_same_v<T, AttemptId>) {
    return fmt::format("a{:04x}", raw(value) & 0xffffU);
  } else if constexpr (std::is_same_v<T, Outcome>) {
    return std::string(outcome_name(value));
  } else if constexpr (std::is_same_v<T, Part>) {
    return part_text(value);
  } else if constexpr (std::is_same_v<T, RangeKey>) {
    return fmt::format("r{}/{}", raw(value.run), static_cast<std::int32_t>(value.index));
  } else if constexpr (std::is_same_v<T, IndexSet>) {
    return fmt::format("({})", fmt::join(value.members(), ","));
  } else if constexpr (std::is_same_v<T, Digest>) {
    return fmt::format("{}B", value.size);
  } else if constexpr (std::is_same_v<T, WallTime>) {
    return text(value.time_since_epoch() % 1000s);
  } else if constexpr (std::is_same_v<T, Duration>) {
    return fmt::format("{:.3f}s", to_seconds(value));
  } else if constexpr (std::is_same_v<T, std::string>) {
    const bool readable = std::ranges::all_of(value, [](char c) { return c >= ' '; });
    return readable ? fmt::format("'{}'", value) : fmt::format("{}B", value.size());
  } else if constexpr (std::is_enum_v<T>) {
    return fmt::format("#{}", raw(value));
  } else if constexpr (std::is_arithmetic_v<T>) {
    return fmt::format("{}", value);
  } else if constexpr (requires { value.has_value(); }) {
    return value ? text(*value) : "-";
  } else if constexpr (requires { value.valueless_by_exception(); }) {
    return std::visit(
        [](const auto& chosen) {
          const std::string name = boost::core::demangle(typeid(chosen).name());
          return name.substr(name.rfind(':') + 1) + text(chosen);
        },
        value);
  } else if constexpr (requires { value.second; }) {
    return text(value.first) + ":" + text(value.second);
  } else if constexpr (std::ranges::range<T>) {
    std::vector<std::string> items;
    for (const auto& item : value) items.push_back(text(item));
    return fmt::format("[{}]", fmt::join(items, " "));
  } else {
    return fields_text(value);
  }
}

}  // namespace

std::string show(const Message& message) { return text(message); }
std::string show(const Command& command) { return text(command); }
std::string show(const PieceKey& key) { return text(key); }
std::string show(const FileKey& key) { return text(key); }
std::string show(const TrainKey& key) { return text(key); }

}  // namespace trainline::sim
