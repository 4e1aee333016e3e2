#include "module_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>

#include "base/check.h"
#include "bitshuffle.h"

namespace trainline::peer {
namespace {

// libhdf5 has printed the cause by then.
template <class Result>
Result ok(Result result) {
  check(result >= 0, "a call to libhdf5 or the disk succeeds");
  return result;
}

hid_t create_dataset(const Setup& setup, hid_t file) {
  const Shape& shape = setup.shape();
  const std::array<hsize_t, 3> sizes{setup.trains * shape.frames, shape.rows, shape.cols};
  const std::array<hsize_t, 3> chunk{1, shape.rows, shape.cols};
  // The filter's version, the element's size, the block's, and LZ4.
  const std::array<unsigned, 5> options{0, 5, 2, static_cast<unsigned>(setup.block_pixels), 2};
  const hid_t space = ok(H5Screate_simple(3, sizes.data(), nullptr));
  const hid_t layout = ok(H5Pcreate(H5P_DATASET_CREATE));
  ok(H5Pset_chunk(layout, 3, chunk.data()));
  ok(H5PLset_loading_state(0));  // An installed plugin would rewrite the options.
  ok(H5Pset_filter(layout, Bitshuffle::kFilter, H5Z_FLAG_OPTIONAL, options.size(), options.data()));
  const hid_t dataset =
      ok(H5Dcreate2(file, "data", H5T_STD_I16LE, space, H5P_DEFAULT, layout, H5P_DEFAULT));
  H5Pclose(layout);
  H5Sclose(space);
  return dataset;
}

}  // namespace

ModuleFile::ModuleFile(const Setup& setup, unsigned module, Mode mode) {
  const std::filesystem::path path = setup.data_file(module);
  const hid_t access = ok(H5Pcreate(H5P_FILE_ACCESS));
  ok(H5Pset_libver_bounds(access, H5F_LIBVER_V110, H5F_LIBVER_V110));  // The fastest chunk index.
  if (mode == Mode::create) {
    file_ = ok(H5Fcreate(path.c_str(), H5F_ACC_TRUNC, H5P_DEFAULT, access));
    dataset_ = create_dataset(setup, file_);
  } else {
    file_ = ok(H5Fopen(path.c_str(), H5F_ACC_RDONLY, access));
    dataset_ = ok(H5Dopen2(file_, "data", H5P_DEFAULT));
  }
  void* handle = nullptr;
  ok(H5Fget_vfd_handle(file_, access, &handle));
  descriptor_ = *static_cast<int*>(handle);
  H5Pclose(access);
}

ModuleFile::~ModuleFile() {
  H5Dclose(dataset_);
  H5Fclose(file_);
}

void ModuleFile::write_chunk(std::uint64_t row, std::span<const std::byte> chunk) {
  const std::array<hsize_t, 3> place{row, 0, 0};
  ok(H5Dwrite_chunk(dataset_, H5P_DEFAULT, 0, place.data(), chunk.size(), chunk.data()));
}

std::vector<std::byte> ModuleFile::read_chunk(std::uint64_t row) const {
  const std::array<hsize_t, 3> place{row, 0, 0};
  hsize_t size = 0;
  ok(H5Dget_chunk_storage_size(dataset_, place.data(), &size));
  std::vector<std::byte> chunk(size);
  std::uint32_t skipped_filters = 0;
  ok(H5Dread_chunk(dataset_, H5P_DEFAULT, place.data(), &skipped_filters, chunk.data()));
  return chunk;
}

void ModuleFile::flush() { ok(H5Fflush(file_, H5F_SCOPE_LOCAL)); }

void ModuleFile::sync() const {
  ok(fdatasync(descriptor_));
  // Dropping clean pages now is cheaper than leaving them for the kernel to reclaim.
  posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED);
}

}  // namespace trainline::peer
