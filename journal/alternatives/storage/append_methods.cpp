// Ways to append durably to a file, for journal/file-format.md.
// g++ -std=c++20 -O2 append_methods.cpp -o append_methods && ./append_methods FOLDER

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <string>

namespace {

enum Method { kBuffered, kDirect, kCopyThenDirect, kPreallocated, kPrezeroed };
constexpr const char* kNames[] = {"buffered", "direct", "copy, then direct", "fallocate, direct",
                                  "zero-fill, direct"};
constexpr std::size_t kBuffer = 32 << 20;

void require(bool holds) {
  if (!holds) std::perror("append_methods"), std::exit(1);
}

char* make_buffer(int fill) {
  void* buffer = mmap(nullptr, kBuffer, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(buffer, kBuffer, MADV_HUGEPAGE);
  return static_cast<char*>(std::memset(buffer, fill, kBuffer));
}

void measure(const std::string& path, Method method, off_t size, off_t count) {
  static char* const piece = make_buffer(1);
  static char* const staging = make_buffer(0);
  const auto began = std::chrono::steady_clock::now();
  const std::clock_t cpu_began = std::clock();
  const int file =
      open(path.c_str(), O_RDWR | O_CREAT | (method == kBuffered ? 0 : O_DIRECT), 0600);
  require(file >= 0);
  if (method == kPreallocated) require(fallocate(file, 0, 0, size * count) == 0);
  for (off_t done = 0; method == kPrezeroed && done < size * count; done += 4 << 20) {
    require(pwrite(file, staging, 4 << 20, done) > 0);
  }
  for (off_t n = 0; n < count; ++n) {
    const void* from = method == kCopyThenDirect ? std::memcpy(staging, piece, size) : piece;
    require(pwrite(file, from, size, n * size) == size && fdatasync(file) == 0);
  }
  const std::chrono::duration<double> seconds = std::chrono::steady_clock::now() - began;
  const double cpu = static_cast<double>(std::clock() - cpu_began) / CLOCKS_PER_SEC;
  std::printf("%9ld B  %-18s %7.3f ms an append  %6.3f CPU-s/GB\n", size, kNames[method],
              seconds.count() * 1e3 / count, cpu * 1e9 / size / count);
  close(file);
  unlink(path.c_str());
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  const std::string path = std::string(argv[1]) + "/append-methods.tmp";
  for (const Method method : {kBuffered, kDirect, kCopyThenDirect, kPreallocated, kPrezeroed}) {
    measure(path, method, 18 << 20, 100);
    measure(path, method, 56 << 10, 2000);
  }
}
