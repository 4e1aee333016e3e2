#include "udp/packet_log.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/descriptor.h"

namespace trainline {
namespace {

// The reader is four times as quick as the writer. But after each overrun it holds on to a cut
// train for a quarter of the log, in which time the writer adds more than the log has to spare.
TEST(PacketLog, AQuickerReaderCatchesUpAfterItWasOvertaken) {
  constexpr std::size_t kBytes = 256 << 20;
  const Descriptor memory(::memfd_create("log", 0), "memfd_create");
  ASSERT_EQ(::ftruncate(memory.get(), static_cast<off_t>(PacketLog::size_for(kBytes))), 0);
  const PacketLog log(memory.get());
  const auto write = [&] { log.append({.bytes = 57'680}); };
  while (log.holds(0)) write();

  unsigned overtaken = 0;
  std::uint64_t position = 0;
  std::uint64_t cut = 0;
  for (unsigned reads = 0; const auto entry = log.read(position); ++reads) {
    if (log.holds(position < cut + kBytes / 4 ? cut : position)) {
      ASSERT_EQ(entry->record.bytes, 57'680);
      position = entry->next;
    } else {
      position = cut = log.resume_at(++overtaken);
      ASSERT_LT(overtaken, 6);
    }
    if (reads % 4 == 0) write();
  }
  EXPECT_GT(overtaken, 1);
}

}  // namespace
}  // namespace trainline
