#include <cstring>
#include <numeric>

#include "files/layout/overlay_file.h"
#include "files/store/records.h"
#include "fixture.h"

namespace trainline::test {
namespace {

using OverlayTest = ShelfTest;

// A page of the index lists 1,024 chunks, and eight pages share a byte of its bitmap.
TEST_F(OverlayTest, LibraryFindsEveryChunkHoweverManyPagesTheIndexHas) {
  fs::create_directories(folder);
  const auto lock = hdf5::lock();
  for (const bool is_filtered : {false, true}) {
    for (const hsize_t count : {1, 2, 3, 1023, 1024, 1025, 2048, 8192, 8193}) {
      std::vector<std::uint32_t> log(count);
      std::iota(log.rbegin(), log.rend(), 1000);
      const std::uint64_t log_end = kLogStart + page_ceil(4 * count);
      OverlayFile file(log_end);
      const hdf5::Handle properties = hdf5::timeless(H5P_DATASET_CREATE);
      const hsize_t one = 1;
      H5Pset_chunk(properties, 1, &one);
      if (is_filtered) H5Pset_shuffle(properties);  // It leaves a single value as it is.
      for (const char* name : {"first", "second"}) {
        const hdf5::Handle dataset =
            hdf5::create_dataset(file.root(), name, H5T_STD_U32LE, std::vector{count}, properties);
        for (hsize_t at = 0; at < count; ++at) {
          file.adopt_chunk(dataset, {&at, 1}, kLogStart + 4 * (count - 1 - at), 4);
        }
      }
      const Hdf5Overlay overlay = file.finish();
      std::string bytes(log_end + overlay.metadata.size(), '\0');
      std::memcpy(bytes.data(), overlay.superblock.data(), overlay.superblock.size());
      std::memcpy(&bytes[kLogStart], log.data(), 4 * count);
      std::memcpy(&bytes[log_end], overlay.metadata.data(), overlay.metadata.size());
      overwrite(h5, bytes);

      const hdf5::Handle opened = hdf5::open_to_read(h5);
      for (const char* name : {"first", "second"}) {
        const hdf5::Handle dataset(H5Dopen2(opened, name, H5P_DEFAULT));
        std::vector<std::uint32_t> read(count);
        ASSERT_GE(H5Dread(dataset, H5T_STD_U32LE, H5S_ALL, H5S_ALL, H5P_DEFAULT, read.data()), 0);
        EXPECT_TRUE(std::equal(read.begin(), read.end(), log.rbegin())) << count;
      }
    }
  }
}

}  // namespace
}  // namespace trainline::test
