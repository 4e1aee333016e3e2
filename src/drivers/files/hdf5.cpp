#include "files/hdf5.h"

#include <algorithm>
#include <stdexcept>

namespace trainline::hdf5 {
namespace {

Handle text_type(std::size_t size) {
  Handle type(H5Tcopy(H5T_C_S1));
  checked(H5Tset_size(type, size));
  return type;
}

void write_attribute(hid_t object, const char* name, hid_t type, const void* value) {
  const Handle space(H5Screate(H5S_SCALAR));
  const Handle attribute(H5Acreate2(object, name, type, space, H5P_DEFAULT, H5P_DEFAULT));
  checked(H5Awrite(attribute, type, value));
}

}  // namespace

std::unique_lock<std::mutex> lock() {
  static std::mutex mutex;
  std::unique_lock held(mutex);
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);  // A setting of each thread.
  return held;
}

hid_t checked(hid_t result) {
  if (result >= 0) return result;
  std::string cause;
  const auto keep_innermost = [](unsigned depth, const H5E_error2_t* error, void* out) {
    if (depth == 0 && error->desc != nullptr) *static_cast<std::string*>(out) = error->desc;
    return herr_t{0};
  };
  H5Ewalk2(H5E_DEFAULT, H5E_WALK_UPWARD, keep_innermost, &cause);
  throw std::runtime_error("HDF5: " + cause);
}

Handle open_to_read(const std::filesystem::path& path) {
  const Handle access(H5Pcreate(H5P_FILE_ACCESS));
  checked(H5Pset_file_locking(access, false, true));
  try {
    return Handle(H5Fopen(path.c_str(), H5F_ACC_RDONLY, access));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error("cannot read " + path.string() + ": " + error.what());
  }
}

std::vector<hsize_t> extent_of(hid_t dataset) {
  const Handle space(H5Dget_space(dataset));
  std::vector<hsize_t> extent(checked(H5Sget_simple_extent_ndims(space)));
  checked(H5Sget_simple_extent_dims(space, extent.data(), nullptr));
  return extent;
}

Row row_of(hid_t dataset, hsize_t index) {
  std::vector<hsize_t> count = extent_of(dataset);
  std::vector<hsize_t> start(count.size());
  start.at(0) = index;
  count.at(0) = 1;
  Row row{Handle(H5Dget_space(dataset)),
          Handle(H5Screate_simple(static_cast<int>(count.size()), count.data(), nullptr))};
  checked(H5Sselect_hyperslab(row.in_file, H5S_SELECT_SET, start.data(), nullptr, count.data(),
                              nullptr));
  row.size = checked(H5Sget_simple_extent_npoints(row.in_memory));
  return row;
}

std::vector<std::string> read_texts(hid_t file, const std::string& path) {
  const Handle dataset(H5Dopen2(file, path.c_str(), H5P_DEFAULT));
  const Handle type(H5Dget_type(dataset));
  const std::size_t size = H5Tget_size(type);
  std::string padded(size * checked(H5Sget_simple_extent_npoints(Handle(H5Dget_space(dataset)))),
                     0);
  checked(H5Dread(dataset, type, H5S_ALL, H5S_ALL, H5P_DEFAULT, padded.data()));
  std::vector<std::string> texts;
  for (std::size_t at = 0; at < padded.size(); at += size) {
    texts.push_back(padded.substr(at, std::min(size, padded.find('\0', at) - at)));
  }
  return texts;
}

double number_attribute(hid_t object, const char* name) {
  const Handle attribute(H5Aopen(object, name, H5P_DEFAULT));
  if (H5Sget_simple_extent_npoints(Handle(H5Aget_space(attribute))) != 1) {
    throw std::runtime_error(std::string("the attribute ") + name + " is not one number");
  }
  double value = 0;
  checked(H5Aread(attribute, H5T_NATIVE_DOUBLE, &value));
  return value;
}

std::string text_attribute(hid_t object, const char* name) {
  char* stored = nullptr;
  checked(H5Aread(Handle(H5Aopen(object, name, H5P_DEFAULT)), text_type(H5T_VARIABLE),
                  static_cast<void*>(&stored)));
  std::string text = stored != nullptr ? stored : "";
  H5free_memory(stored);
  return text;
}

Handle timeless(hid_t property_class) {
  Handle properties(H5Pcreate(property_class));
  checked(H5Pset_obj_track_times(properties, false));
  return properties;
}

Handle create_group(hid_t parent, const std::string& path) {
  const std::size_t slash = path.find('/');
  const std::string name = path.substr(0, slash);
  Handle group(
      checked(H5Lexists(parent, name.c_str(), H5P_DEFAULT)) != 0
          ? H5Gopen2(parent, name.c_str(), H5P_DEFAULT)
          : H5Gcreate2(parent, name.c_str(), H5P_DEFAULT, timeless(H5P_GROUP_CREATE), H5P_DEFAULT));
  if (slash == std::string::npos) return group;
  return create_group(group, path.substr(slash + 1));
}

Handle create_dataset(hid_t group, const char* name, hid_t type, std::span<const hsize_t> shape,
                      hid_t properties) {
  const Handle space(H5Screate_simple(static_cast<int>(shape.size()), shape.data(), nullptr));
  return Handle(H5Dcreate2(group, name, type, space, H5P_DEFAULT, properties, H5P_DEFAULT));
}

void write_array(hid_t group, const char* name, hid_t type, const void* values, hsize_t count) {
  Handle dataset = create_dataset(group, name, type, {&count, 1}, timeless(H5P_DATASET_CREATE));
  if (count > 0) checked(H5Dwrite(dataset, type, H5S_ALL, H5S_ALL, H5P_DEFAULT, values));
  dataset.close();
}

void write_texts(hid_t group, const char* name, const std::vector<std::string>& texts,
                 H5T_cset_t characters) {
  std::size_t size = 1;
  for (const std::string& text : texts) size = std::max(size, text.size() + 1);
  std::string padded(texts.size() * size, '\0');
  for (std::size_t at = 0; at < texts.size(); ++at) texts[at].copy(&padded[at * size], size);
  const Handle type = text_type(size);
  checked(H5Tset_cset(type, characters));
  write_array(group, name, type, padded.data(), texts.size());
}

void set_attribute(hid_t object, const char* name, std::uint32_t value) {
  write_attribute(object, name, type_of<std::uint32_t>(), &value);
}

void set_attribute(hid_t object, const char* name, double value) {
  write_attribute(object, name, type_of<double>(), &value);
}

// h5py gives a variable-length attribute as str, and a fixed-length one as bytes.
void set_attribute(hid_t object, const char* name, const char* text) {
  write_attribute(object, name, text_type(H5T_VARIABLE), static_cast<const void*>(&text));
}

}  // namespace trainline::hdf5
