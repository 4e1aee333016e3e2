#include "files/layout/nxmx_master.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/panels.h"
#include "files/hdf5.h"
#include "files/layout/exdf.h"
#include "files/layout/peak_lists.h"
#include "files/layout/plain_frames.h"
#include "files/whole_file.h"

namespace trainline {
namespace {

using hdf5::checked;
using hdf5::Handle;
using hdf5::set_attribute;
using Vector = Panel::Vector;
using FrameId = ModuleFile::FrameId;

constexpr std::string_view kDetectorPath = "/entry/instrument/detector";
constexpr const char* kDistancePath = "/entry/instrument/detector/transformations/distance";

Vector scaled(const Vector& v, double by) { return {v[0] * by, v[1] * by, v[2] * by}; }
Vector sum(const Vector& a, const Vector& b) { return {a[0] + b[0], a[1] + b[1], a[2] + b[2]}; }
Vector difference(const Vector& a, const Vector& b) { return sum(a, scaled(b, -1)); }
double length(const Vector& v) { return std::hypot(v[0], v[1], v[2]); }
Vector unit(const Vector& v) { return scaled(v, 1 / length(v)); }

// DIALS refuses a panel whose axes are not at a right angle, and a refined one's seldom are. Both
// are turned alike, about the panel's middle.
Panel squared(Panel panel) {
  const double rows = panel.area.rows / 2.0, cols = panel.area.cols / 2.0;
  const Vector middle = panel.at(rows, cols);
  const Vector between = unit(sum(unit(panel.col_step), unit(panel.row_step)));
  const Vector across = unit(difference(unit(panel.col_step), unit(panel.row_step)));
  panel.col_step = scaled(unit(sum(between, across)), length(panel.col_step));
  panel.row_step = scaled(unit(difference(between, across)), length(panel.row_step));
  panel.corner = sum(panel.corner, difference(middle, panel.at(rows, cols)));
  return panel;
}

std::vector<FrameId> frames_of_any(std::span<const ModuleFile> files) {
  std::vector<FrameId> frames;
  for (const ModuleFile& file : files) {
    const auto known = std::ssize(frames);
    std::ranges::copy_if(file.frames, std::back_inserter(frames), [&](const FrameId& frame) {
      return !std::binary_search(frames.begin(), frames.begin() + known, frame);
    });
    std::inplace_merge(frames.begin(), frames.begin() + known, frames.end());
  }
  return frames;
}

Handle group(hid_t parent, const std::string& name, const char* nexus_class) {
  Handle made = hdf5::create_group(parent, name);
  set_attribute(made, "NX_class", nexus_class);
  return made;
}

Handle field(hid_t parent, const char* name, hid_t type, const void* value) {
  Handle dataset = hdf5::create_dataset(parent, name, type, {}, hdf5::timeless(H5P_DATASET_CREATE));
  checked(H5Dwrite(dataset, type, H5S_ALL, H5S_ALL, H5P_DEFAULT, value));
  return dataset;
}

Handle text(hid_t parent, const char* name, const std::string& value) {
  const Handle type(H5Tcopy(H5T_C_S1));
  checked(H5Tset_size(type, value.size() + 1));
  checked(H5Tset_cset(type, H5T_CSET_UTF8));
  return field(parent, name, type, value.c_str());
}

Handle number(hid_t parent, const char* name, double value, const char* units) {
  Handle dataset = field(parent, name, H5T_IEEE_F64LE, &value);
  set_attribute(dataset, "units", units);
  return dataset;
}

void set_vector(hid_t object, const char* name, const Vector& vector) {
  const hsize_t size = vector.size();
  const Handle attribute(H5Acreate2(object, name, H5T_IEEE_F64LE,
                                    Handle(H5Screate_simple(1, &size, nullptr)), H5P_DEFAULT,
                                    H5P_DEFAULT));
  checked(H5Awrite(attribute, H5T_IEEE_F64LE, vector.data()));
}

void translation(hid_t parent, const char* name, double mm, const Vector& direction,
                 const std::string& depends_on, const Vector& offset_mm = {}) {
  const Handle dataset = number(parent, name, mm, "mm");
  set_attribute(dataset, "transformation_type", "translation");
  set_attribute(dataset, "depends_on", depends_on.c_str());
  set_vector(dataset, "vector", direction);
  set_vector(dataset, "offset", offset_mm);
  set_attribute(dataset, "offset_units", "mm");
}

std::string iso_time(WallTime time) {
  return fmt::format("{:%FT%T}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(
                                      std::chrono::floor<std::chrono::seconds>(time))));
}

