#include "udp/packet_loans.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/descriptor.h"

namespace trainline {
namespace {

class Loans : public testing::Test {
 protected:
  Loans() {
    const Descriptor memory(::memfd_create("log", 0), "memfd_create");
    EXPECT_EQ(::ftruncate(memory.get(), static_cast<off_t>(PacketLog::size_for(1 << 20))), 0);
    log = std::make_shared<PacketLog>(memory.get());
    loans = PacketLoans(log);
    write('f');
  }

  void write(char value) const {
    std::ranges::fill(log->room(), static_cast<std::byte>(value));
    log->append({.bytes = 57'680});
  }
  std::shared_ptr<const LentFrame> lend(unsigned train) {
    return loans.lend(TrainId{train}, {log->read(0).value().bytes.data()}, 3, 0);
  }
  void flow_until(double age) {
    while (log->age_of(0) <= age) {
      write('x');
      loans.rescue(runs);
    }
  }

  std::shared_ptr<PacketLog> log;
  PacketLoans loans;
  std::vector<PacketSorter::Run> runs;
};

TEST_F(Loans, ARunsFrameIsCopiedOnlyWhenItsLoanIsDue) {
  runs = {{TrainId{10}, TrainId{20}}};
  const auto frame = lend(10);
  flow_until(0.1);
  EXPECT_FALSE(frame->words().is_whole());
  flow_until(0.12);
  EXPECT_TRUE(frame->words().is_whole());
  flow_until(2);
  EXPECT_EQ(frame->gather().text(), "fff");
}

TEST_F(Loans, AFrameOfNoRunLastsAsLongAsTheLogUnlessWordOfItsRunComes) {
  const auto before = lend(9), within = lend(10);
  flow_until(0.95);
  EXPECT_EQ(before->gather().text(), "fff");
  runs = {{TrainId{10}, TrainId{20}}};
  flow_until(2);
  EXPECT_TRUE(before->gather().empty());
  EXPECT_EQ(within->gather().text(), "fff");
}

// As after a restart, when the front-end has yet to hear of the runs.
TEST_F(Loans, AFrameThatWasReadLateIsCopiedAtOnce) {
  flow_until(0.12);
  const auto late = lend(1);
  EXPECT_TRUE(late->words().is_whole());
  flow_until(2);
  EXPECT_EQ(late->gather().text(), "fff");
}

}  // namespace
}  // namespace trainline
