#include "files/layout/jungfrau_source.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "files/hdf5.h"
#include "files/layout/exdf.h"
#include "files/layout/exdf_index.h"
#include "processing/calibration/constants.h"
#include "processing/calibration/jungfrau.h"

namespace trainline {
namespace {

using hdf5::checked;
using hdf5::Handle;

constexpr std::uint8_t kNoCell = 255;  // As EXtra-data has it.

// EXtra-data knows a JUNGFRAU by how its name ends.
std::string recognisable(std::string_view detector) {
  constexpr std::string_view kEnds[] = {"_JNGFR", "_JF1M", "_JF4M", "_JUNGF", "_JF", "_JF500K"};
  const bool is_numbered = detector.substr(0, detector.size() - 1).ends_with("_JF500K") &&
                           std::isdigit(detector.back()) != 0;
  const auto ends_it = [&](std::string_view end) { return detector.ends_with(end); };
  return std::string(detector) +
         (is_numbered || std::ranges::any_of(kEnds, ends_it) ? "" : "_JNGFR");
}

}  // namespace

JungfrauSource::JungfrauSource(const RunSettings& run, unsigned module,
                               std::span<const std::uint64_t> trains,
                               std::span<const std::uint64_t> counts,
                               std::span<const std::uint64_t> positions,
                               std::span<const std::uint16_t> cells)
    : name(fmt::format("{}/DET/JNGFR{:02}:daqOutput/data", recognisable(run.detector_name),
                       module + 1)),
      run_(run),
      module_(module),
      frames_(positions.size()) {
  const hsize_t places = run.frames();
  hsize_t frame = 0;
  for (std::size_t train = 0; train < trains.size(); ++train) {
    const hsize_t entry = trains_.size();
    first.push_back(entry);
    count.push_back(counts[train] == 0 ? 0 : 1);
    if (counts[train] == 0) continue;
    trains_.push_back(trains[train]);
    cells_.resize(cells_.size() + places, kNoCell);
    for (const hsize_t end = frame + counts[train]; frame < end; ++frame) {
      cells_.at(entry * places + positions[frame]) = std::min<unsigned>(cells[frame], kNoCell);
      Stretch* const last = stretches_.empty() ? nullptr : &stretches_.back();
      if (last != nullptr && last->entry == entry &&
          last->position + last->positions == positions[frame]) {
        ++last->positions;
      } else {
        stretches_.push_back({frame, entry, positions[frame]});
      }
    }
  }
}

void JungfrauSource::write(hid_t file) const {
  const Handle data = hdf5::create_group(file, "INSTRUMENT/" + name);
  hdf5::write_array(data, "trainId", trains_);
  hdf5::write_shaped(data, "memoryCell", cells_, {trains_.size(), run_.frames()});
  // EXtra-data takes floats for corrected data, and puts NaN in their masked pixels.
  const bool is_raw = run_.processing == Processing::raw;
  write_view(data, "adc", "data", is_raw ? H5T_STD_U16LE : H5T_IEEE_F32LE, is_raw ? 0 : NAN);
  write_view(data, "mask", "mask", H5T_STD_U32LE, kOutOfRange);
  if (run_.processing != Processing::photons) {
    write_view(data, "gain", "gain", H5T_STD_U8LE, jungfrau::kNoStage);
  }
}

void JungfrauSource::write_view(hid_t data, const char* key, const char* image_key, hid_t type,
                                double fill) const {
  const Shape& shape = run_.shape;
  const hsize_t extent[] = {trains_.size(), run_.frames(), shape.rows, shape.cols};
  const hsize_t its_extent[] = {frames_, shape.rows, shape.cols};
  const Handle here(H5Screate_simple(4, extent, nullptr));
  const Handle there(H5Screate_simple(3, its_extent, nullptr));
  const Handle properties = hdf5::timeless(H5P_DATASET_CREATE);
  checked(H5Pset_fill_value(properties, H5T_NATIVE_DOUBLE, &fill));
  const std::string source = image_path(run_.detector_name, module_) + image_key;
  for (const Stretch& stretch : stretches_) {
    const hsize_t to[] = {stretch.entry, stretch.position, 0, 0};
    const hsize_t size[] = {1, stretch.positions, shape.rows, shape.cols};
    const hsize_t from[] = {stretch.frame, 0, 0};
    checked(H5Sselect_hyperslab(here, H5S_SELECT_SET, to, nullptr, size, nullptr));
    checked(H5Sselect_hyperslab(there, H5S_SELECT_SET, from, nullptr, size + 1, nullptr));
    checked(H5Pset_virtual(properties, here, ".", source.c_str(), there));
  }
  create_view(data, key, type, extent, properties);
}

}  // namespace trainline