// A virtual dataset of (frames, modules * rows, cols), which reads from the modules' files.
void write_frames(hid_t data, const RunSettings& run, std::span<const ModuleFile> files,
                  const std::vector<FrameId>& frames, const ValueMeaning& values) {
  const Shape& shape = run.shape;
  const hsize_t extent[] = {frames.size(), hsize_t{shape.modules} * shape.rows, shape.cols};
  const Handle properties = hdf5::timeless(H5P_DATASET_CREATE);
  checked(H5Pset_fill_value(properties, H5T_NATIVE_INT64, &values.fill));
  const Handle here(H5Screate_simple(3, extent, nullptr));
  for (const ModuleFile& file : files) {
    const hsize_t its_extent[] = {file.frames.size(), shape.rows, shape.cols};
    const Handle there(H5Screate_simple(3, its_extent, nullptr));
    // One mapping for each stretch of frames in which the module misses none.
    for (auto first = file.frames.begin(); first != file.frames.end();) {
      const auto place = std::ranges::lower_bound(frames, *first);
      const auto end = std::mismatch(first, file.frames.end(), place).first;
      const hsize_t count[] = {static_cast<hsize_t>(end - first), shape.rows, shape.cols};
      const hsize_t from[] = {static_cast<hsize_t>(first - file.frames.begin()), 0, 0};
      const hsize_t to[] = {static_cast<hsize_t>(place - frames.begin()),
                            hsize_t{file.key.part.index} * shape.rows, 0};
      checked(H5Sselect_hyperslab(there, H5S_SELECT_SET, from, nullptr, count, nullptr));
      checked(H5Sselect_hyperslab(here, H5S_SELECT_SET, to, nullptr, count, nullptr));
      checked(H5Pset_virtual(properties, here, file.path.filename().c_str(),
                             (image_path(run.detector_name, file.key.part.index) + "data").c_str(),
                             there));
      first = end;
    }
  }
  const hid_t type =
      hdf5_type_of(run.processing == Processing::offset ? PixelType::int16 : shape.pixel);
  hdf5::create_dataset(data, "data", type, extent, properties).close();
  set_attribute(data, "signal", "data");
  const double photons_per_value = 1 / values.per_photon;
  field(data, "data_scale_factor", H5T_IEEE_F64LE, &photons_per_value);

  std::vector<std::uint64_t> trains, pulses;
  for (const auto& [train, pulse] : frames) {
    trains.push_back(train);
    pulses.push_back(pulse);
  }
  hdf5::write_array(data, "trainId", trains);
  hdf5::write_array(data, "pulseId", pulses);
}

// Each chip hangs from its module, and each module from the detector, so that DIALS can refine
// them level by level. NXmx calls a chip a module too.
void write_panels(hid_t detector, const Shape& shape, const Geometry& geometry) {
  const Handle transformations = group(detector, "transformations", "NXtransformations");
  translation(transformations, "distance", geometry.distance_mm, {0, 0, 1}, ".");
  const double pixel = geometry.pixel_mm;
  const std::vector<Panel> panels = panels_of(geometry, shape);
  Vector module_corner{};
  for (const Panel& exact : panels) {
    const Panel panel = squared(exact);
    const std::string module = fmt::format("module{:02}", panel.module);
    if (panel.chip == 0) {
      module_corner = panel.corner;
      translation(transformations, module.c_str(), 0, {1, 0, 0}, kDistancePath,
                  scaled(module_corner, pixel));
    }
    const std::string name =
        panels.size() == shape.modules ? module : fmt::format("{}_chip{:02}", module, panel.chip);
    const Handle chip = group(detector, name, "NXdetector_module");
    const ChipArea& area = panel.area;
    hdf5::write_array(chip, "data_origin",
                      std::array{panel.module * shape.rows + area.row, area.col});
    hdf5::write_array(chip, "data_size", std::array{area.rows, area.cols});
    translation(chip, "module_offset", 0, {1, 0, 0},
                fmt::format("{}/transformations/{}", kDetectorPath, module),
                scaled(difference(panel.corner, module_corner), pixel));
    const std::string offset = fmt::format("{}/{}/module_offset", kDetectorPath, name);
    translation(chip, "fast_pixel_direction", pixel * length(exact.col_step), unit(panel.col_step),
                offset);
    translation(chip, "slow_pixel_direction", pixel * length(exact.row_step), unit(panel.row_step),
                offset);
  }
}

