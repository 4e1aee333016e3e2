// An LD_PRELOAD shim that makes the folder named by ODD_FOLDER act like other file systems.
// Each trait holds while a file of its name is in the folder named by ODD_TRAITS.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#define NEXT(call) ((__typeof__(&call))dlsym(RTLD_NEXT, #call))

static bool has(const char* path, const char* trait) {
  char order[PATH_MAX];
  const char* folder = getenv("ODD_FOLDER");
  snprintf(order, sizeof order, "%s/%s", getenv("ODD_TRAITS"), trait);
  return strncmp(path, folder, strlen(folder)) == 0 && access(order, F_OK) == 0;
}

static bool file_has(int fd, const char* trait) {
  char name[32];
  char path[PATH_MAX] = {0};
  snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
  return readlink(name, path, sizeof path - 1) > 0 && has(path, trait);
}

static int fail(int error) {
  errno = error;
  return -1;
}

ssize_t pwritev(int fd, const struct iovec* parts, int count, off_t at) {
  struct stat file;
  const bool grows = fstat(fd, &file) == 0 && at >= file.st_size;
  return grows && file_has(fd, "spent-quota") ? fail(EDQUOT) : NEXT(pwritev)(fd, parts, count, at);
}

int fallocate(int fd, int mode, off_t at, off_t size) {
  return file_has(fd, "no-holes") ? fail(EOPNOTSUPP) : NEXT(fallocate)(fd, mode, at, size);
}

int fcntl(int fd, int command, ...) {
  va_list rest;
  va_start(rest, command);
  void* argument = va_arg(rest, void*);
  va_end(rest);
  if (command == F_OFD_SETLK && file_has(fd, "no-locks")) return fail(ENOLCK);
  return NEXT(fcntl)(fd, command, argument);
}

// As NFS does while another program has the file open.
int remove(const char* path) {
  struct stat file;
  if (!has(path, "open-elsewhere") || stat(path, &file) != 0 || !S_ISREG(file.st_mode)) {
    return NEXT(remove)(path);
  }
  const char* name = strrchr(path, '/') + 1;
  if (strncmp(name, ".nfs", 4) == 0) return fail(EBUSY);
  char kept[PATH_MAX];
  snprintf(kept, sizeof kept, "%.*s.nfs%lx", (int)(name - path), path, file.st_ino);
  return rename(path, kept);
}

int unlinkat(int folder, const char* name, int flags) {
  char link[PATH_MAX];
  char path[PATH_MAX];
  snprintf(link, sizeof link, "/proc/self/fd/%d/%s", folder, name);
  const bool is_kept = flags == 0 && realpath(link, path) && has(path, "open-elsewhere");
  return is_kept ? remove(path) : NEXT(unlinkat)(folder, name, flags);
}
