#pragma once

#include <nlohmann/json_fwd.hpp>

#include <optional>
#include <string>
#include <string_view>

#include "device_protocol/messages.h"

namespace trainline::devices {

std::string_view type_name(Type type);
std::string_view access_name(Access access);
std::string_view status_name(Status status);
std::string_view completion_name(Completion completion);
// Whether a device that shows this state has a driver that keeps its values current.
bool is_working(const Value& state);

// An unknown value is null, and so is a number that JSON cannot write.
nlohmann::json as_json(const Value& value);
nlohmann::json as_json(const Schema& schema);
// Nothing for JSON that no value corresponds to. In an array, null is NaN.
std::optional<Value> value_from_json(const nlohmann::json& json);
// A key of a table, as a class gets it in its Options.
Value option_from_json(const nlohmann::json& json);
// As JSON on one line, with bytes that are not UTF-8 replaced.
std::string to_text(const Value& value);

std::optional<double> as_number(const Value& value);
// An array's elements, a number by itself, or nothing.
std::vector<double> numbers_in(const Value& value);
// False if it is, or holds, a NaN or an infinity.
bool is_finite(const Value& value);
bool is_utf8(const std::string& text);
// What is not UTF-8 is mostly Latin-1, as in a unit with a micro sign.
std::string as_utf8(std::string text);

// Turns what a client sent into a value of the property's type and within its limits.
// Throws std::invalid_argument, with a sentence for the user.
Value admit_value(const Property& property, Value value, bool typed_in);

}  // namespace trainline::devices
