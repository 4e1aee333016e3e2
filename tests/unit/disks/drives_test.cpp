#include "disks/drives.h"

#include <sys/sysmacros.h>

#include "../files/fixture.h"

namespace trainline::test {
namespace {

TEST(Drives, AreSharedByTheirPartitionsAndByVolumesMadeOfThose) {
  const TempFolder sys;
  const fs::path blocks = sys.path / "block";
  fs::create_directory(blocks);
  const auto add = [&](const char* number, const fs::path& name) {
    fs::create_directories(sys.path / name / "slaves");
    fs::create_directory_symlink(sys.path / name, blocks / number);
    if (name.has_parent_path()) std::ofstream(sys.path / name / "partition") << 1;
  };
  add("8:1", "sda/sda1");
  add("8:2", "sda/sda2");
  add("8:17", "sdb/sdb1");
  add("8:32", "sdc");
  add("253:0", "dm-0");
  fs::create_directory_symlink(sys.path / "sda/sda2", sys.path / "dm-0/slaves/sda2");
  fs::create_directory_symlink(sys.path / "sdc", sys.path / "dm-0/slaves/sdc");

  EXPECT_TRUE(share_a_drive(makedev(8, 1), makedev(8, 2), blocks));
  EXPECT_FALSE(share_a_drive(makedev(8, 1), makedev(8, 17), blocks));
  EXPECT_TRUE(share_a_drive(makedev(8, 1), makedev(253, 0), blocks));
  EXPECT_TRUE(share_a_drive(makedev(253, 0), makedev(8, 32), blocks));
  EXPECT_FALSE(share_a_drive(makedev(253, 0), makedev(8, 17), blocks));
  EXPECT_FALSE(share_a_drive(makedev(0, 40), makedev(0, 41), blocks));
  EXPECT_TRUE(share_a_drive(makedev(0, 40), makedev(0, 40), blocks));
}

}  // namespace
}  // namespace trainline::test
