#include <pybind11/stl.h>

#include "python/array_specs.h"
#include "python/bindings.h"
#include "python/gil.h"
#include "python/values.h"
#include "stream/train_stream.h"

namespace py = pybind11;

namespace trainline::python {
namespace {

py::dict values_of(const Readings& readings) {
  py::dict devices;
  for (const Series& series : readings.series) {
    const py::object properties = devices.attr("setdefault")(text(series.device), py::dict());
    properties[text(series.property)] = to_python(series.steps.front().reading.value);
  }
  return devices;
}

py::list sources_of(const StreamedTrain& train) {
  py::list sources;
  for (const StreamedSource& it : train.sources) {
    py::list arrays;
    for (const Bytes& array : it.arrays)
      arrays.append(py::bytearray(array.text().data(), array.size()));
    sources.append(py::make_tuple(
        text(it.name), text(it.why_missing), array_specs({.arrays = it.specs}), arrays, it.pixels,
        py::make_tuple(it.shape.frames, it.shape.modules, it.shape.rows, it.shape.cols)));
  }
  return sources;
}

py::object next(TrainStream& stream, double timeout) {
  std::optional<StreamedTrain> train = [&] {
    const WithoutGil release;
    return stream.next(span(timeout));
  }();
  if (!train) return py::none();
  const Shape& shape = train->shape;
  const std::vector<double> q = train->binning ? train->binning->middles() : std::vector<double>{};
  return py::make_tuple(
      raw(train->key.train), raw(train->key.run), to_seconds(train->triggered), train->pixels,
      py::make_tuple(shape.frames, shape.modules, shape.rows, shape.cols), train->positions,
      train->pulses, train->missing.members(), values_of(train->values), train->skipped,
      py::bytearray(reinterpret_cast<const char*>(train->curves.data()),
                    sizeof(float) * train->curves.size()),
      q, sources_of(*train));
}

}  // namespace

void bind_trains(py::module_& module) {
  using Unlocked = py::call_guard<WithoutGil>;
  py::class_<Bytes>(module, "Pixels", py::buffer_protocol()).def_buffer([](const Bytes& bytes) {
    return py::buffer_info(reinterpret_cast<std::uint8_t*>(bytes.data()),
                           static_cast<py::ssize_t>(bytes.size()));
  });
  py::class_<TrainStream>(module, "TrainStream")
      .def(py::init([](const Config& config, std::optional<std::string> group, bool only_hits,
                       std::optional<std::vector<std::uint32_t>> pulses, double max_lag,
                       unsigned threads, double timeout,
                       std::optional<std::vector<std::string>> sources) {
        return std::make_unique<TrainStream>(config, StreamOptions{std::move(group),
                                                                   {only_hits, std::move(pulses)},
                                                                   span(max_lag),
                                                                   threads,
                                                                   span(timeout),
                                                                   std::move(sources)});
      }))
      .def(
          "await_joining",
          [](TrainStream& stream, double timeout) { return stream.await_joining(span(timeout)); },
          Unlocked())
      .def("next", next)
      .def("counts",
           [](const TrainStream& stream) {
             const TrainStream::Counts counts = stream.counts();
             return std::tuple(counts.taken, counts.skipped, counts.unconfirmed);
           })
      .def("close", &TrainStream::close, Unlocked());
}

}  // namespace trainline::python
