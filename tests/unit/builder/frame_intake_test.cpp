#include "builder/frame_intake.h"

#include <gtest/gtest.h>

#include "base/frame_sum.h"

namespace trainline {
namespace {

constexpr std::size_t kFrame = 4;

// As a front-end sends them: with the sums of the frames that end in the message.
bool add(FrameIntake& intake, std::string_view read_out, std::string_view sent, std::size_t size,
         std::vector<Bytes>& frames) {
  const std::size_t begin = intake.received();
  std::vector<std::uint32_t> sums;
  for (std::size_t frame = begin / kFrame; frame < (begin + size) / kFrame; ++frame) {
    sums.push_back(frame_sum(Bytes::copy_of(read_out.substr(frame * kFrame, kFrame)).span()));
  }
  return intake.add(sums, Bytes::copy_of(sent.substr(begin, size)), frames);
}

std::string joined(const std::vector<Bytes>& frames) {
  std::string text;
  for (const Bytes& frame : frames) text.append(frame.text()).push_back('|');
  return text;
}

TEST(FrameIntake, MessagesOfAnySizeGiveTheSameFrames) {
  constexpr std::string_view kFragment = "abcdefghijklmnopqrst";
  for (std::size_t step = 1; step <= kFragment.size(); ++step) {
    FrameIntake intake(kFrame);
    std::vector<Bytes> frames;
    while (const std::size_t left = kFragment.size() - intake.received()) {
      ASSERT_TRUE(add(intake, kFragment, kFragment, std::min(step, left), frames));
    }
    EXPECT_EQ(joined(frames), "abcd|efgh|ijkl|mnop|qrst|") << step;
  }
}

TEST(FrameIntake, AChangedFrameIsTakenAgainFromItsStart) {
  FrameIntake intake(kFrame);
  std::vector<Bytes> frames;
  EXPECT_TRUE(add(intake, "abcdefghijkl", "abcdeXghijkl", 6, frames));
  EXPECT_FALSE(add(intake, "abcdefghijkl", "abcdeXghijkl", 6, frames));
  EXPECT_EQ(intake.received(), kFrame);
  EXPECT_TRUE(add(intake, "abcdefghijkl", "abcdefghijkl", 8, frames));
  EXPECT_EQ(joined(frames), "abcd|efgh|ijkl|");
}

TEST(FrameIntake, AFrameWithoutASumIsRefused) {
  std::vector<Bytes> frames;
  EXPECT_FALSE(FrameIntake(kFrame).add({}, Bytes::copy_of("abcd"), frames));
  EXPECT_TRUE(frames.empty());
}

}  // namespace
}  // namespace trainline
