#include "net/splicer.h"

#include <fcntl.h>
#include <sys/uio.h>

#include <csignal>
#include <utility>

#include "base/check.h"

namespace trainline::net {
namespace {

// By default a user may have 64 MiB of pipes, and a whole hall may share a machine.
constexpr int kPipeBytes = 512 << 10;

std::array<int, 2> make_pipe() {
  std::array<int, 2> ends{-1, -1};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) == 0) fcntl(ends[0], F_SETPIPE_SZ, kPipeBytes);
  return ends;
}

}  // namespace

Splicer::Splicer(std::array<int, 2> pipe)
    : pipe_out_(pipe[0], "a pipe"),
      pipe_in_(pipe[1], "a pipe"),
      discard_(open("/dev/null", O_WRONLY | O_CLOEXEC), "/dev/null") {
  sigset_t broken_pipe;  // splice() has no MSG_NOSIGNAL.
  sigemptyset(&broken_pipe);
  sigaddset(&broken_pipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);
}

Splicer& Splicer::of_this_thread() {
  thread_local Splicer splicer(make_pipe());
  return splicer;
}

ssize_t Splicer::send(int socket, std::span<std::byte> bytes, bool more) {
  const iovec pages{bytes.data(), bytes.size()};
  const ssize_t piped = vmsplice(pipe_in_.get(), &pages, 1, SPLICE_F_NONBLOCK);
  if (piped < 0) return piped;
  more = more || std::cmp_less(piped, bytes.size());
  const ssize_t sent = splice(pipe_out_.get(), nullptr, socket, nullptr, piped,
                              SPLICE_F_NONBLOCK | (more ? SPLICE_F_MORE : 0));

  // What this socket did not take must not reach the next one.
  if (const ssize_t left = sent < 0 ? piped : piped - sent; left > 0) {
    const int error = errno;
    check(
        splice(pipe_out_.get(), nullptr, discard_.get(), nullptr, left, SPLICE_F_NONBLOCK) == left,
        "the pipe can be emptied");
    errno = error;
  }
  return sent;
}

}  // namespace trainline::net
