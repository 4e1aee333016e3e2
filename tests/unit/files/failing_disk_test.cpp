#include <dlfcn.h>
#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <cstdarg>
#include <functional>

#include "fixture.h"

// The test program defines the calls that change the disk, so that it can watch and fail them.
namespace {

// Returns an errno for the call to fail with, or 0.
std::function<int(std::string_view call)> before_call;
std::atomic<bool> gives_leases = true;

template <class Function, class... Arguments>
auto intercept(const char* name, Arguments... arguments) {
  auto* const real = reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
  const int error = before_call ? before_call(name) : 0;
  if (error == 0) return real(arguments...);
  errno = error;
  return decltype(real(arguments...)){-1};
}

}  // namespace

extern "C" {
int fsync(int file) { return intercept<decltype(fsync)>("fsync", file); }
int fdatasync(int file) { return intercept<decltype(fdatasync)>("fdatasync", file); }
int ftruncate(int file, off_t size) noexcept {
  return intercept<decltype(ftruncate)>("ftruncate", file, size);
}
int fallocate(int file, int mode, off_t offset, off_t size) {
  return intercept<decltype(fallocate)>("fallocate", file, mode, offset, size);
}
int rename(const char* from, const char* to) noexcept {
  return intercept<decltype(rename)>("rename", from, to);
}
int fcntl(int file, int command, ...) {
  std::va_list rest;
  va_start(rest, command);
  void* const argument = va_arg(rest, void*);
  va_end(rest);
  if (command == F_SETLEASE && !gives_leases) {
    errno = EINVAL;
    return -1;
  }
  return reinterpret_cast<decltype(fcntl)*>(dlsym(RTLD_NEXT, "fcntl"))(file, command, argument);
}
// One page at a time, so that writes are short and can be torn.
ssize_t pwritev(int file, const iovec* parts, int count, off_t offset) {
  const iovec page{parts->iov_base, 4096};
  return intercept<decltype(pwritev)>("pwritev", file, before_call ? &page : parts,
                                      before_call ? 1 : count, offset);
}
}

namespace trainline::test {
namespace {

using testing::ElementsAre;

class FailingDiskTest : public ShelfTest {
 protected:
  ~FailingDiskTest() override {
    before_call = nullptr;
    gives_leases = true;
  }

  // Fails `work` at its n-th call: that call alone, or all from then on. False if it has fewer.
  static bool fail_at(int n, bool lasting, const std::function<void()>& work) {
    int calls = 0;
    before_call = [&](std::string_view) {
      const int call = calls++;
      return call == n || (lasting && call > n) ? EIO : 0;
    };
    bool threw = false;
    try {
      work();
    } catch (const std::runtime_error&) {
      threw = true;
    }
    before_call = nullptr;
    EXPECT_EQ(threw, calls > n) << "call " << n;
    return threw;
  }

  static std::vector<std::string> calls_of(const std::function<void()>& work) {
    std::vector<std::string> calls;
    before_call = [&](std::string_view call) {
      if (calls.empty() || calls.back() != call) calls.emplace_back(call);
      return 0;
    };
    work();
    before_call = nullptr;
    return calls;
  }

  std::vector<Piece> pieces{module_piece(10),
                            module_piece(11, {.frames = 80, .rows = 8, .cols = 8})};
};

TEST_F(FailingDiskTest, SyncsInTheOrderThatAPowerCutNeeds) {
  EXPECT_THAT(calls_of([&] { store(pieces[0]); }), ElementsAre("pwritev", "fdatasync", "fsync"));
  EXPECT_THAT(calls_of([&] { store(pieces[1]); }), ElementsAre("pwritev", "fdatasync"));
  restart();
  EXPECT_THAT(calls_of([&] { shelf->list(kRange, false); }),
              ElementsAre("fsync", "fdatasync", "fsync"));
  publish(pieces);
  EXPECT_THAT(calls_of([&] { shelf->seal(kModule, keys_of({pieces[1]}), contents_of(pieces)); }),
              ElementsAre("rename", "fsync", "ftruncate", "fallocate", "pwritev", "fdatasync",
                          "rename", "fsync"));
  EXPECT_THAT(calls_of([&] { shelf->set_visible(kModule, false); }),
              ElementsAre("rename", "fsync"));
  EXPECT_THAT(calls_of([&] { shelf->remove(kModule); }), ElementsAre("fsync"));
}

TEST_F(FailingDiskTest, WithoutLeasesAFileThatCannotBeCopiedDoesNotChange) {
  gives_leases = false;
  store(pieces[0]);
  publish({pieces[0]});
  const std::string before = slurp(h5);
  const DiskFile reader(h5, DiskFile::Mode::read_only);
  fs::create_directory(h5.parent_path() / (open_name(kModule) + ".part"));  // Fails one copy.
  EXPECT_THROW(store(pieces[1]), Unrecognised);
  store(pieces[1]);
  EXPECT_TRUE(reader.read(0, reader.stamp().size).text() == before);
  expect_holds(pieces);
}

TEST_F(FailingDiskTest, AFailedStoreIsNotListedAndCanBeRepeated) {
  for (int n = 0;; ++n) {
    fs::remove_all(node);
    restart();
    if (!fail_at(n, false, [&] { shelf->store(pieces); })) break;
    expect_holds({});
    shelf->store(pieces);
    restart();
    expect_holds(pieces);
  }
}

TEST_F(FailingDiskTest, APieceWhoseFsyncFailedIsNotListedUntilOneWorks) {
  store(pieces[0]);
  before_call = [](std::string_view call) { return call == "pwritev" ? 0 : EIO; };
  EXPECT_THROW(store(pieces[1]), std::runtime_error);
  EXPECT_THROW(shelf->list(kRange, false), std::runtime_error);
  EXPECT_THROW(shelf->read(pieces[1].info.key), std::runtime_error);
  before_call = nullptr;
  expect_holds(pieces);
}

TEST_F(FailingDiskTest, AFileThatIsRemovedDuringAStoreIsNotCalledDurable) {
  store(pieces[0]);
  before_call = [this](std::string_view) {
    fs::remove(log);
    return 0;
  };
  EXPECT_THROW(store(pieces[1]), std::runtime_error);
  before_call = nullptr;
  expect_holds({});
}

TEST_F(FailingDiskTest, SealingSurvivesAFailureOrACrashAtEveryStep) {
  for (const bool crash : {false, true}) {
    for (int n = 0;; ++n) {
      SCOPED_TRACE(n);
      fs::remove_all(node);
      restart();
      const std::vector first{module_piece(9), pieces[0], pieces[1], module_piece(12)};
      shelf->store(first);
      publish(first);
      if (!fail_at(n, crash, [&] { publish(pieces); })) break;
      if (crash) restart();
      // Whatever its name then says of it is true.
      EXPECT_THAT(shelf->list(kRange, true).problems, testing::IsEmpty());
      publish(pieces);
      expect_holds(pieces);
      expect_clean(State::visible);
    }
  }
}

}  // namespace
}  // namespace trainline::test
