#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>

#include "base/time.h"
#include "udp/origin.h"

namespace trainline {

// The datagrams of the last few seconds, in memory that two processes share. The intake process
// appends, never waits, and overwrites the oldest. The front-end reads, and checks afterwards that
// what it read was not overwritten meanwhile. A position counts bytes since the log began.
class PacketLog {
 public:
  struct Header {
    std::uint64_t settings = 0;  // A hash of what the intake was started with.
    std::atomic<std::uint64_t> end;
    std::atomic<std::uint64_t> socket_bytes;  // The receive buffer that the kernel granted.
    std::atomic<Duration> cpu;                // The intake's.
    std::atomic<Instant> reader_seen;
    std::atomic<bool> dismissed;  // The front-end has stopped on purpose.
    // The fields above keep their places, so that another release's intake can be dismissed.
    std::atomic<bool> has_priority;
    std::atomic<Instant> writer_seen;
  };
  // What one read from a socket gave. The kernel may join datagrams of the same size.
  struct Record {
    Instant arrived;
    std::uint32_t bytes = 0;
    std::uint32_t datagram_bytes = 0;
    std::uint32_t drops = 0;  // By the port's socket, before these datagrams.
    std::uint32_t port = 0;
    Origin origin;
  };
  struct Entry {
    Record record;
    std::span<const std::byte> bytes;
    std::uint64_t next = 0;
  };

  // The size of a log that keeps `bytes` of datagrams.
  static std::size_t size_for(std::size_t bytes);
  // Maps all of an open file.
  explicit PacketLog(int fd);
  PacketLog(const PacketLog&) = delete;
  PacketLog& operator=(const PacketLog&) = delete;
  ~PacketLog();

  [[nodiscard]] Header& header() const { return *reinterpret_cast<Header*>(memory_.data()); }

  // For the writer: where the next record's datagrams go.
  [[nodiscard]] std::span<std::byte> room() const;
  void append(const Record& record) const;

  // For the reader. Nothing at the end of the log. Trust an entry only if the log still `holds` it.
  [[nodiscard]] std::optional<Entry> read(std::uint64_t position) const;
  [[nodiscard]] bool holds(std::uint64_t position) const;
  // 0 for the newest position, and 1 once the log no longer holds it.
  [[nodiscard]] double age_of(std::uint64_t position) const;
  // The first record that will not be overwritten at once.
  [[nodiscard]] std::uint64_t oldest() const;
  // Where a reader goes on that has been overtaken so many times since it last read all. It must
  // hold on to a cut train for a while, so at the oldest record it may be overtaken for ever.
  [[nodiscard]] std::uint64_t resume_at(unsigned overtaken) const;

 private:
  [[nodiscard]] std::byte* at(std::uint64_t position) const;

  std::span<std::byte> memory_;
  std::size_t capacity_ = 0;
};

}  // namespace trainline
