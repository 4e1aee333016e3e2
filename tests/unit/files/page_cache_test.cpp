#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include "files/disk_file.h"
#include "fixture.h"

namespace trainline::test {
namespace {

bool is_cached(const fs::path& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "cannot open the file");
  void* page = ::mmap(nullptr, kPage, PROT_READ, MAP_SHARED, file.get(), 0);
  unsigned char resident = 0;
  check(::mincore(page, kPage, &resident) == 0, "the page can be asked about");
  ::munmap(page, kPage);
  return (resident & 1U) != 0;
}

// Where direct I/O is refused, a read would get such pages even if their write-back has failed.
TEST(PageCache, HasNothingOfAFileThatHasBeenSynced) {
  const TempFolder temp(fs::current_path());
  struct statfs system {};
  ASSERT_EQ(::statfs(temp.path.c_str(), &system), 0);
  if (system.f_type == TMPFS_MAGIC) GTEST_SKIP() << "here the cache is the disk";
  const fs::path path = temp.path / "file";
  overwrite(path, std::string(kPage, 'x'));
  ASSERT_TRUE(is_cached(path));
  DiskFile(path, DiskFile::Mode::read_only).sync();
  EXPECT_FALSE(is_cached(path));
}

}  // namespace
}  // namespace trainline::test
