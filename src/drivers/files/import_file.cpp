#include "files/import_file.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <optional>

#include "files/hdf5.h"
#include "processing/stage_maps.h"

namespace trainline {
namespace {

using hdf5::checked;
using hdf5::Handle;

constexpr hsize_t kMostCells = 2700;
constexpr double kMostModuleBytes = 2e9;  // A module's constants travel as one piece.

// A dataset of (modules, planes, cells, rows, cols), which may lack its cells. A mask has no
// planes.
class Array {
 public:
  Array(hid_t file, const char* name, const Shape& shape, std::optional<unsigned> planes)
      : name_(name), shape_(shape), planes_(planes) {
    if (checked(H5Lexists(file, name, H5P_DEFAULT)) == 0) return;
    const Handle& dataset = dataset_.emplace(H5Dopen2(file, name, H5P_DEFAULT));
    const Handle space(H5Dget_space(dataset));
    sizes_.resize(checked(H5Sget_simple_extent_ndims(space)));
    H5Sget_simple_extent_dims(space, sizes_.data(), nullptr);

    std::vector<hsize_t> leading{shape.modules};
    if (planes) leading.push_back(*planes);
    std::vector<hsize_t> wanted = leading;
    has_cells_ = sizes_.size() == leading.size() + 3;
    cells_ = has_cells_ ? sizes_[leading.size()] : 1;
    if (has_cells_) wanted.push_back(cells_);
    wanted.insert(wanted.end(), {shape.rows, shape.cols});
    if (sizes_ != wanted || cells_ > kMostCells || (cells_ != 1 && cells_ < shape.frames)) {
      throw std::runtime_error(fmt::format(
          "the shape of {0} is ({1}), but the detector needs ({2}, {3}, {4}), or ({2}, "
          "cells, {3}, {4}) with {5} cells or more{6}",
          name, fmt::join(sizes_, ", "), fmt::join(leading, ", "), shape.rows, shape.cols,
          shape.frames, shape.stages() == 1 && planes ? "; see also detector.gain_stages" : ""));
    }
  }

  void require() const {
    if (!dataset_) throw std::runtime_error(fmt::format("it has no dataset {}", name_));
  }
  [[nodiscard]] double module_bytes() const {
    return 4.0 * static_cast<double>(cells_ * planes_.value_or(1) * shape_.frame_pixels());
  }

  [[nodiscard]] CellPlanes<std::vector<float>> read(unsigned module) const {
    CellPlanes<std::vector<float>> array{static_cast<unsigned>(cells_), planes_.value_or(1),
                                         shape_.frame_pixels()};
    if (!dataset_) return array;
    array.values.resize(array.pixels * array.cells * array.planes);
    // A plane is read at once for all cells, so that no chunk is unpacked for each cell.
    std::vector<float> plane_values(array.pixels * array.cells);
    for (unsigned plane = 0; plane < array.planes; ++plane) {
      std::vector<hsize_t> start(sizes_.size()), counts = sizes_;
      start[0] = module;
      counts[0] = 1;
      if (planes_) start[1] = plane;
      if (planes_) counts[1] = 1;
      const Handle in_file(H5Dget_space(*dataset_));
      checked(H5Sselect_hyperslab(in_file, H5S_SELECT_SET, start.data(), nullptr, counts.data(),
                                  nullptr));
      const Handle in_memory(
          H5Screate_simple(static_cast<int>(counts.size()), counts.data(), nullptr));
      if (H5Dread(*dataset_, H5T_NATIVE_FLOAT, in_memory, in_file, H5P_DEFAULT,
                  plane_values.data()) < 0) {
        throw std::runtime_error(fmt::format("{} cannot be read as numbers", name_));
      }
      for (unsigned cell = 0; cell < array.cells; ++cell) {
        std::copy_n(plane_values.data() + cell * array.pixels, array.pixels,
                    array.at(cell, plane).data());
      }
    }
    return array;
  }

 private:
  const char* name_;
  const Shape& shape_;
  std::optional<unsigned> planes_;
  std::optional<Handle> dataset_;
  std::vector<hsize_t> sizes_;
  bool has_cells_ = false;
  hsize_t cells_ = 0;
};

std::vector<Bytes> read(const Config& config, const std::filesystem::path& path) {
  if (!std::filesystem::is_regular_file(path)) throw std::runtime_error("there is no such file");
  const Shape& shape = config.detector.shape;
  const auto lock = hdf5::lock();
  if (H5Fis_hdf5(path.c_str()) <= 0) throw std::runtime_error("it is not an HDF5 file");
  const Handle file(H5Fopen(path.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT));
  const Array pedestal(file, "/pedestal", shape, shape.stages());
  const Array gain(file, "/gain", shape, shape.stages());
  const Array threshold(file, "/threshold", shape, 2);
  const Array mask(file, "/mask", shape, std::nullopt);
  pedestal.require();
  gain.require();
  if (shape.planes() == 2) threshold.require();
  const double gain_bytes = std::max(gain.module_bytes(), mask.module_bytes() * shape.stages());
  if (pedestal.module_bytes() + gain_bytes + threshold.module_bytes() +
          static_cast<double>(shape.fragment_bytes()) >
      kMostModuleBytes) {
    throw std::runtime_error("a module's constants would take more than 2 GB");
  }

  std::vector<Bytes> modules;
  std::size_t masked = 0;
  for (unsigned module = 0; module < shape.modules; ++module) {
    ImportedArrays arrays{pedestal.read(module), gain.read(module), {}, mask.read(module)};
    if (shape.planes() == 2) arrays.threshold = threshold.read(module);
    const StageConstants constants = constants_from(shape, std::move(arrays));
    masked += std::ranges::count_if(constants.mask, [](std::uint32_t bits) { return bits != 0; });
    modules.push_back(
        encode_constants(shape, constants, config.processing.conversion.adu_per_photon));
  }
  if (masked == shape.modules * shape.frame_pixels()) {
    throw std::runtime_error("every pixel is masked, or has a gain of 0 or a constant of NaN");
  }
  return modules;
}

}  // namespace

std::vector<Bytes> read_import_file(const Config& config, const std::filesystem::path& path) {
  try {
    return read(config, path);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("cannot import {}: {}", path.string(), error.what()));
  }
}

}  // namespace trainline
