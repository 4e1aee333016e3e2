// An LD_PRELOAD shim that makes fsync and fdatasync fail or stall.
// The file named by SICK_FSYNC holds "fail", a delay in seconds, or "die N" to end the process at
// its Nth call. It is absent while all is well.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_as_ordered(long call, int fd) {
  char order[16] = {0};
  const int file = open(getenv("SICK_FSYNC"), O_RDONLY | O_CLOEXEC);
  if (file >= 0) {
    const ssize_t size = read(file, order, sizeof order - 1);
    close(file);
    if (size > 0 && order[0] == 'f') {
      errno = EIO;
      return -1;
    }
    static _Atomic int calls;
    if (size > 0 && order[0] == 'd' && ++calls >= atoi(order + 3)) _exit(9);
    for (unsigned left = (unsigned)atoi(order); left > 0;) left = sleep(left);
  }
  return (int)syscall(call, fd);
}

int fsync(int fd) { return sync_as_ordered(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_as_ordered(SYS_fdatasync, fd); }
