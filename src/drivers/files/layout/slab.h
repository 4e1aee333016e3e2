#pragma once

#include <hdf5.h>

#include <string>
#include <vector>

#include "files/hdf5.h"

namespace trainline {

// Some consecutive rows of a table that is written a part at a time, from its first row on.
// Hold hdf5::lock().
struct Slab {
  hsize_t first = 0;
  hsize_t total = 0;  // Of the whole table.

  // With a `width`, the dataset has a second axis.
  template <class Values>
  void write(hid_t group, const char* name, const Values& values, hsize_t width = 0) const {
    write(group, name, hdf5::type_of<typename Values::value_type>(), values.data(), values.size(),
          width);
  }
  // Of variable length, so that readers can join them with those of other files.
  void write_texts(hid_t group, const char* name, const std::vector<std::string>& texts) const;

 private:
  void write(hid_t group, const char* name, hid_t type, const void* values, hsize_t count,
             hsize_t width) const;
};

}  // namespace trainline
