#include "protocol/node.h"

#include <gtest/gtest.h>

#include "config/config.h"
#include "protocol/awake_clock.h"

namespace trainline {
namespace {

TEST(AwakeClock, SkipsAPauseButNotTheTimeBetweenTicks) {
  AwakeClock clock;
  const Instant start = clock.read(Instant{1h});
  EXPECT_EQ(clock.read(Instant{1h + 30ms}) - start, 30ms);
  EXPECT_EQ(clock.read(Instant{2h}) - start, 30ms + AwakeClock::kLongestStep);
}

TEST(AwakeClock, CountsAPlannedSleepButNotAPauseThatOutlastsIt) {
  AwakeClock clock;
  const Instant start = clock.read(Instant{1h});
  clock.set_alarm(Instant{1h + 200ms});
  EXPECT_EQ(clock.read(Instant{1h + 201ms}) - start, 201ms);
  clock.set_alarm(Instant{1h + 401ms});
  EXPECT_EQ(clock.read(Instant{2h}) - start, 401ms + AwakeClock::kLongestStep / 2);
}

TEST(Dials, NoTwoNodesDialEachOther) {
  for (const NodeId a : Config{}.nodes()) {
    for (const NodeId b : Config{}.nodes()) EXPECT_FALSE(dials(a, b) && dials(b, a));
  }
}

TEST(Messages, AnUnknownKindIsRefused) {
  std::string encoded = encode_message(Pull{{RunId{1}, TrainId{2}}, 3, 4});
  EXPECT_EQ(std::get<Pull>(decode_message(encoded).value()).size, 4U);
  encoded[0] = static_cast<char>(std::variant_size_v<AnyMessage>);
  EXPECT_FALSE(decode_message(encoded));
  encoded[3] = '\xff';
  EXPECT_FALSE(decode_message(encoded));
}

}  // namespace
}  // namespace trainline
