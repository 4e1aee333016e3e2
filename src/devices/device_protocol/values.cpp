#include "device_protocol/values.h"

#include <fmt/format.h>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <stdexcept>

#include "base/overloaded.h"

namespace trainline::devices {
namespace {

using nlohmann::json;

constexpr std::int64_t kExactInDouble = std::int64_t{1} << 53;

template <class Number>
std::optional<Number> parse(std::string_view text) {
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  Number number{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc{} || end != text.data() + text.size()) return std::nullopt;
  return number;
}

// The text itself if it reads as nothing else.
Value read_typed(const std::string& typed, Type type) {
  const std::string text = boost::to_lower_copy(boost::trim_copy(typed));
  if (type == Type::boolean && (text == "true" || text == "1")) return true;
  if (type == Type::boolean && (text == "false" || text == "0")) return false;
  if (type == Type::numbers) {
    return value_from_json(json::parse(text, nullptr, false)).value_or(typed);
  }
  if (const auto whole = parse<std::int64_t>(text); whole && type == Type::integer) return *whole;
  if (const auto number = parse<double>(text)) return *number;
  return typed;
}

// Between integers and numbers, where nothing is lost.
Value convert(Value value, Type type) {
  const auto number = as_number(value);
  if (!number || !(std::abs(*number) < kExactInDouble)) return value;
  if (type == Type::number) return *number;
  if (type == Type::integer && std::trunc(*number) == *number) {
    return static_cast<std::int64_t>(*number);
  }
  return value;
}

void check_number(const Property& property, double number) {
  if (!std::isfinite(number)) {
    throw std::invalid_argument(fmt::format("{} must be finite, not {}", property.name, number));
  }
  if (property.limits.excludes(number)) {
    throw std::invalid_argument(fmt::format(
        "{} is out of range: {} takes {} to {}{}{}", number, property.name, property.limits.low,
        property.limits.high, property.unit.empty() ? "" : " ", property.unit));
  }
}

json as_json(const Range& range) {
  if (range == Range{}) return nullptr;
  return {devices::as_json(range.low), devices::as_json(range.high)};
}

json as_json(const std::vector<State>& states) {
  json names = json::array();
  for (const State state : states) names.push_back(state_name(state));
  return names;
}

json as_json(const std::vector<Property>& properties) {
  json list = json::array();
  for (const Property& property : properties) {
    list.push_back({{"name", property.name},
                    {"type", type_name(property.type)},
                    {"access", access_name(property.access)},
                    {"unit", property.unit},
                    {"limits", as_json(property.limits)},
                    {"warning", as_json(property.warning)},
                    {"alarm", as_json(property.alarm)},
                    {"allowed_in", as_json(property.allowed_in)},
                    {"help", property.help}});
  }
  return list;
}

template <class Enum, std::size_t size>
std::string_view name_in(const std::array<const char*, size>& names, Enum value) {
  const auto index = static_cast<std::size_t>(value);
  return index < size ? names[index] : "unknown";
}

}  // namespace

std::string_view type_name(Type type) {
  return name_in(std::array{"unknown", "boolean", "integer", "number", "text", "numbers"}, type);
}

std::string_view access_name(Access access) {
  return name_in(std::array{"read_only", "setting", "target"}, access);
}

std::string_view status_name(Status status) {
  return name_in(std::array{"applied", "failed", "invalid", "refused", "unknown"}, status);
}

std::string_view completion_name(Completion completion) {
  return name_in(std::array{"finished", "underway", "interrupted", "unknown", "storing"},
                 completion);
}

json as_json(const Value& value) {
  return std::visit(
      Overloaded{[](std::monostate) { return json(); },
                 [](double number) { return std::isfinite(number) ? json(number) : json(); },
                 [](const auto& known) { return json(known); }},
      value);
}

json as_json(const Schema& schema) {
  json commands = json::array();
  for (const CommandSpec& command : schema.commands) {
    commands.push_back({{"name", command.name},
                        {"arguments", as_json(command.arguments)},
                        {"allowed_in", as_json(command.allowed_in)},
                        {"help", command.help}});
  }
  return {
      {"help", schema.help}, {"properties", as_json(schema.properties)}, {"commands", commands}};
}

std::optional<Value> value_from_json(const json& json) {
  if (json.is_null()) return Value{};
  if (json.is_boolean()) return json.get<bool>();
  if (json.is_number_unsigned() && json.get<std::uint64_t>() > INT64_MAX) return json.get<double>();
  if (json.is_number_integer()) return json.get<std::int64_t>();
  if (json.is_number()) return json.get<double>();
  if (json.is_string()) return json.get<std::string>();
  if (!json.is_array()) return std::nullopt;
  std::vector<double> numbers;
  for (const auto& each : json) {
    if (!each.is_number() && !each.is_null()) return std::nullopt;
    numbers.push_back(each.is_null() ? std::nan("") : each.get<double>());
  }
  return numbers;
}

Value option_from_json(const json& json) {
  if (json.is_object()) return json.dump();
  if (json.is_number()) return json.get<double>();
  return value_from_json(json).value_or(Value{});
}

std::string to_text(const Value& value) {
  return as_json(value).dump(-1, ' ', false, json::error_handler_t::replace);
}

bool is_working(const Value& state) {
  const auto* name = std::get_if<std::string>(&state);
  return name != nullptr && *name != kUnknownState && *name != state_name(State::init) &&
         *name != state_name(State::error);
}

std::optional<double> as_number(const Value& value) {
  if (const auto* number = std::get_if<double>(&value)) return *number;
  if (const auto* whole = std::get_if<std::int64_t>(&value)) return static_cast<double>(*whole);
  return std::nullopt;
}

std::vector<double> numbers_in(const Value& value) {
  if (const auto* list = std::get_if<std::vector<double>>(&value)) return *list;
  if (const auto number = as_number(value)) return {*number};
  return {};
}

bool is_finite(const Value& value) {
  return std::ranges::all_of(numbers_in(value), [](double it) { return std::isfinite(it); });
}

std::string as_utf8(std::string text) {
  if (is_utf8(text)) return text;
  std::string converted;
  for (const unsigned char c : text) {
    if (c >= 0x80) converted += static_cast<char>(0xC0 | c >> 6);
    converted += static_cast<char>(c >= 0x80 ? 0x80 | (c & 0x3F) : c);
  }
  return converted;
}

bool is_utf8(const std::string& text) {
  try {
    return !json(text).dump().empty();
  } catch (const json::type_error&) {
    return false;
  }
}

Value admit_value(const Property& property, Value value, bool typed_in) {
  if (payload_bytes(value) > kMaxValueBytes) {
    throw std::invalid_argument(
        fmt::format("{} takes at most {} bytes", property.name, kMaxValueBytes));
  }
  if (typed_in && type_of(value) == Type::text && property.type != Type::text) {
    value = read_typed(std::get<std::string>(value), property.type);
  }
  value = convert(std::move(value), property.type);
  if (const auto number = as_number(value); number && property.type != Type::text) {
    check_number(property, *number);
  }
  if (type_of(value) != property.type) {
    throw std::invalid_argument(fmt::format("{} is of type {}, and cannot take {:.80}",
                                            property.name, type_name(property.type),
                                            to_text(value)));
  }
  if (const auto* list = std::get_if<std::vector<double>>(&value)) {
    for (const double number : *list) check_number(property, number);
  }
  if (const auto* text = std::get_if<std::string>(&value); text != nullptr && !is_utf8(*text)) {
    throw std::invalid_argument(property.name + " takes only UTF-8 text");
  }
  return value;
}

}  // namespace trainline::devices
