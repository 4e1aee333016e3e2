#pragma once

#include <string>
#include <vector>

#include "epics/libca.h"
#include "epics/sample.h"

namespace trainline::devices::epics {

// A PV's own type and size.
struct Field {
  ca::Form form{};
  unsigned long count = 0;
};

// Why a property of this type cannot stand for the field. Empty if it can.
std::string misfit(Type type, const Field& field);
ca::Form form_to_read(Type type, const Field& field);
Sample decode(Type type, const ca::Event& event);

// What a PV says of the values that it takes.
struct Limits {
  Field field;
  Range range;                      // Infinite if it has no control limits.
  std::vector<std::string> labels;  // Of an enumeration.
};

ca::Form form_of_limits(const Field& field);
Limits decode_limits(const Field& field, const ca::Event& event);
// A boolean stands for 0 or 1, and a label for its index. Any other text gives none.
std::vector<double> numbers_meant(const Value& value, const std::vector<std::string>& labels);
// Throws std::invalid_argument if the value is outside them, the field cannot hold it, or the IOC
// would take it for another.
void check_limits(const Value& value, const Limits& limits);

struct Encoded {
  ca::Form form{};
  unsigned long count = 0;
  std::string bytes;
  Value value;  // After rounding to the field's precision.
};

// Throws std::invalid_argument if the field cannot hold the value.
Encoded encode(const Value& value, const Field& field);

}  // namespace trainline::devices::epics
