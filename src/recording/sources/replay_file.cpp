#include "sources/replay_file.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <hdf5.h>
#include <unistd.h>

#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <cerrno>
#include <stdexcept>
#include <system_error>
#include <vector>

#include "base/check.h"

namespace trainline {
namespace {

// Null if the call that returned `id` failed.
std::shared_ptr<const hid_t> own(hid_t id) {
  if (id < 0) return nullptr;
  return {new hid_t(id), [](const hid_t* owned) {
            H5Idec_ref(*owned);
            delete owned;
          }};
}

// The root cause of the last call's failure.
std::string hdf5_error() {
  std::string cause;
  const auto innermost = [](unsigned depth, const H5E_error2_t* error, void* out) -> herr_t {
    if (depth == 0) *static_cast<std::string*>(out) = error->desc;
    return 0;
  };
  H5Ewalk2(H5E_DEFAULT, H5E_WALK_UPWARD, innermost, &cause);
  return cause;
}

std::string type_name(hid_t type) {
  const std::size_t bits = 8 * H5Tget_size(type);
  switch (H5Tget_class(type)) {
    case H5T_INTEGER:
      return fmt::format("{}int{}", H5Tget_sign(type) == H5T_SGN_NONE ? "u" : "", bits);
    case H5T_FLOAT:
      return fmt::format("float{}", bits);
    default:
      return "non-numeric";
  }
}

}  // namespace

ReplayFile::ReplayFile(const DetectorConfig& detector, unsigned module)
    : shape_(detector.shape),
      path_(boost::replace_all_copy(detector.replay_file, "{module}", std::to_string(module))),
      name_(detector.replay_dataset) {
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  open();
  check_type();
  check_shape();
  check_filters();
}

void ReplayFile::open() {
  if (access(path_.c_str(), R_OK) != 0) refuse_file(std::generic_category().message(errno));
  if (!std::filesystem::is_regular_file(path_)) refuse_file("it is not a file");
  const Handle file = own(H5Fopen(path_.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT));
  if (!file) refuse_file(fmt::format("it cannot be opened as HDF5 ({})", hdf5_error()));
  dataset_ = own(H5Oopen(*file, name_.c_str(), H5P_DEFAULT));  // Keeps the file open.
  if (!dataset_) refuse_dataset("there is no such dataset");
  if (H5Iget_type(*dataset_) != H5I_DATASET) refuse_dataset("it is not a dataset");
}

void ReplayFile::check_type() const {
  const std::string type = type_name(*own(H5Dget_type(*dataset_)));
  if (type != "uint16") refuse_dataset(fmt::format("its type is {}, but must be uint16", type));
}

void ReplayFile::check_shape() {
  const Handle space = own(H5Dget_space(*dataset_));
  std::vector<hsize_t> sizes(H5Sget_simple_extent_ndims(*space));
  H5Sget_simple_extent_dims(*space, sizes.data(), nullptr);
  if (sizes.size() != 3 || sizes[1] != shape_.rows || sizes[2] != shape_.cols) {
    refuse_dataset(fmt::format(
        "its shape is ({}), but detector.rows and detector.cols call for (images, {}, {})",
        fmt::join(sizes, ", "), shape_.rows, shape_.cols));
  }
  images_ = sizes[0];
  if (images_ < shape_.frames) {
    refuse_dataset(fmt::format("it has {} images, fewer than detector.frames_per_train = {}",
                               images_, shape_.frames));
  }
  if (images_ % shape_.frames != 0) {
    refuse_dataset(fmt::format("it has {} images, not a multiple of detector.frames_per_train = {}",
                               images_, shape_.frames));
  }
  const std::size_t memory = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  if (images_ > memory / 2 / shape_.frame_bytes()) {
    refuse_dataset(fmt::format(
        "replay keeps its {} images in memory, and they exceed half of this machine's {:.1f} GB",
        images_, static_cast<double>(memory) / 1e9));
  }
}

void ReplayFile::check_filters() const {
  const Handle properties = own(H5Dget_create_plist(*dataset_));
  for (int i = 0; i < H5Pget_nfilters(*properties); ++i) {
    std::array<char, 64> name{};
    const H5Z_filter_t filter = H5Pget_filter2(*properties, i, nullptr, nullptr, nullptr,
                                               name.size(), name.data(), nullptr);
    if (H5Zfilter_avail(filter) <= 0) {
      refuse_dataset(fmt::format(
          "it is compressed with filter {} ({}), which is not installed; save it with gzip or "
          "without compression",
          filter, name.data()));
    }
  }
}

void ReplayFile::read(std::span<std::byte> images) const {
  check(images.size() == bytes(), "the buffer fits the dataset");
  if (H5Dread(*dataset_, H5T_NATIVE_UINT16, H5S_ALL, H5S_ALL, H5P_DEFAULT, images.data()) < 0) {
    refuse_dataset(fmt::format("it cannot be read ({})", hdf5_error()));
  }
}

void ReplayFile::refuse_file(std::string_view cause) const {
  throw std::runtime_error(fmt::format("detector.replay_file: {}: {}", path_, cause));
}

void ReplayFile::refuse_dataset(std::string_view cause) const {
  throw std::runtime_error(
      fmt::format("detector.replay_dataset: \"{}\" in {}: {}", name_, path_, cause));
}

}  // namespace trainline
