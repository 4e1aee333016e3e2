#pragma once

#include <pybind11/pybind11.h>

namespace trainline::python {

// The module trainline._core. Its types are in python/trainline/_core.pyi.
void bind_devices(pybind11::module_& module);
void bind_reader(pybind11::module_& module);
void bind_runs(pybind11::module_& module);
void bind_server(pybind11::module_& module);
void bind_sources(pybind11::module_& module);
void bind_trains(pybind11::module_& module);

}  // namespace trainline::python
