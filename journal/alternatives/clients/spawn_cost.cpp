// How long a process with a builder's worth of memory stands still when it starts a child with fork
// and with posix_spawn, including its next pass over that memory.
//   g++ -std=c++20 -O2 spawn_cost.cpp && ./a.out

#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <string>

int main() {
  constexpr std::size_t kBytes = 2UL << 30U;
  using Clock = std::chrono::steady_clock;
  std::string program = "/bin/true";
  const std::array<char*, 2> arguments{program.data(), nullptr};
  for (const int advice : {MADV_HUGEPAGE, MADV_NOHUGEPAGE}) {
    void* memory =
        mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise(memory, kBytes, advice);
    const auto touch = [memory] {
      for (std::size_t at = 0; at < kBytes; at += 4096) static_cast<volatile char*>(memory)[at] = 1;
    };
    touch();
    for (const bool forks : {false, true, false, true}) {
      const auto start = Clock::now();
      pid_t child = forks ? fork() : 0;
      if (!forks) {
        posix_spawn(&child, program.c_str(), nullptr, nullptr, arguments.data(), environ);
      } else if (child == 0) {
        execv(program.c_str(), arguments.data());
        _exit(127);
      }
      waitpid(child, nullptr, 0);
      touch();
      std::printf("%s pages, %s: %.0f ms\n", advice == MADV_HUGEPAGE ? "huge" : "small",
                  forks ? "fork" : "posix_spawn",
                  std::chrono::duration<double, std::milli>(Clock::now() - start).count());
    }
    munmap(memory, kBytes);
  }
}
