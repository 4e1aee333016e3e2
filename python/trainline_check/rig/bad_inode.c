// An LD_PRELOAD shim that makes calls on one file fail with EIO, whatever its name. The folder
// BAD_INODES has a file bad-CALL-DEVICE-INODE for each.
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <linux/fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(const char* call, const char* path) {
  struct stat status;
  if (fstatat(AT_FDCWD, path, &status, 0) != 0) return 0;
  char order[PATH_MAX];
  snprintf(order, sizeof order, "%s/bad-%s-%lu-%lu", getenv("BAD_INODES"), call, status.st_dev,
           status.st_ino);
  if (access(order, F_OK) != 0) return 0;
  errno = EIO;
  return 1;
}

int open(const char* path, int flags, int mode) {
  return fails("open", path) ? -1 : (int)syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

int open64(const char* path, int flags, int mode) { return open(path, flags, mode); }

int stat(const char* path, struct stat* status) {
  return fails("stat", path) ? -1 : fstatat(AT_FDCWD, path, status, 0);
}

int rename(const char* from, const char* to) {
  return fails("rename", from) || fails("rename", to) ? -1 : renameat(AT_FDCWD, from, AT_FDCWD, to);
}
