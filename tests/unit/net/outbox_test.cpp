#include "net/outbox.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/descriptor.h"
#include "net/splicer.h"
#include "net/wire.h"

namespace trainline::net {
namespace {

// The frames of a block of small trains are put together only for one message.
TEST(Outbox, SendsAPayloadThatIsReusedAtOnceUnchanged) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  const Descriptor sender(ends[0], "a socket");
  const Descriptor receiver(ends[1], "a socket");
  std::vector memory(Splicer::kWorthFrom, std::byte{1});
  const auto reuse = [&memory](std::byte* /*data*/) { std::ranges::fill(memory, std::byte{2}); };

  Outbox outbox;
  ASSERT_TRUE(
      outbox.push({.payload = Bytes({memory.data(), reuse}, memory.size()), .checked = true}));
  ASSERT_FALSE(outbox.write_some(sender.get()));
  ASSERT_EQ(memory.front(), std::byte{2});

  std::vector<std::byte> arrived(sizeof(FramePrefix) + memory.size());
  ASSERT_EQ(recv(receiver.get(), arrived.data(), arrived.size(), 0), std::ssize(arrived));
  EXPECT_EQ(std::count(arrived.begin() + sizeof(FramePrefix), arrived.end(), std::byte{1}),
            std::ssize(memory));
}

}  // namespace
}  // namespace trainline::net
