#pragma once

#include <pybind11/stl.h>

#include "base/source_spec.h"

namespace trainline::python {

// Each array's key, type and shape. A length that varies is -1.
inline pybind11::list array_specs(const SourceSpec& source) {
  pybind11::list specs;
  for (const ArraySpec& array : source.arrays) {
    pybind11::list shape = pybind11::cast(array.row);
    if (array.varies) shape.insert(0, -1);
    specs.append(pybind11::make_tuple(array.key, name_of(array.type), pybind11::tuple(shape)));
  }
  return specs;
}

}  // namespace trainline::python
