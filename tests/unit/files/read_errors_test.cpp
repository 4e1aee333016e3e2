#include <dlfcn.h>
#include <sys/stat.h>
#include <unistd.h>

#include <functional>

#include "fixture.h"

namespace {

std::function<bool(int file)> read_fails;

}  // namespace

// Declared by its symbol, since a fortified <unistd.h> defines a function of that name.
extern "C" ssize_t failing_pread(int file, void* into, size_t size, off_t offset) __asm__("pread");
ssize_t failing_pread(int file, void* into, size_t size, off_t offset) {
  static auto* const real = reinterpret_cast<decltype(failing_pread)*>(dlsym(RTLD_NEXT, "pread"));
  if (!read_fails || !read_fails(file)) return real(file, into, size, offset);
  errno = EIO;
  return -1;
}

namespace trainline::test {
namespace {

class ReadErrors : public TmpfsShelfTest {
 protected:
  ReadErrors() {
    shelf->set_run_label(kRange.run, label);
    shelf->store(pieces);
  }
  ~ReadErrors() override { read_fails = nullptr; }

  static void spoil_disk() {
    read_fails = [](int /*file*/) { return true; };
  }
  static void spoil(const fs::path& path) {
    read_fails = [inode = stamp_of(path)->inode](int file) {
      struct stat status {};
      return fstat(file, &status) == 0 && status.st_ino == inode;
    };
  }

  RunLabel label{HallId{1}, RunUid{7}, TrainId{10}, 8};
  std::vector<Piece> pieces{module_piece(10), module_piece(11)};
};

TEST_F(ReadErrors, ADiskThatReadsNothingForAWhileForgetsNothing) {
  spoil_disk();
  EXPECT_THROW(shelf->read(pieces[0].info.key), std::system_error);
  EXPECT_THROW(shelf->list(kRange, true), std::system_error);
  read_fails = nullptr;
  expect_holds(pieces);
  expect_clean(State::open);
}

TEST_F(ReadErrors, NothingIsChangedMeanwhile) {
  publish(pieces);
  const auto stamp = stamp_of(h5);
  restart();
  spoil_disk();
  EXPECT_THROW(shelf->run_label(kRange.run), std::system_error);
  EXPECT_THROW(shelf->list(kRange, false), std::system_error);
  EXPECT_THROW(shelf->seal(kModule, {}, {}), std::system_error);
  read_fails = nullptr;
  EXPECT_EQ(stamp_of(h5), stamp);
  EXPECT_EQ(shelf->run_label(kRange.run), label);
}

TEST_F(ReadErrors, PiecesAreFoundWhenTheirSectorsCanBeReadAgain) {
  spoil(log);
  EXPECT_FALSE(shelf->read(pieces[0].info.key));
  expect_holds({});
  read_fails = nullptr;
  expect_holds(pieces);
}

TEST_F(ReadErrors, AStrictReadMakesUpNoByte) {
  spoil(log);
  const DiskFile file(log, DiskFile::Mode::read_only);
  EXPECT_EQ(file.read(0, 1).text(), "\xff");
  EXPECT_THROW(std::ignore = file.read_strictly(0, 1), std::system_error);
}

}  // namespace
}  // namespace trainline::test
