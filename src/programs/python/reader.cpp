#include <pthread.h>
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include "base/pixel_type.h"
#include "catalog/mode_names.h"
#include "catalog/run_folder_name.h"
#include "client/error.h"
#include "files/hdf5.h"
#include "files/reading/curve_reader.h"
#include "files/reading/fetched_scan.h"
#include "files/reading/run_reader.h"
#include "files/reading/source_reader.h"
#include "python/array_specs.h"
#include "python/bindings.h"
#include "python/gil.h"
#include "python/steps.h"

namespace py = pybind11;

namespace trainline::python {
namespace {

// Runs `call` without the GIL, and gives what it throws the package's own types.
template <class Call>
auto unlocked(Call call) {
  const WithoutGil release;
  try {
    return call();
  } catch (const std::invalid_argument& error) {
    throw ClientError(ClientError::Kind::bad_request, error.what());
  } catch (const std::runtime_error& error) {
    throw ClientError(ClientError::Kind::failed, error.what());
  }
}

void read(RunReader& reader, const RunReader::Train& train, const py::buffer& out, bool calibrated,
          unsigned threads) {
  const py::buffer_info array = out.request(/*writable=*/true);
  const auto pixels = static_cast<std::size_t>(array.size);
  const std::size_t pixel_bytes = calibrated ? sizeof(float) : bytes_of(reader.pixel());
  check(
      std::cmp_equal(array.itemsize, pixel_bytes) && PyBuffer_IsContiguous(array.view(), 'C') != 0,
      "the array is of the frames' type, in one stretch");
  unlocked([&] {
    calibrated ? reader.read_photons(train, {static_cast<float*>(array.ptr), pixels}, threads)
               : reader.read_stored(
                     train, {static_cast<std::byte*>(array.ptr), pixels * pixel_bytes}, threads);
  });
}

std::vector<unsigned> missing_modules(const RunReader::Train& train) {
  std::vector<unsigned> missing;
  for (const PiecePlace& place : train.modules) {
    if (!place.record) missing.push_back(place.module);
  }
  return missing;
}

// Empty unless the track is a further detector's.
std::string detector_in(const std::filesystem::path& folder, RunId track) {
  const std::optional<Manifest> manifest = read_manifest(folder, track, ManifestLines::heading);
  return manifest && manifest->is_detector ? manifest->source_name : "";
}

std::vector<std::unique_ptr<SourceReader>> open_sources(const RunReader& reader) {
  return unlocked([&] {
    const ReadingIndex& index = reader.index();
    std::vector<std::unique_ptr<SourceReader>> sources;
    for (const RunId id :
         tracks_in(index.folder, index.manifest.value_or(Manifest{.run = index.run}))) {
      if (detector_in(index.folder, id).empty())
        sources.push_back(std::make_unique<SourceReader>(index.folder, id));
    }
    return sources;
  });
}

// The further detectors' names, and their tracks.
std::map<std::string, std::uint32_t> find_detectors(const RunReader& reader) {
  return unlocked([&] {
    const ReadingIndex& index = reader.index();
    std::map<std::string, std::uint32_t> detectors;
    for (const RunId id :
         tracks_in(index.folder, index.manifest.value_or(Manifest{.run = index.run}))) {
      if (std::string name = detector_in(index.folder, id); !name.empty())
        detectors[name] = raw(id);
    }
    return detectors;
  });
}

// Its trains, as Python's ranges.
py::list ranges_of(const ReadingIndex& index) {
  const py::object range = py::module_::import("builtins").attr("range");
  py::list ranges;
  for (const TrainPlaces::Span& it : index.trains.spans()) {
    ranges.append(range(raw(it.first), raw(it.last) + 1, it.step));
  }
  return ranges;
}

py::tuple source_facts(const SourceReader& reader) {
  const ReadingIndex& index = reader.index();
  const SourceSpec source = reader.source().value_or(
      SourceSpec{index.manifest ? index.manifest->source_name : track_tag(index.run)});
  return py::make_tuple(source.name, array_specs(source), ranges_of(index),
                        index.manifest && index.manifest->complete, index.gaps);
}

py::list read_arrays(SourceReader& reader, std::uint64_t train) {
  py::list arrays;
  for (const Bytes& array : unlocked([&] { return reader.read(TrainId{train}); })) {
    arrays.append(py::bytearray(array.text().data(), array.size()));
  }
  return arrays;
}

// A forked child has none of the threads that would have released libhdf5's lock.
void fork_only_outside_hdf5() {
  static thread_local std::unique_lock<std::mutex> held;
  const auto release = [] { held = {}; };
  pthread_atfork([] { held = hdf5::lock(); }, release, release);
}

}  // namespace

void bind_reader(py::module_& module) {
  fork_only_outside_hdf5();
  py::class_<RunReader::Train>(module, "StoredTrain")
      .def_readonly("positions", &RunReader::Train::positions)
      .def_readonly("pulses", &RunReader::Train::pulses)
      .def_readonly("cells", &RunReader::Train::cells)
      .def_readonly("is_described", &RunReader::Train::is_described)
      .def_property_readonly("missing_modules", missing_modules);
  py::class_<CurveReader>(module, "CurveReader")
      .def("q", &CurveReader::q)
      .def("read", [](const CurveReader& reader, std::uint64_t train) {
        const std::vector<float> values = unlocked([&] { return reader.read(TrainId{train}); });
        return py::bytes(reinterpret_cast<const char*>(values.data()),
                         sizeof(float) * values.size());
      });
  py::class_<RunReader>(module, "RunReader")
      .def(py::init([](const std::filesystem::path& folder, std::uint32_t track) {
        return unlocked([&] { return std::make_unique<RunReader>(folder, RunId{track}); });
      }))
      .def("facts",
           [](const RunReader& reader) {
             const ReadingIndex& index = reader.index();
             return py::make_tuple(run_number(index.run), processing_name(reader.processing()),
                                   ranges_of(index), index.modules.members(), reader.planes(),
                                   reader.rows(), reader.cols(), name_of(reader.pixel()));
           })
      .def("standing",
           [](const RunReader& reader) {
             const std::optional<Manifest>& manifest = reader.index().manifest;
             return py::make_tuple(manifest ? raw(manifest->uid) : 0,
                                   manifest ? std::optional(manifest->complete) : std::nullopt,
                                   reader.index().gaps);
           })
      .def("open_curves",
           [](const RunReader& reader) {
             const ReadingIndex& index = reader.index();
             return unlocked(
                 [&] { return CurveReader(index.folder, index.run, reader.processing()); });
           })
      .def("locate",
           [](RunReader& reader, std::uint64_t train, const std::vector<unsigned>& modules,
              bool out_of_step) {
             return unlocked([&] { return reader.locate(TrainId{train}, modules, out_of_step); });
           })
      .def("frames_by_ledger",
           [](RunReader& reader, std::uint64_t train) {
             return unlocked([&] { return reader.frames_by_ledger(TrainId{train}); });
           })
      .def("scan",
           [](const RunReader& reader) {
             const FetchedScan scan = unlocked([&] {
               return read_scan(reader.index().folder, reader.index().run, reader.processing());
             });
             return std::pair(scan.metadata, fields_of(scan.steps));
           })
      .def("open_sources", open_sources)
      .def("detectors", find_detectors)
      .def("read", read);
  py::class_<SourceReader>(module, "SourceReader")
      .def("facts", source_facts)
      .def("read", read_arrays);
}

}  // namespace trainline::python
