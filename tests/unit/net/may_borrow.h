#pragma once

#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

namespace trainline {

inline constexpr const char* kMayNotBorrow = "this system lets no process read another's memory";

inline bool may_borrow() {
  char byte = 0;
  const iovec it{&byte, 1};
  const pid_t child = ::fork();
  if (child == 0) ::_exit(::process_vm_readv(::getppid(), &it, 1, &it, 1, 0) == 1 ? 0 : 1);
  int status = -1;
  ::waitpid(child, &status, 0);
  return status == 0;
}

}  // namespace trainline
