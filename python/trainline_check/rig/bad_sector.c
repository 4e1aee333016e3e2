// An LD_PRELOAD shim that makes every read of one place on the disk fail, until it is overwritten.
// The file named by BAD_SECTOR holds a `struct order`, and is absent while all is well.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

struct order {
  int64_t error;
  int64_t offset;
  char bytes[64];  // What the file has at that offset.
};

ssize_t pread(int fd, void* into, size_t size, off_t offset) {
  const ssize_t count = syscall(SYS_pread64, fd, into, size, offset);
  if (count <= 0) return count;
  struct order order;
  const int file = open(getenv("BAD_SECTOR"), O_RDONLY | O_CLOEXEC);
  if (file < 0) return count;
  const ssize_t got = read(file, &order, sizeof order);
  close(file);
  const int64_t at = order.offset - offset;
  if (got != sizeof order || at < 0 || at + (int64_t)sizeof order.bytes > count ||
      memcmp((char*)into + at, order.bytes, sizeof order.bytes) != 0) {
    return count;
  }
  errno = (int)order.error;
  return -1;
}

ssize_t pread64(int fd, void* into, size_t size, off64_t offset) {
  return pread(fd, into, size, offset);
}
