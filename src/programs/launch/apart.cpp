#include "launch/apart.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <stdexcept>

#include "base/descriptor.h"
#include "base/process.h"

namespace trainline {
namespace {

[[noreturn]] void answer(const std::function<std::string()>& work, int to) try {
  // Whoever reads the parent's output must not wait for this process.
  const Descriptor nowhere(::open("/dev/null", O_RDWR | O_CLOEXEC), "/dev/null");
  for (const int stream : {0, 1, 2}) ::dup2(nowhere.get(), stream);
  ::_exit(::dprintf(to, "%s", work().c_str()) < 0 ? 1 : 0);
} catch (...) {
  ::_exit(1);
}

}  // namespace

std::optional<std::string> run_apart(const std::function<std::string()>& work, Duration patience) {
  std::array ends{-1, -1};
  const Descriptor from(::pipe2(ends.data(), O_CLOEXEC) == 0 ? ends[0] : -1, "a pipe");
  pid_t child = 0;
  {
    const Descriptor to(ends[1], "a pipe");
    child = ::fork();
    if (child < 0) throw std::system_error(errno, std::generic_category(), "a process");
    if (child == 0) answer(work, to.get());
  }
  std::string text;
  for (std::array<char, 4096> part{};;) {
    pollfd readable{from.get(), POLLIN, 0};
    if (::poll(&readable, 1, static_cast<int>(patience / 1ms)) == 0) {
      ::kill(child, SIGKILL);
      return std::nullopt;
    }
    const ssize_t size = ::read(from.get(), part.data(), part.size());
    if (size <= 0) break;
    text.append(part.data(), size);
  }
  int status = 0;
  ::waitpid(child, &status, 0);
  if (status != 0) throw std::runtime_error("its process " + describe_end(status));
  return text;
}

}  // namespace trainline
