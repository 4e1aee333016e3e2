#include "net/frame_signer.h"

#include <gtest/gtest.h>

#include <vector>

namespace trainline::net {
namespace {

TEST(FrameSigner, NoticesEveryAlteredByte) {
  std::vector<std::byte> payload(100);
  const std::string sent = FrameSigner("key").sign("delete run 7", payload, true);
  for (std::size_t at = 0; at < sent.size(); ++at) {
    std::string altered = sent;
    altered[at] = static_cast<char>(altered[at] + 1);
    EXPECT_FALSE(FrameSigner("key").open(altered, payload.size()));
    EXPECT_FALSE(FrameSigner("key").open(sent.substr(0, at), payload.size()));
  }
  EXPECT_FALSE(FrameSigner("key").open(sent, payload.size() + 1));
  EXPECT_FALSE(FrameSigner("key").open(sent, payload.size(), FrameKind::lent));
  EXPECT_FALSE(FrameSigner("another key").open(sent, payload.size()));

  FrameSigner receiver("key");
  EXPECT_EQ(receiver.open(sent, payload.size()), "delete run 7");
  EXPECT_TRUE(receiver.accepts(payload));
  payload.back() = std::byte{1};
  EXPECT_FALSE(receiver.accepts(payload));
}

TEST(FrameSigner, TakesFramesOnlyOnceAndInOrder) {
  FrameSigner sender("key");
  const std::string first = sender.sign("stop", {}, true);
  const std::string second = sender.sign("stop", {}, true);
  EXPECT_FALSE(FrameSigner("key").open(second, 0));
  FrameSigner receiver("key");
  EXPECT_TRUE(receiver.open(first, 0));
  EXPECT_TRUE(receiver.open(second, 0));
  EXPECT_FALSE(receiver.open(second, 0));
}

}  // namespace
}  // namespace trainline::net
