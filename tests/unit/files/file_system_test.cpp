#include "files/file_system.h"

#include <fmt/core.h>

#include "fixture.h"

namespace trainline::test {
namespace {

// The table is made up. The folders are real ones that, like datasets, have no block device.
TEST(FileSystem, IsOneForAllDatasetsOfAZfsPool) {
  const TempFolder temp;
  const fs::path table = temp.path / "mounts";
  const auto are_one = [&](const char* one, const char* other) {
    std::ofstream(table) << fmt::format("{} /proc zfs rw 0 0\n{} /sys zfs rw 0 0\n", one, other)
                         << "/dev/sda1 / ext4 rw 0 0\n";
    return file_system_of("/proc/sys", table.c_str()) == file_system_of("/sys", table.c_str());
  };
  EXPECT_TRUE(are_one("tank/a", "tank/b/c"));
  EXPECT_TRUE(are_one("tank", "tank/b"));
  EXPECT_FALSE(are_one("tank/a", "tank2/a"));
}

}  // namespace
}  // namespace trainline::test
