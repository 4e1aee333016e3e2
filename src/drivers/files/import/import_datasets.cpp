#include "files/import/import_datasets.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <fstream>

namespace trainline {
namespace {

using namespace hdf5_input;

constexpr hsize_t kMostCells = 2700;
constexpr std::size_t kMostModuleBytes = 2'000'000'000;

bool is_psi_plane_count(std::size_t planes) { return planes == 3 || planes == 4 || planes == 6; }

}  // namespace

ImportDataset::ImportDataset(hid_t file, std::string name, const Shape& shape, Form form)
    : name_(std::move(name)), shape_(shape), has_planes_(form != Form::mask) {
  if (H5Lexists(file, name_.c_str(), H5P_DEFAULT) == 0) return;
  about(name_, [&] {
    dataset_ = open_dataset(file, name_);
    check_shape(form);
    if (shape.frame_pixels() * sizeof(float) * cells_ * planes_ > kMostModuleBytes) {
      throw std::runtime_error("it has more than 2 GB for each module");
    }
    check_complete(*dataset_);
  });
}

void ImportDataset::check_shape(Form form) {
  const std::vector<hsize_t> sizes = sizes_of(*dataset_);
  const auto refuse = [&](const std::string& needed) {
    throw std::runtime_error(fmt::format(
        "its shape is ({}), but the detector needs {}{}", fmt::join(sizes, ", "), needed,
        shape_.stages() == 1 && has_planes_ ? "; see also detector.gain_stages" : ""));
  };
  cells_ = 1;
  std::vector<hsize_t> stacked{hsize_t{shape_.modules} * shape_.rows, shape_.cols};
  if (form == Form::psi_planes) {
    const std::string needed = fmt::format("(3, 4 or 6, {})", fmt::join(stacked, ", "));
    planes_ = sizes.empty() ? 0 : sizes[0];
    stacked.insert(stacked.begin(), planes_);
    if (sizes != stacked || !is_psi_plane_count(planes_)) refuse(needed);
  }
  is_stacked_ = sizes == stacked && (form == Form::psi_planes || form == Form::mask);
  if (is_stacked_) return;

  std::vector<hsize_t> leading{shape_.modules};
  if (has_planes_) leading.push_back(planes_ = form == Form::thresholds ? 2 : shape_.stages());
  std::vector<hsize_t> wanted = leading;
  if (sizes.size() == leading.size() + 3) wanted.push_back(cells_ = sizes[leading.size()]);
  wanted.insert(wanted.end(), {shape_.rows, shape_.cols});
  if (sizes == wanted && cells_ <= kMostCells && (cells_ == 1 || cells_ >= shape_.frames)) return;
  refuse(fmt::format("{4}({0}, {1}, {2}), or ({0}, cells, {1}, {2}) with {3} cells or more",
                     fmt::join(leading, ", "), shape_.rows, shape_.cols, shape_.frames,
                     has_planes_ ? "" : fmt::format("({}), ", fmt::join(stacked, ", "))));
}

FloatPlanes ImportDataset::read(unsigned module) const {
  FloatPlanes array{cells_, planes_, shape_.frame_pixels()};
  if (!dataset_) return array;
  array.values.resize(array.pixels * cells_ * planes_);
  // A plane is read at once for all cells, so that no chunk is unpacked for each cell.
  std::vector<float> values(array.pixels * cells_);
  for (unsigned plane = 0; plane < planes_; ++plane) {
    std::vector<hsize_t> start{is_stacked_ ? hsize_t{module} * shape_.rows : module};
    if (has_planes_) start.insert(is_stacked_ ? start.begin() : start.end(), plane);
    about(name_, [&] {
      read_part(*dataset_, start, is_stacked_ ? shape_.rows : 1, H5T_NATIVE_FLOAT, values.data());
    });
    for (unsigned cell = 0; cell < cells_; ++cell) {
      std::copy_n(values.data() + cell * array.pixels, array.pixels, array.at(cell, plane).data());
    }
  }
  return array;
}

FloatPlanes read_binary_planes(const std::filesystem::path& path, const Shape& shape) {
  const std::size_t bytes = std::filesystem::file_size(path);
  const std::size_t plane_bytes = shape.frame_pixels() * sizeof(double);
  if (bytes % plane_bytes != 0 || !is_psi_plane_count(bytes / plane_bytes)) {
    throw std::runtime_error(fmt::format(
        "it is not an HDF5 file, and its {} bytes are not 3, 4 or 6 planes of {} x {} float64 "
        "values, as one module's binary gain file is",
        bytes, shape.rows, shape.cols));
  }
  std::vector<double> values(bytes / sizeof(double));
  std::ifstream file(path, std::ios::binary);
  if (!file.read(reinterpret_cast<char*>(values.data()), static_cast<std::streamsize>(bytes))) {
    throw std::runtime_error("it cannot be read");
  }
  return {1,
          static_cast<unsigned>(bytes / plane_bytes),
          shape.frame_pixels(),
          {values.begin(), values.end()}};
}

}  // namespace trainline
