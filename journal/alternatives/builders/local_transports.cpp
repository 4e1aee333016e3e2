// What it costs to move a payload from one process into its place in another, by each way that one
// machine offers. See journal/shared-memory.md.
//   c++ -O2 -std=c++20 local_transports.cpp && unshare --net sh -c 'ip link set lo up; ./a.out 512'
// The argument is a payload's size in KiB. It prints CPU-ms for each GB: the sender's, the
// receiver's and their sum. The first pass over the memory is given apart.

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <string>

namespace {

constexpr std::size_t kBytes = 256 << 20;
constexpr std::size_t kHuge = 2 << 20;
constexpr std::size_t kInFlight = 4 << 20;
constexpr int kPasses = 6;
constexpr int kCollapse = 25;  // MADV_COLLAPSE, of Linux 6.1.

void need(bool ok, const char* what) {
  if (ok) return;
  std::perror(what);
  std::exit(1);
}

double cpu_ms() {
  timespec it{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &it);
  return it.tv_sec * 1e3 + it.tv_nsec / 1e6;
}

char* map(int fd, int protection) {
  auto* room = static_cast<char*>(mmap(nullptr, kBytes + kHuge, 0, MAP_PRIVATE | MAP_ANON, -1, 0));
  room += -reinterpret_cast<std::size_t>(room) % kHuge;
  const int flags = MAP_FIXED | (fd < 0 ? MAP_PRIVATE | MAP_ANON : MAP_SHARED);
  room = static_cast<char*>(mmap(room, kBytes, protection, flags, fd, 0));
  madvise(room, kBytes, MADV_HUGEPAGE);
  return room;
}

char* filled(int fd) {
  return static_cast<char*>(memset(map(fd, PROT_READ | PROT_WRITE), 1, kBytes));
}

void connect_pair(bool tcp, int ends[2]) {
  if (!tcp) return need(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0, "socketpair");
  sockaddr_in at{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
  socklen_t size = sizeof at;
  auto* address = reinterpret_cast<sockaddr*>(&at);
  const int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  need(!bind(listener, address, size) && !listen(listener, 1), "listen");
  getsockname(listener, address, &size);
  need(!connect(ends[0] = socket(AF_INET, SOCK_STREAM, 0), address, size), "connect");
  ends[1] = accept(listener, nullptr, nullptr);
  for (int i : {0, 1}) setsockopt(ends[i], IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
}

void measure(const std::string& way, std::size_t size) {
  const bool streams = way == "tcp" || way == "unix", is_arena = way.starts_with("arena");
  int ends[2], pipes[2];
  connect_pair(way != "unix", ends);
  need(pipe(pipes) == 0, "pipe");
  fcntl(pipes[0], F_SETPIPE_SZ, 512 << 10);
  const int file = memfd_create("shared", 0);
  need(ftruncate(file, kBytes) == 0, "ftruncate");
  auto* times = static_cast<double*>(mmap(nullptr, 4096, 3, MAP_SHARED | MAP_ANON, -1, 0));
  const pid_t sender = getpid();
  const pid_t receiver = fork();
  char* own = filled(is_arena && receiver != 0 ? file : -1);
  char* source = own;
  if (receiver != 0) {
    if (way == "arena-huge") need(madvise(own, kBytes, kCollapse) == 0, "collapse");
    send(ends[0], &source, sizeof source, 0);
  } else {
    recv(ends[1], &source, sizeof source, MSG_WAITALL);
  }
  char* shared = map(file, PROT_READ | (receiver != 0 ? PROT_WRITE : 0));

  char note = 0;
  double began = cpu_ms();
  for (std::size_t done = 0; done < kPasses * kBytes;) {
    const std::size_t at = done % kBytes, slot = done % kInFlight;
    if (receiver != 0 && streams) {
      for (std::size_t sent = 0; sent < size;) {
        const iovec pages{own + at + sent, size - sent};
        ssize_t left = vmsplice(pipes[1], &pages, 1, 0);
        for (sent += left; left > 0;) left -= splice(pipes[0], nullptr, ends[0], nullptr, left, 0);
      }
    } else if (receiver != 0) {
      if (done >= kInFlight) recv(ends[0], &note, 1, 0);
      if (way == "slots") memcpy(shared + slot, own + at, size);
      send(ends[0], &note, 1, 0);
    } else if (streams) {
      recv(ends[1], own + at, size, MSG_WAITALL);
    } else {
      recv(ends[1], &note, 1, 0);
      const iovec to{own + at, size}, from{source + at, size};
      if (way == "attach") {
        need(process_vm_readv(sender, &to, 1, &from, 1, 0) == ssize_t(size), "process_vm_readv");
      } else if (way == "arena-read") {
        need(pread(file, own + at, size, at) == ssize_t(size), "pread");
      } else {
        memcpy(own + at, shared + (is_arena ? at : slot), size);
      }
      send(ends[1], &note, 1, 0);
    }
    done += size;
    if (done == kBytes || done == kPasses * kBytes) {
      times[(receiver == 0) + 2 * (done != kBytes)] = cpu_ms() - began;
      began = cpu_ms();
    }
  }
  if (receiver == 0) _exit(0);
  waitpid(receiver, nullptr, 0);
  const double first = kBytes / 1e9, later = first * (kPasses - 1);
  std::printf("%-11s %4.0f + %4.0f = %4.0f; first pass %4.0f\n", way.c_str(), times[2] / later,
              times[3] / later, (times[2] + times[3]) / later, (times[0] + times[1]) / first);
  std::fflush(stdout);
}

}  // namespace

int main(int /*count*/, char** words) {
  for (const char* way : {"tcp", "unix", "slots", "arena", "arena-huge", "arena-read", "attach"}) {
    if (fork() == 0) return measure(way, std::atol(words[1]) << 10), 0;
    wait(nullptr);
  }
}
