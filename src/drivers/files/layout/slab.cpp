#include "files/layout/slab.h"

#include <algorithm>
#include <array>
#include <span>

namespace trainline {

void Slab::write(hid_t group, const char* name, hid_t type, const void* values, hsize_t count,
                 hsize_t width) const {
  const std::size_t axes = width == 0 ? 1 : 2;
  const std::array<hsize_t, 2> shape{total, width};
  hdf5::Handle dataset = first == 0
                             ? hdf5::create_dataset(group, name, type, std::span(shape).first(axes),
                                                    hdf5::timeless(H5P_DATASET_CREATE))
                             : hdf5::Handle(H5Dopen2(group, name, H5P_DEFAULT));
  if (count != 0) {
    const std::array<hsize_t, 2> start{first, 0};
    const std::array<hsize_t, 2> size{count / std::max<hsize_t>(width, 1), width};
    const hdf5::Handle in_file(H5Dget_space(dataset));
    hdf5::checked(
        H5Sselect_hyperslab(in_file, H5S_SELECT_SET, start.data(), nullptr, size.data(), nullptr));
    const hdf5::Handle in_memory(H5Screate_simple(static_cast<int>(axes), size.data(), nullptr));
    hdf5::checked(H5Dwrite(dataset, type, in_memory, in_file, H5P_DEFAULT, values));
  }
  dataset.close();
}

void Slab::write_texts(hid_t group, const char* name, const std::vector<std::string>& texts) const {
  std::vector<const char*> starts;
  starts.reserve(texts.size());
  for (const std::string& text : texts) starts.push_back(text.c_str());
  const hdf5::Handle type(H5Tcopy(H5T_C_S1));
  hdf5::checked(H5Tset_size(type, H5T_VARIABLE));
  hdf5::checked(H5Tset_cset(type, H5T_CSET_UTF8));
  write(group, name, type, static_cast<const void*>(starts.data()), starts.size(), 0);
}

}  // namespace trainline
