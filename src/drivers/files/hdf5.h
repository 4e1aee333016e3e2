#pragma once

#include <hdf5.h>

#include <cstdint>
#include <filesystem>
#include <mutex>
#include <span>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

// The little of libhdf5 that the files need, with ownership and exceptions.
namespace trainline::hdf5 {

// Hold this around every use of libhdf5, and until its handles are closed.
[[nodiscard]] std::unique_lock<std::mutex> lock();

// Throws libhdf5's last error if `result` is negative.
hid_t checked(hid_t result);

class Handle {
 public:
  explicit Handle(hid_t id) : id_(checked(id)) {}
  Handle(Handle&& other) noexcept : id_(std::exchange(other.id_, H5I_INVALID_HID)) {}
  Handle& operator=(Handle&&) = delete;
  ~Handle() {
    if (id_ != H5I_INVALID_HID) H5Idec_ref(id_);
    // Closing a file whose filter is absent succeeds, and yet leaves an error. If its thread ends
    // with that, libhdf5 complains as the program exits.
    H5Eclear2(H5E_DEFAULT);
  }
  // Unlike the destructor, reports what could not be written.
  void close() { checked(H5Idec_ref(std::exchange(id_, H5I_INVALID_HID))); }
  operator hid_t() const { return id_; }  // NOLINT(google-explicit-constructor)

 private:
  hid_t id_;
};

template <class T>
hid_t type_of() {
  if constexpr (std::is_same_v<T, std::uint8_t>) {
    return H5T_STD_U8LE;
  } else if constexpr (std::is_same_v<T, std::uint16_t>) {
    return H5T_STD_U16LE;
  } else if constexpr (std::is_same_v<T, std::int32_t>) {
    return H5T_STD_I32LE;
  } else if constexpr (std::is_same_v<T, std::uint32_t>) {
    return H5T_STD_U32LE;
  } else if constexpr (std::is_same_v<T, float>) {
    return H5T_IEEE_F32LE;
  } else if constexpr (std::is_same_v<T, double>) {
    return H5T_IEEE_F64LE;
  } else {
    static_assert(std::is_same_v<T, std::uint64_t>);
    return H5T_STD_U64LE;
  }
}

// Takes no lock on the file, which some file systems refuse.
Handle open_to_read(const std::filesystem::path& path);
std::vector<hsize_t> extent_of(hid_t dataset);
template <class T>
std::vector<T> read_all(hid_t file, const std::string& path) {
  const Handle dataset(H5Dopen2(file, path.c_str(), H5P_DEFAULT));
  std::vector<T> values(checked(H5Sget_simple_extent_npoints(Handle(H5Dget_space(dataset)))));
  if (values.empty()) return values;
  checked(H5Dread(dataset, hdf5::type_of<T>(), H5S_ALL, H5S_ALL, H5P_DEFAULT, values.data()));
  return values;
}
// All that a dataset has at one index of its first axis, there and in memory.
struct Row {
  Handle in_file;
  Handle in_memory;
  hsize_t size = 0;
};
Row row_of(hid_t dataset, hsize_t index);
template <class T>
std::vector<T> read_row(hid_t dataset, hsize_t index) {
  const Row row = row_of(dataset, index);
  std::vector<T> values(row.size);
  checked(H5Dread(dataset, type_of<T>(), row.in_memory, row.in_file, H5P_DEFAULT, values.data()));
  return values;
}
// Those that write_texts wrote.
std::vector<std::string> read_texts(hid_t file, const std::string& path);
// All but the last part of the path must exist.
inline bool has(hid_t file, const std::string& path) {
  return checked(H5Lexists(file, path.c_str(), H5P_DEFAULT)) != 0;
}
double number_attribute(hid_t object, const char* name);
// One that set_attribute wrote.
std::string text_attribute(hid_t object, const char* name);

// Creation properties without timestamps, so that the same data gives the same bytes.
Handle timeless(hid_t property_class);

// Opens those parts of the path that exist.
Handle create_group(hid_t parent, const std::string& path);
Handle create_dataset(hid_t group, const char* name, hid_t type, std::span<const hsize_t> shape,
                      hid_t properties);

void write_array(hid_t group, const char* name, hid_t type, const void* values, hsize_t count);
template <class Values>
void write_array(hid_t group, const char* name, const Values& values) {
  write_array(group, name, type_of<typename Values::value_type>(), values.data(), values.size());
}
template <class T>
void write_shaped(hid_t group, const char* name, const std::vector<T>& values,
                  const std::vector<hsize_t>& shape) {
  Handle dataset = create_dataset(group, name, type_of<T>(), shape, timeless(H5P_DATASET_CREATE));
  checked(H5Dwrite(dataset, type_of<T>(), H5S_ALL, H5S_ALL, H5P_DEFAULT, values.data()));
  dataset.close();
}
// Of fixed length.
void write_texts(hid_t group, const char* name, const std::vector<std::string>& texts,
                 H5T_cset_t characters = H5T_CSET_ASCII);

void set_attribute(hid_t object, const char* name, std::uint32_t value);
void set_attribute(hid_t object, const char* name, double value);
void set_attribute(hid_t object, const char* name, const char* text);

}  // namespace trainline::hdf5
