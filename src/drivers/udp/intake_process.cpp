#include "udp/intake_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/sock_diag.h>
#include <netdb.h>
#include <netinet/udp.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <thread>
#include <utility>

#include "base/descriptor.h"
#include "config/addresses.h"
#include "sources/jungfrau_packet.h"
#include "udp/packet_loans.h"
#include "udp/priority.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLockFile = "intake.lock";
// The intake keeps its log open under this number, where the front-end finds it in /proc.
constexpr int kLogDescriptor = 100;
constexpr Duration kOrphanedAfter = 15s;
// Being woken for each packet costs more than receiving it, so within a burst it naps instead.
constexpr Duration kNap = 250us;
constexpr int kIdlePollMs = 50;
constexpr Duration kLongestBurst = 100ms;
constexpr unsigned kReadsPerTurn = 64;
constexpr unsigned kMostReads = 4096;  // Between naps.
// The intake may go without a core for so long. See journal/socket-buffer.md.
constexpr Duration kSocketLasts = 100ms;
constexpr std::size_t kLeastSocketBytes = 4 << 20;
constexpr std::size_t kMostSocketBytes = 1'000'000'000;
constexpr std::size_t kSpareTrains = 2;
// The log cannot grow, so a small one has room for a detector that is faster than configured.
constexpr std::size_t kSmallLogBytes = 64 << 20;
constexpr std::size_t kMostSpeedUp = 10;

Instant now() { return std::chrono::steady_clock::now(); }

// Only a privileged user may exceed net.core.rmem_max. The kernel reports twice what it granted.
std::size_t ask_for_buffer(int socket, std::size_t bytes) {
  int size = static_cast<int>(bytes);
  socklen_t length = sizeof size;
  if (::setsockopt(socket, SOL_SOCKET, SO_RCVBUFFORCE, &size, length) != 0) {
    ::setsockopt(socket, SOL_SOCKET, SO_RCVBUF, &size, length);
  }
  ::getsockopt(socket, SOL_SOCKET, SO_RCVBUF, &size, &length);
  return size / 2;
}

