#include "device_server/ownership/claim.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <thread>

#include "device_server/ownership/folder_lock.h"

namespace trainline::devices {
namespace {

TEST(Claim, CoversOnlyItsOwnServersDevices) {
  const Directory two({{"D/{n}", 6}}, 2);
  const Directory three({{"D/{n}", 6}}, 3);
  const auto claim =
      decode_claim(encode_claim(claims_for(two.hosted_by("device-server-0"), two, {}).at(0)))
          .value();
  EXPECT_FALSE(claim.any_of(two.hosted_by("device-server-1")));
  EXPECT_EQ(claim.any_of(two.hosted_by("device-server-0")), "D/0");
  EXPECT_EQ(claim.any_of(three.hosted_by("device-server-2")), "D/2");
}

TEST(Claim, ManyTablesAreSplitToFitTheRelay) {
  std::vector<TablePlacement> tables;
  for (int n = 0; n < 1200; ++n)
    tables.push_back({fmt::format("{:0200}", n), 1, std::string(64, 's')});
  const Directory directory(tables, 1);
  const auto devices = directory.hosted_by(tables[0].server);
  const auto claims = claims_for(devices, directory, ProcessIdentity::this_process("folder"));
  for (const Claim& claim : claims) EXPECT_LT(encode_claim(claim).size() * 4 / 3, 250U << 10U);
  EXPECT_EQ(claims.size(), 3U);
  EXPECT_EQ(claims.back().any_of({devices.back()}), devices.back().name);
}

TEST(ProcessIdentity, IsOutlivedOnlyWithProof) {
  const ProcessIdentity self = ProcessIdentity::this_process("mine");
  ProcessIdentity other = ProcessIdentity::this_process("other");
  EXPECT_TRUE(self.has_outlived(other, true));  // A process with no lock only has its number.
  const std::filesystem::path folder = fmt::format("{}/claim-{}", testing::TempDir(), getpid());
  const FolderLock lock(folder);
  EXPECT_FALSE(self.has_outlived(other, true));
  std::filesystem::rename(folder / "devices.lock", folder / "stale.lock");
  EXPECT_FALSE(self.has_outlived(other, true));
  std::filesystem::remove_all(folder);
  EXPECT_FALSE(self.has_outlived(other, true));

  other.pid = fork();
  if (other.pid == 0) _exit(0);
  siginfo_t end{};
  ASSERT_EQ(waitid(P_PID, other.pid, &end, WEXITED | WNOWAIT), 0);
  EXPECT_TRUE(self.has_outlived(other, false));
  ASSERT_EQ(waitpid(other.pid, nullptr, 0), other.pid);
  EXPECT_TRUE(self.has_outlived(other, false));

  other.container = "another";
  EXPECT_FALSE(self.has_outlived(other, true));
  other.boot = "another";
  EXPECT_FALSE(self.has_outlived(other, false));
  EXPECT_TRUE(self.has_outlived(other, true));
  other.folder = self.folder;
  EXPECT_TRUE(self.has_outlived(other, false));
}

TEST(ProcessIdentity, HasEndedIfAThreadHasItsNumberNow) {
  const ProcessIdentity self = ProcessIdentity::this_process("mine");
  ProcessIdentity other = ProcessIdentity::this_process("other");
  const std::filesystem::path folder = fmt::format("{}/thread-{}", testing::TempDir(), getpid());
  const FolderLock lock(folder);
  std::filesystem::remove_all(folder);
  std::jthread([&] {
    other.pid = gettid();
    EXPECT_TRUE(self.has_outlived(other, false));
  }).join();
}

}  // namespace
}  // namespace trainline::devices
