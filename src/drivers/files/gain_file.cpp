#include "files/gain_file.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "files/hdf5.h"
#include "processing/constants.h"

namespace trainline {
namespace {

std::vector<float> read(const ProcessingConfig& processing, const Shape& shape) {
  if (!std::filesystem::is_regular_file(processing.gain_file)) {
    throw std::runtime_error("there is no such file");
  }
  const auto lock = hdf5::lock();
  const hdf5::Handle file(H5Fopen(processing.gain_file.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT));
  const hdf5::Handle dataset(H5Dopen2(file, processing.gain_dataset.c_str(), H5P_DEFAULT));
  const hdf5::Handle space(H5Dget_space(dataset));
  std::vector<hsize_t> sizes(hdf5::checked(H5Sget_simple_extent_ndims(space)));
  H5Sget_simple_extent_dims(space, sizes.data(), nullptr);
  if (const std::vector<hsize_t> wanted{shape.modules, shape.rows, shape.cols}; sizes != wanted) {
    throw std::runtime_error(fmt::format("its shape is ({}), but the detector's is ({})",
                                         fmt::join(sizes, ", "), fmt::join(wanted, ", ")));
  }
  std::vector<float> gain(shape.modules * shape.frame_pixels());
  hdf5::checked(H5Dread(dataset, H5T_NATIVE_FLOAT, H5S_ALL, H5S_ALL, H5P_DEFAULT, gain.data()));
  if (2 * std::ranges::count_if(gain, is_usable_gain) < std::ssize(gain)) {
    throw std::runtime_error(
        fmt::format("most of its values are not above 0 and at most {}; a relative gain is about 1",
                    kMostGain));
  }
  return gain;
}

}  // namespace

std::vector<float> read_gain_file(const Config& config) {
  const ProcessingConfig& processing = config.processing;
  if (processing.gain_file.empty()) return {};
  try {
    return read(processing, config.detector.shape);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("processing.gain_file: {}, dataset {}: {}",
                                         processing.gain_file.string(), processing.gain_dataset,
                                         error.what()));
  }
}

}  // namespace trainline