// The process that holds the lock, or 0.
pid_t intake_pid(const fs::path& folder) {
  const int fd = ::open((folder / kLockFile).c_str(), O_RDONLY | O_CLOEXEC);
  if (fd < 0) return 0;
  const Descriptor file(fd, kLockFile);
  struct flock lock {
    .l_type = F_WRLCK
  };
  return ::fcntl(fd, F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK ? lock.l_pid : 0;
}

class Receiver {
 public:
  Receiver(const IntakeSettings& settings, const PacketLog& log) : log_(log) {
    for (const std::uint16_t port : settings.ports) {
      const int fd = sockets_.emplace_back(::socket(AF_INET, SOCK_DGRAM, 0), "socket").get();
      log.header().socket_bytes = ask_for_buffer(fd, settings.socket_bytes);
      const int on = 1;
      ::setsockopt(fd, SOL_UDP, UDP_GRO, &on, sizeof on);
      ::setsockopt(fd, SOL_SOCKET, SO_RXQ_OVFL, &on, sizeof on);
      ::setsockopt(fd, SOL_IP, IP_PKTINFO, &on, sizeof on);
      ::setsockopt(fd, SOL_IP, IP_RECVFRAGSIZE, &on, sizeof on);
      const sockaddr_in& address = addresses_.emplace_back(udp_address(settings.host, port));
      if (::bind(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
        throw std::system_error(errno, std::generic_category(),
                                fmt::format("cannot receive on UDP {}:{}", settings.host, port));
      }
      polled_.push_back({fd, POLLIN});
    }
  }

  void receive_burst() {
    if (::poll(polled_.data(), polled_.size(), kIdlePollMs) <= 0) return;
    const Instant until = now() + kLongestBurst;
    while (drain()) {
      std::this_thread::sleep_for(kNap);
      if (now() >= until) return;
    }
    note_last_drops();
  }

 private:
  // False if the sockets were empty. The ports take turns.
  bool drain() {
    unsigned reads = 0;
    for (unsigned before = 1; reads != before && reads < kMostReads;) {
      before = reads;
      for (unsigned port = 0; port < sockets_.size(); ++port) {
        for (unsigned i = 0; i < kReadsPerTurn && receive(port); ++i) ++reads;
      }
    }
    return reads != 0;
  }

  bool receive(unsigned port) {
    const std::span<std::byte> room = log_.room();
    iovec buffer{room.data(), room.size()};
    alignas(cmsghdr) std::array<char, 4 * CMSG_SPACE(sizeof(in_pktinfo))> control{};
    sockaddr_in from{};
    msghdr message{.msg_name = &from,
                   .msg_namelen = sizeof from,
                   .msg_iov = &buffer,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    const ssize_t size = ::recvmsg(sockets_[port].get(), &message, MSG_DONTWAIT);
    if (size < 0) return false;
    const auto bytes = static_cast<std::uint32_t>(size);
    std::uint32_t datagram_bytes = bytes;
    sockaddr_in to = addresses_[port];
    bool was_fragmented = false;
    drops_.at(port) = 0;  // The kernel leaves out a count of 0.
    for (cmsghdr* it = CMSG_FIRSTHDR(&message); it != nullptr; it = CMSG_NXTHDR(&message, it)) {
      std::uint32_t value = 0;
      std::memcpy(&value, CMSG_DATA(it), sizeof value);
      if (it->cmsg_level == SOL_UDP) datagram_bytes = value;
      if (it->cmsg_level == SOL_SOCKET) drops_.at(port) = value;
      if (it->cmsg_level == SOL_IP && it->cmsg_type == IP_RECVFRAGSIZE) was_fragmented = true;
      if (it->cmsg_level == SOL_IP && it->cmsg_type == IP_PKTINFO) {
        in_pktinfo route{};
        std::memcpy(&route, CMSG_DATA(it), sizeof route);
        to.sin_addr = route.ipi_spec_dst;
      }
    }
    const Instant arrived = now();
    log_.append({arrived, bytes, datagram_bytes, drops_.at(port), port,
                 origins_.of(from, to, datagram_bytes, was_fragmented, arrived)});
    return true;
  }

  // No packet tells of those that were dropped after it. The sockets must be empty.
  void note_last_drops() {
    for (unsigned port = 0; port < sockets_.size(); ++port) {
      std::array<std::uint32_t, SK_MEMINFO_VARS> figures{};
      socklen_t size = sizeof figures;
      if (::getsockopt(sockets_[port].get(), SOL_SOCKET, SO_MEMINFO, figures.data(), &size) == 0 &&
          std::exchange(drops_.at(port), figures[SK_MEMINFO_DROPS]) != figures[SK_MEMINFO_DROPS]) {
        log_.append({.arrived = now(), .drops = drops_.at(port), .port = port});
      }
    }
  }

  const PacketLog& log_;
  std::vector<Descriptor> sockets_;
  std::vector<sockaddr_in> addresses_;
  std::vector<pollfd> polled_;
  OriginFinder origins_;
  std::array<std::uint32_t, 2> drops_{};
};

}  // namespace

IntakeSettings IntakeSettings::of(const Config& config, unsigned module) {
  const DetectorConfig& detector = config.detector;
  const UdpConfig& udp = detector.udp;
  const NodeId node = frontend_node(module);
  const std::size_t burst = std::size_t{jungfrau::packets_per_frame(detector.shape)} *
                            detector.shape.frames * jungfrau::kPacketBytes;
  const std::size_t usual = burst * (detector.slots() + kSpareTrains);
  const std::size_t logged = std::clamp(kSmallLogBytes, usual, usual * kMostSpeedUp);
  const std::size_t bursts = std::max<std::size_t>(2, kSocketLasts / detector.beat.period);
  unsigned intakes = 0;
  for (unsigned other = 0; other < detector.shape.modules; ++other) {
    if (same_host(config, node, frontend_node(other))) ++intakes;
  }
  IntakeSettings settings{
      config.node_dir(node),
      udp.host.empty() ? listen_host(config, node) : udp.host,
      {static_cast<std::uint16_t>(udp.port_of(module, 0))},
      std::clamp(bursts * burst / udp.ports(), kLeastSocketBytes, kMostSocketBytes),
      PacketLog::size_for(logged + logged / PacketLoans::kLoansInBuffer),
      intakes};
  if (udp.second_port != 0) settings.ports.push_back(udp.port_of(module, 1));
  return settings;
}

std::vector<std::string> IntakeSettings::arguments() const {
  std::vector<std::string> words{folder, host, std::to_string(socket_bytes),
                                 std::to_string(log_bytes), std::to_string(intakes)};
  for (const std::uint16_t port : ports) words.push_back(std::to_string(port));
  return words;
}

std::uint64_t IntakeSettings::hash() const {
  return std::hash<std::string>{}(fmt::format("{} {} {}", sizeof(PacketLog::Header),
                                              sizeof(PacketLog::Record),
                                              fmt::join(arguments(), " ")));
}

sockaddr_in udp_address(const std::string& host, std::uint16_t port) {
  const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (::getaddrinfo(host.c_str(), nullptr, &wanted, &found) != 0) {
    throw std::runtime_error(host + " has no IPv4 address");
  }
  sockaddr_in address{};
  std::memcpy(&address, found->ai_addr, sizeof address);
  ::freeaddrinfo(found);
  address.sin_port = htons(port);
  return address;
}

std::size_t socket_bytes_granted(std::size_t bytes) {
  return ask_for_buffer(Descriptor(::socket(AF_INET, SOCK_DGRAM, 0), "socket").get(), bytes);
}

void run_intake(const IntakeSettings& settings) {
  const Descriptor memory(::memfd_create("trainline-packets", 0), "memfd_create");
  if (::ftruncate(memory.get(), static_cast<off_t>(settings.log_bytes)) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot size the packets' memory");
  }
  const Descriptor published(::dup2(memory.get(), kLogDescriptor), "dup2");
  const PacketLog log(memory.get());
  PacketLog::Header& header = log.header();
  header.settings = settings.hash();
  header.writer_seen = header.reader_seen = now();

  // The lock says that the log is ready, and is let go only once the ports are free again.
  const fs::path path = settings.folder / kLockFile;
  const Descriptor lock_file(::open(path.c_str(), O_RDWR | O_CREAT, 0644), path.c_str());
  Receiver receiver(settings, log);
  struct flock lock {
    .l_type = F_WRLCK
  };
  if (::fcntl(lock_file.get(), F_SETLK, &lock) != 0) return;
  Priority priority(settings.intakes);
  while (!header.dismissed && now() - header.reader_seen.load() < kOrphanedAfter) {
    receiver.receive_burst();
    timespec cpu{};
    ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu);
    header.cpu = std::chrono::seconds(cpu.tv_sec) + Duration(cpu.tv_nsec);
    header.writer_seen = now();
    priority.review(now(), header.cpu);
    header.has_priority = priority.is_raised();
  }
}

std::unique_ptr<PacketLog> open_running_intake(const fs::path& folder) {
  const pid_t pid = intake_pid(folder);
  if (pid == 0) return nullptr;
  const int fd =
      ::open(fmt::format("/proc/{}/fd/{}", pid, kLogDescriptor).c_str(), O_RDWR | O_CLOEXEC);
  return fd < 0 ? nullptr : std::make_unique<PacketLog>(Descriptor(fd, "open").get());
}

bool is_intake_running(const fs::path& folder) { return intake_pid(folder) != 0; }

}  // namespace trainline
