#include "udp/packet_log.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <system_error>

namespace trainline {
namespace {

using Record = PacketLog::Record;

constexpr std::size_t kHeaderBytes = 4096;
// Each block begins with a record, so that a new reader knows where to start.
constexpr std::size_t kBlockBytes = 4 << 20;
constexpr std::size_t kSpareBlocks = 3;
constexpr std::size_t kMostBytes = 64 << 10;  // Of one read.

static_assert(std::atomic<Instant>::is_always_lock_free, "two processes share it");

std::uint64_t after(std::uint64_t position, const Record& record) {
  position += (sizeof record + record.bytes + 7) / 8 * 8;
  const std::size_t left = kBlockBytes - position % kBlockBytes;
  return left < sizeof record + kMostBytes ? position + left : position;
}

}  // namespace

std::size_t PacketLog::size_for(std::size_t bytes) {
  return kHeaderBytes + (bytes / (kBlockBytes - 2 * kMostBytes) + 1 + kSpareBlocks) * kBlockBytes;
}

PacketLog::PacketLog(int fd) {
  struct stat file {};
  void* memory = ::fstat(fd, &file) != 0 ? MAP_FAILED
                                         : ::mmap(nullptr, file.st_size, PROT_READ | PROT_WRITE,
                                                  MAP_SHARED | MAP_POPULATE, fd, 0);
  if (memory == MAP_FAILED) {
    throw std::system_error(errno, std::generic_category(), "cannot map the packets' memory");
  }
  memory_ = {static_cast<std::byte*>(memory), static_cast<std::size_t>(file.st_size)};
  capacity_ = memory_.size() - kHeaderBytes;
}

PacketLog::~PacketLog() { ::munmap(memory_.data(), memory_.size()); }

std::span<std::byte> PacketLog::room() const {
  return {at(header().end.load(std::memory_order_relaxed)) + sizeof(Record), kMostBytes};
}

void PacketLog::append(const Record& record) const {
  const std::uint64_t position = header().end.load(std::memory_order_relaxed);
  std::memcpy(at(position), &record, sizeof record);
  header().end.store(after(position, record));
}

std::optional<PacketLog::Entry> PacketLog::read(std::uint64_t position) const {
  if (position >= header().end.load()) return std::nullopt;
  Record record;
  std::memcpy(static_cast<void*>(&record), at(position), sizeof record);
  record.bytes = std::min<std::size_t>(record.bytes, kMostBytes);
  return Entry{record, {at(position) + sizeof record, record.bytes}, after(position, record)};
}

// The update changes nothing, but no earlier read of the log can be moved past it.
bool PacketLog::holds(std::uint64_t position) const {
  return header().end.fetch_add(0) + kBlockBytes <= position + capacity_;
}

double PacketLog::age_of(std::uint64_t position) const {
  return static_cast<double>(header().end.load() - position) /
         static_cast<double>(capacity_ - kBlockBytes);
}

std::uint64_t PacketLog::oldest() const {
  const std::uint64_t limit = (header().end.load() / kBlockBytes + kSpareBlocks) * kBlockBytes;
  return limit - std::min<std::uint64_t>(limit, capacity_);
}

// The lead doubles each time, up to half of the log.
std::uint64_t PacketLog::resume_at(unsigned overtaken) const {
  constexpr unsigned kDoublings = 6;
  if (overtaken <= 1) return oldest();
  const std::uint64_t blocks = capacity_ / kBlockBytes - kSpareBlocks;
  const std::uint64_t lead = blocks >> (1 + kDoublings - std::min(overtaken, kDoublings));
  return std::min(oldest() + lead * kBlockBytes, header().end.load());
}

std::byte* PacketLog::at(std::uint64_t position) const {
  return memory_.data() + kHeaderBytes + position % capacity_;
}

}  // namespace trainline
