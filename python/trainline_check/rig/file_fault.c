// An LD_PRELOAD shim that spoils one of the calls that change the files below a folder.
// The file named by FILE_FAULT holds "fail N FOLDER", "die N FOLDER" or "stop N FOLDER", and is
// absent while all is well.
// All processes count their calls together, as bytes of the file named by FILE_FAULT_COUNT.
// "unreadable N FILE" lets N reads of that file pass, and fails the others.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static bool is_ordered(const char* path, bool reads) {
  char order[PATH_MAX] = {0};
  const int file = open(getenv("FILE_FAULT"), O_RDONLY | O_CLOEXEC);
  if (file < 0) return false;
  syscall(SYS_read, file, order, sizeof order - 1);
  close(file);
  char* folder = strchr(order, ' ');
  const long number = strtol(folder, &folder, 10);
  if (reads != (order[0] == 'u') || strncmp(path, folder + 1, strlen(folder + 1)) != 0) return false;

  const int counter = open(getenv("FILE_FAULT_COUNT"), O_WRONLY | O_APPEND | O_CLOEXEC);
  syscall(SYS_write, counter, ".", 1);
  const off_t count = lseek(counter, 0, SEEK_CUR);
  close(counter);
  if (order[0] == 'd' && count == number) _exit(9);
  if (order[0] == 's' && count == number) raise(SIGSTOP);
  return reads ? count > number : order[0] == 'f' && count == number;
}

static bool fails(const char* path, bool reads) {
  const int before = errno;
  const bool ordered = is_ordered(path, reads);
  errno = ordered ? EIO : before;
  return ordered;
}

static bool fails_on(int fd, bool reads) {
  char name[32];
  char path[PATH_MAX] = {0};
  snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
  return fd >= 0 && readlink(name, path, sizeof path - 1) > 0 && path[0] == '/' && fails(path, reads);
}

#define NEXT(call) ((__typeof__(&call))dlsym(RTLD_NEXT, #call))

int fsync(int fd) { return fails_on(fd, false) ? -1 : NEXT(fsync)(fd); }
int fdatasync(int fd) { return fails_on(fd, false) ? -1 : NEXT(fdatasync)(fd); }
int ftruncate(int fd, off_t size) { return fails_on(fd, false) ? -1 : NEXT(ftruncate)(fd, size); }
int mkdir(const char* path, mode_t mode) { return fails(path, false) ? -1 : NEXT(mkdir)(path, mode); }
int remove(const char* path) { return fails(path, false) ? -1 : NEXT(remove)(path); }
int rename(const char* from, const char* to) { return fails(to, false) ? -1 : NEXT(rename)(from, to); }

int mkdirat(int fd, const char* name, mode_t mode) {
  char link[32];
  char path[2 * PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  const ssize_t size = readlink(link, path, PATH_MAX);
  if (size > 0) snprintf(path + size, PATH_MAX, "/%s", name);
  return fails(path, false) ? -1 : NEXT(mkdirat)(fd, name, mode);
}

int unlinkat(int fd, const char* name, int flags) {
  return fails_on(fd, false) ? -1 : NEXT(unlinkat)(fd, name, flags);
}

ssize_t read(int fd, void* bytes, size_t size) {
  return fails_on(fd, true) ? -1 : syscall(SYS_read, fd, bytes, size);
}

ssize_t write(int fd, const void* bytes, size_t size) {
  return fails_on(fd, false) ? -1 : syscall(SYS_write, fd, bytes, size);
}

ssize_t pwrite(int fd, const void* bytes, size_t size, off_t at) {
  return fails_on(fd, false) ? -1 : NEXT(pwrite)(fd, bytes, size, at);
}

ssize_t pwritev(int fd, const struct iovec* parts, int count, off_t at) {
  return fails_on(fd, false) ? -1 : NEXT(pwritev)(fd, parts, count, at);
}
