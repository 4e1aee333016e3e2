#include "files/layout/constants_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "base/crc.h"
#include "files/hdf5.h"
#include "files/names.h"
#include "processing/calibration/constants.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

// `place` lies in constants that are still being put together.
template <class T>
void read_module(hid_t file, const char* name, unsigned module, std::span<const T> place) {
  const hdf5::Handle dataset(H5Dopen2(file, name, H5P_DEFAULT));
  std::vector<hsize_t> extent = hdf5::extent_of(dataset);
  std::vector<hsize_t> corner(extent.size());
  corner.at(0) = module;
  extent.at(0) = 1;
  const hdf5::Handle in_file(H5Dget_space(dataset));
  hdf5::checked(
      H5Sselect_hyperslab(in_file, H5S_SELECT_SET, corner.data(), nullptr, extent.data(), nullptr));
  const hdf5::Handle in_memory(H5Screate_simple(std::ssize(extent), extent.data(), nullptr));
  if (H5Sget_simple_extent_npoints(in_memory) != std::ssize(place)) {
    throw std::runtime_error(fmt::format("the constants' {} is of another detector", name));
  }
  hdf5::checked(H5Dread(dataset, hdf5::type_of<T>(), in_memory, in_file, H5P_DEFAULT,
                        const_cast<T*>(place.data())));
}

// Folders that 0.1.0 fetched have none.
bool has_supplements(hid_t pixels) {
  return hdf5::checked(H5Lexists(pixels, "supplement", H5P_DEFAULT)) != 0;
}

std::vector<std::byte> read_supplement(hid_t pixels, unsigned module) {
  if (!has_supplements(pixels)) return {};
  const std::string name = fmt::format("supplement/{}", module);
  const hdf5::Handle dataset(H5Dopen2(pixels, name.c_str(), H5P_DEFAULT));
  std::vector<std::byte> bytes(
      hdf5::checked(H5Sget_simple_extent_npoints(hdf5::Handle(H5Dget_space(dataset)))));
  if (!bytes.empty()) {
    hdf5::checked(H5Dread(dataset, H5T_STD_U8LE, H5S_ALL, H5S_ALL, H5P_DEFAULT, bytes.data()));
  }
  return bytes;
}

}  // namespace

Shape shape_of_constants(const fs::path& folder, RunId owner) {
  const fs::path calibration = folder / constants_folder_name(owner);
  const auto lock = hdf5::lock();
  const hdf5::Handle file = hdf5::open_to_read(calibration / "offset.h5");
  const auto extent = hdf5::extent_of(hdf5::Handle(H5Dopen2(file, "offset", H5P_DEFAULT)));
  if (extent.size() < 4) throw std::runtime_error("the offsets have too few dimensions");
  const auto size = [&](std::size_t axis) { return static_cast<std::uint32_t>(extent[axis]); };
  Shape shape{size(0), size(1), size(extent.size() - 2), size(extent.size() - 1)};
  const hdf5::Handle pixels = hdf5::open_to_read(calibration / "pixels.h5");
  if (has_supplements(pixels)) {
    const hdf5::Handle group(H5Gopen2(pixels, "supplement", H5P_DEFAULT));
    shape.gain_stages = static_cast<GainStages>(hdf5::number_attribute(group, "gain_stages"));
  }
  return shape;
}

Bytes read_constants(const fs::path& folder, RunId owner, const Shape& shape, unsigned module,
                     std::uint32_t crc) {
  const fs::path calibration = folder / constants_folder_name(owner);
  Bytes constants;
  {
    const auto lock = hdf5::lock();
    const hdf5::Handle pixels = hdf5::open_to_read(calibration / "pixels.h5");
    const std::vector<std::byte> supplement = read_supplement(pixels, module);
    constants = Bytes::allocate(constants_bytes(shape) + supplement.size());
    const auto offsets = offsets_in(shape, constants);
    std::ranges::fill(constants.span().subspan(offsets.size_bytes()), std::byte{});
    std::ranges::copy(supplement, constants.data() + constants_bytes(shape));
    read_module(hdf5::open_to_read(calibration / "offset.h5"), "offset", module, offsets);
    const PixelMaps maps = pixel_maps_in(shape, constants);
    read_module(pixels, "gain", module, maps.gain);
    read_module(pixels, "noise", module, maps.noise);
    read_module(pixels, "mask", module, maps.mask);
  }
  if (crc32c(constants.span()) != crc) {
    throw std::runtime_error(
        fmt::format("the constants of module {} in {} are damaged, or are not this run's", module,
                    calibration.string()));
  }
  return constants;
}

}  // namespace trainline