void write_detector(hid_t instrument, const RunSettings& run, const Geometry& geometry,
                    const ValueMeaning& values) {
  const Handle detector = group(instrument, "detector", "NXdetector");
  text(detector, "description", run.detector_name);
  text(detector, "depends_on", kDistancePath);
  const bool knows_material = run.series && !run.series->sensor_material.empty();
  text(detector, "sensor_material", knows_material ? run.series->sensor_material : "Si");
  number(detector, "sensor_thickness", geometry.sensor_mm, "mm");
  number(detector, "x_pixel_size", geometry.pixel_mm, "mm");
  number(detector, "y_pixel_size", geometry.pixel_mm, "mm");
  number(detector, "distance", geometry.distance_mm, "mm");
  // DIALS takes no wider ones.
  const auto lowest = static_cast<std::int32_t>(values.lowest);
  const auto highest = static_cast<std::int32_t>(std::min<std::int64_t>(values.highest, INT32_MAX));
  field(detector, "underload_value", H5T_STD_I32LE, &lowest);
  field(detector, "saturation_value", H5T_STD_I32LE, &highest);
  // DIALS refuses uint32 without it. With a lower depth, it would mask the highest valid count.
  if (const std::int32_t bits = 32; run.shape.pixel == PixelType::uint32) {
    field(detector, "bit_depth_readout", H5T_STD_I32LE, &bits);
  }
  write_panels(detector, run.shape, geometry);
  hdf5::write_shaped(detector, "pixel_mask", values.mask,
                     {hsize_t{run.shape.modules} * run.shape.rows, run.shape.cols});
}

void write_entry(hid_t file, RunId id, const RunSettings& run, std::span<const ModuleFile> files,
                 const ValueMeaning& values) {
  const std::vector<FrameId> frames = frames_of_any(files);
  const Geometry& geometry = run.geometry.value();
  const Handle entry = group(file, "entry", "NXentry");
  text(entry, "definition", "NXmx");
  text(entry, "title", fmt::format("run {}", run_number(id)));
  text(entry, "start_time", iso_time(run.beat.trigger_of(TrainId{frames.front().first})));
  text(entry, "end_time_estimated",
       iso_time(run.beat.trigger_of(TrainId{frames.back().first} + 1)));
  write_frames(group(entry, "data", "NXdata"), run, files, frames, values);
  if (run.keep == Keep::spots) {
    write_peak_lists(group(file, kPeakListPath, "NXcollection"), run, files, frames,
                     values.per_photon);
  }

  const Handle sample = group(entry, "sample", "NXsample");
  text(sample, "name", run.labels.sample.empty() ? "unknown" : run.labels.sample);
  text(sample, "depends_on", ".");
  text(group(entry, "source", "NXsource"), "name", "unknown");
  const Handle instrument = group(entry, "instrument", "NXinstrument");
  const std::string name = run.detector_name.substr(0, run.detector_name.find('_'));
  set_attribute(text(instrument, "name", name), "short_name", name.c_str());
  number(group(instrument, "beam", "NXbeam"), "incident_wavelength", geometry.wavelength_angstrom,
         "angstrom");
  write_detector(instrument, run, geometry, values);
}

}  // namespace

std::filesystem::path write_nxmx_master(const std::filesystem::path& path, RunId id,
                                        const RunSettings& run, std::span<const ModuleFile> files,
                                        const ValueMeaning& values) {
  return write_hdf5_file(path, [&](hid_t file) { write_entry(file, id, run, files, values); });
}

}  // namespace trainline
