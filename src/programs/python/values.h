#pragma once

#include <pybind11/stl.h>

#include "base/overloaded.h"
#include "device_client/error.h"

namespace trainline::python {

inline Duration span(double seconds) {
  if (!(seconds >= 0 && seconds < 1e9)) {
    throw devices::Error(devices::Status::invalid, "a time is out of range");
  }
  return from_seconds(seconds);
}

// A driver may publish bytes that are not UTF-8.
inline pybind11::object text(std::string_view bytes) {
  return pybind11::reinterpret_steal<pybind11::object>(
      PyUnicode_DecodeUTF8(bytes.data(), static_cast<Py_ssize_t>(bytes.size()), "replace"));
}

inline pybind11::object to_python(const devices::Value& value) {
  return std::visit(Overloaded{[](std::monostate) -> pybind11::object { return pybind11::none(); },
                               [](const std::string& bytes) { return text(bytes); },
                               [](const auto& other) { return pybind11::cast(other); }},
                    value);
}

}  // namespace trainline::python
