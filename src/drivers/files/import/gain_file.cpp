#include "files/import/gain_file.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "files/hdf5.h"
#include "input/hdf5_input.h"
#include "processing/calibration/constants.h"

namespace trainline {
namespace {

using namespace hdf5_input;

std::vector<float> read(const ProcessingConfig& processing, const Shape& shape) {
  if (!std::filesystem::is_regular_file(processing.gain_file)) {
    throw std::runtime_error("there is no such file");
  }
  const auto lock = hdf5::lock();
  const auto dataset = open_dataset(*open_file(processing.gain_file), processing.gain_dataset);
  const std::vector<hsize_t> sizes = sizes_of(*dataset);
  if (const std::vector<hsize_t> wanted{shape.modules, shape.rows, shape.cols}; sizes != wanted) {
    throw std::runtime_error(fmt::format("its shape is ({}), but the detector's is ({})",
                                         fmt::join(sizes, ", "), fmt::join(wanted, ", ")));
  }
  std::vector<float> gain(shape.modules * shape.frame_pixels());
  check_complete(*dataset);
  read_part(*dataset, {}, 0, H5T_NATIVE_FLOAT, gain.data());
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
