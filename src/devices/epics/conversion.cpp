#include "epics/conversion.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <cstring>
#include <limits>

#include "device_protocol/values.h"

namespace trainline::devices::epics {
namespace {

using ca::Form;

constexpr double kExactInDouble = 0x1p53;

// EPICS keeps a text of more than 39 bytes in an array of characters.
bool is_long_text(const Field& field) { return field.form == Form::byte && field.count > 1; }

// Unknown if it is not of the type.
Value value_of(Type type, const ca::Event& event) {
  const auto* bytes = static_cast<const char*>(event.data);
  if (type == Type::text) {
    const bool is_long = event.form == Form::stamped_byte;
    const char* text = bytes + (is_long ? ca::kByteOffset : ca::kStringOffset);
    std::string whole = as_utf8({text, strnlen(text, is_long ? event.count : ca::kStringBytes)});
    return whole.size() <= kMaxValueBytes ? std::move(whole) : Value{};
  }
  const auto* first = reinterpret_cast<const double*>(bytes + ca::kFloat64Offset);
  if (type == Type::numbers) return std::vector<double>(first, first + event.count);
  if (event.count == 0) return {};
  if (type == Type::number) return *first;
  const bool whole = std::trunc(*first) == *first && std::abs(*first) < kExactInDouble;
  if (!whole) return {};
  return type == Type::boolean ? Value{*first != 0} : Value{static_cast<std::int64_t>(*first)};
}

double fit(double number, const Field& field) {
  if (field.form == Form::float64 || field.form == Form::string) return number;
  if (field.form == Form::float32) {
    if (std::abs(number) <= std::numeric_limits<float>::max()) return static_cast<float>(number);
  } else {
    const Range whole = field.form == Form::byte         ? Range{-0x80, 0xFF}
                        : field.form == Form::int16      ? Range{-0x8000, 0x7FFF}
                        : field.form == Form::enumerated ? Range{0, 0xFFFF}
                                                         : Range{-0x1p31, 0x1p31 - 1};
    if (std::trunc(number) == number && !whole.excludes(number)) return number;
  }
  throw std::invalid_argument(fmt::format("is of a type that cannot hold {}", number));
}

// For an integer, an IOC would read "1e3" as 1, and "010" as 8.
std::string as_checked(const std::string& text, const Field& field) {
  if (field.form == Form::string || field.form == Form::enumerated || is_long_text(field)) {
    return text;
  }
  const double number = std::strtod(text.c_str(), nullptr);
  const bool is_whole = std::trunc(number) == number && std::abs(number) < kExactInDouble;
  return is_whole ? fmt::format("{:.0f}", number) : text;
}

Encoded encode_text(const std::string& text, const Field& field) {
  const bool is_long = is_long_text(field);
  const std::size_t room = is_long ? field.count : ca::kStringBytes;
  if (text.size() >= room || text.find('\0') != std::string::npos) {
    throw std::invalid_argument(fmt::format("holds at most {} bytes, and no zero", room - 1));
  }
  std::string bytes = as_checked(text, field);
  bytes.resize(is_long ? text.size() + 1 : room);
  return {is_long ? Form::byte : Form::string, is_long ? bytes.size() : 1, bytes, text};
}

}  // namespace

std::string misfit(Type type, const Field& field) {
  std::size_t most = 1;
  if (type == Type::numbers) most = kMaxValueBytes / sizeof(double);
  if (type == Type::text && is_long_text(field)) most = kMaxValueBytes;
  if (field.count <= most) return {};
  return fmt::format("has {} elements, and the type {} holds {}", field.count, type_name(type),
                     most);
}

Form form_to_read(Type type, const Field& field) {
  if (type != Type::text) return Form::stamped_float64;
  return is_long_text(field) ? Form::stamped_byte : Form::stamped_string;
}

Sample decode(Type type, const ca::Event& event) {
  if (event.status == ca::kDisconnected) return out_of_reach("is disconnected");
  Sample sample{.reached = true};
  if (event.status == ca::kNormal) sample.value = value_of(type, event);
  if (type_of(sample.value) == Type::unknown) {
    sample.fault = fmt::format("cannot be read as the type {}", type_name(type));
    if (event.status != ca::kNormal)
      sample.fault += fmt::format(": {}", ca::ca_message(event.status));
    return sample;
  }
  const auto& stamp = *static_cast<const ca::Stamp*>(event.data);
  sample.stamp = std::uint64_t{stamp.seconds} << 32 | stamp.nanoseconds;
  const auto status = static_cast<std::size_t>(stamp.status);
  if (stamp.status == ca::kStatusDisabled) {
    sample.fault = "is disabled";
  } else if (stamp.severity >= ca::Severity::invalid) {
    sample.fault = fmt::format("is INVALID, with the status {}",
                               status < ca::kStatusNames.size() ? ca::kStatusNames[status] : "?");
  } else if (stamp.severity != ca::Severity::major) {
    sample.alarm = stamp.severity == ca::Severity::minor ? Alarm::warning : Alarm::none;
  }
  return sample;
}

Form form_of_limits(const Field& field) {
  return field.form == Form::enumerated ? Form::labelled : Form::limited_float64;
}

Limits decode_limits(const Field& field, const ca::Event& event) {
  Limits limits{field};
  if (event.status != ca::kNormal) return limits;
  if (event.form == Form::labelled) {
    const auto& given = *static_cast<const ca::Labelled*>(event.data);
    for (const auto& label : given.labels) {
      if (limits.labels.size() == given.count) break;
      limits.labels.emplace_back(label.data(), strnlen(label.data(), label.size()));
    }
    return limits;
  }
  const auto& given = *static_cast<const ca::LimitedFloat64*>(event.data);
  if (given.control_low < given.control_high)
    limits.range = {given.control_low, given.control_high};
  return limits;
}

std::vector<double> numbers_meant(const Value& value, const std::vector<std::string>& labels) {
  if (const auto* flag = std::get_if<bool>(&value)) return {*flag ? 1.0 : 0.0};
  const auto* text = std::get_if<std::string>(&value);
  if (text == nullptr) return numbers_in(value);
  const auto label = std::ranges::find(labels, *text);
  if (label == labels.end()) return {};
  return {static_cast<double>(label - labels.begin())};
}

void check_limits(const Value& value, const Limits& limits) {
  const Field& field = limits.field;
  std::vector<double> numbers = numbers_meant(value, limits.labels);
  const auto* text = std::get_if<std::string>(&value);
  if (text != nullptr && field.form != Form::string && !is_long_text(field) && numbers.empty()) {
    // The IOC reads it as a number or as a label's index, and a blank as 0.
    char* rest = nullptr;
    const double number = std::strtod(text->c_str(), &rest);
    const bool is_all_read = rest[std::strspn(rest, " \t\r\n")] == '\0';
    if (field.form == Form::enumerated ? is_all_read : !is_all_read || rest == text->c_str()) {
      throw std::invalid_argument(fmt::format("cannot hold {:.100}", to_text(value)));
    }
    if (is_all_read) numbers = {fit(number, field)};
  }
  if (std::ranges::any_of(numbers, [&](double it) { return limits.range.excludes(it); })) {
    throw std::invalid_argument(
        fmt::format("is limited to between {} and {}", limits.range.low, limits.range.high));
  }
  encode(value, field);
}

Encoded encode(const Value& value, const Field& field) {
  if (const auto* text = std::get_if<std::string>(&value)) return encode_text(*text, field);
  std::vector<double> numbers = numbers_meant(value, {});
  if (type_of(value) == Type::integer && std::abs(numbers.front()) >= kExactInDouble) {
    throw std::invalid_argument("cannot be sent an integer of over 53 bits");
  }
  if (numbers.empty() || numbers.size() > field.count) {
    throw std::invalid_argument(fmt::format("takes 1 to {} elements", field.count));
  }
  for (double& number : numbers) number = fit(number, field);
  Encoded encoded{Form::float64,
                  numbers.size(),
                  {reinterpret_cast<const char*>(numbers.data()), numbers.size() * sizeof(double)},
                  value};
  if (type_of(value) == Type::number) encoded.value = numbers.front();
  if (type_of(value) == Type::numbers) encoded.value = std::move(numbers);
  return encoded;
}

}  // namespace trainline::devices::epics
