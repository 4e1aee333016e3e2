#include "etcd/member_disk.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace trainline::etcd {
namespace {

namespace fs = std::filesystem;

TEST(MemberDisk, DataWhoseProgressIsUnknownOutlastsEveryLaterMember) {
  const fs::path folder = testing::TempDir() + "trainline-member-" + std::to_string(getpid());
  MemberDisk disk(folder);
  for (const char* log : {"released", "second", "third"}) {
    fs::create_directories(folder / "member/wal" / log);
    if (log != std::string_view("released")) disk.note_progress(100);
    disk.clear_for(7);
  }
  EXPECT_TRUE(fs::exists(folder / "member-before-upgrade/wal/released"));
  EXPECT_TRUE(fs::exists(folder / "previous-member/wal/third"));
  fs::remove_all(folder);
}

TEST(MemberDisk, DataWhoseProgressCannotBeReadIsNotDiscarded) {
  const fs::path folder = testing::TempDir() + "trainline-member-" + std::to_string(getpid());
  MemberDisk disk(folder);
  fs::create_directories(folder / "member/wal/older");
  disk.note_progress(100);
  disk.clear_for(7);
  fs::create_directories(folder / "member/wal/newer");
  fs::create_directories(folder / "member/progress");  // It opens, and each read fails.
  EXPECT_THROW(disk.clear_for(7), std::system_error);
  EXPECT_TRUE(fs::exists(folder / "member/wal/newer"));
  fs::remove_all(folder);
}

}  // namespace
}  // namespace trainline::etcd
