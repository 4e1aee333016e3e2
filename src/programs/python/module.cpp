#include <pybind11/stl/filesystem.h>

#include "client/error.h"
#include "client/runs/timing.h"
#include "config/load.h"
#include "device_client/client.h"
#include "python/bindings.h"
#include "python/gil.h"

namespace py = pybind11;

namespace trainline::python {
namespace {

void raise(int exit_code, const std::string& cause) {
  const py::object error =
      py::module_::import("trainline.errors").attr("error_for")(exit_code, py::bytes(cause));
  PyErr_SetObject(py::type::handle_of(error).ptr(), error.ptr());
}

void translate(std::exception_ptr thrown) {
  try {
    if (thrown) std::rethrow_exception(thrown);
  } catch (const devices::Error& error) {
    raise(raw(error.status), error.what());
  } catch (const ClientError& error) {
    // A signal's exception may be what cancelled the call.
    if (PyErr_Occurred() == nullptr) raise(raw(error.kind()), error.what());
  } catch (const ConfigError& error) {
    raise(raw(devices::Status::invalid), error.what());
  }
}

}  // namespace
}  // namespace trainline::python

PYBIND11_MODULE(_core, module) {
  using namespace trainline;
  module.attr("__version__") = TRAINLINE_VERSION;
  py::register_exception_translator(python::translate);
  py::class_<Beat>(module, "Beat")
      .def("train_at", [](const Beat& beat,
                          std::int64_t ns) { return raw(beat.train_at(WallTime{Duration{ns}})); })
      .def("trigger_of", [](const Beat& beat, std::uint64_t train) {
        const TrainId latest = beat.train_at(WallTime::max() - 24h);
        return beat.trigger_of(std::min(TrainId{train}, latest)).time_since_epoch().count();
      });
  py::class_<Config>(module, "Config")
      .def(py::init(&load_config))
      .def(
          "beat_at",
          [](const Config& config, std::int64_t ns) {
            return beat_at(config, WallTime{Duration{ns}});
          },
          py::call_guard<python::WithoutGil>())
      .def(
          "beat_of_train",
          [](const Config& config, std::uint64_t train) {
            return beat_of_train(config, TrainId{train});
          },
          py::call_guard<python::WithoutGil>());
  python::bind_devices(module);
  python::bind_reader(module);
  python::bind_runs(module);
  python::bind_server(module);
  python::bind_sources(module);
  python::bind_trains(module);
}
