#include <gtest/gtest.h>

#include <set>

#include "device_client/feed.h"
#include "device_server/publishing/publisher.h"
#include "wire.h"

namespace trainline::devices {
namespace {

constexpr Duration kStep = 5ms;
const std::vector<Property> kProperties = {{.name = "count", .type = Type::integer}};
const std::vector<std::string> kDevices = {"watched/0", "watched/1", "watched/idle", "other"};

// One server and one subscriber. Counts go on rising across restarts, so that a value from an old
// incarnation would show as a step back.
class Streams : public testing::TestWithParam<int> {
 protected:
  Streams() {
    restart();
    Outbox out;
    feed_.emplace(1,
                  Feed::Plan{"server",
                             {{"watched/*"}},
                             {kDevices.begin(), kDevices.end() - 1},
                             false,
                             GetParam() % 2 == 0 ? 1U : 1000U},
                  now_, out);
    up.send(out, now_);
  }

  void restart() {
    publisher_.emplace(
        Incarnation{random() | 1U},
        Publisher::Limits{.log_bytes = 1000 * sizeof(Change), .window_bytes = 256 << 10});
    for (std::size_t at = 0; at < kDevices.size(); ++at) {
      publisher_->add_device(kDevices[at], kProperties, {truth_[at]}, {});
    }
  }

  void run(Duration span, bool changing = true) {
    for (const Instant end = now_ + span; now_ < end; now_ += kStep) {
      if (const std::uint32_t slot = random() % 4; changing && slot != 2) {
        publisher_->publish(slot, ++truth_[slot], WallTime(Duration(random() % 1000)));
      }
      for (const Message& message : up.receive(now_)) {
        if (const auto* open = std::get_if<Open>(&message)) publisher_->on_open({"c"}, *open, now_);
        if (const auto* ack = std::get_if<Ack>(&message)) publisher_->on_ack({"c"}, *ack, now_);
      }
      down.send(publisher_->flush(now_, {}), now_);
      listen();
    }
  }

  void expect_up_to_date() {
    up.loss = down.loss = up.straggling = down.straggling = 0;
    run(35s, false);
    for (std::size_t at = 0; at < 3; ++at) EXPECT_EQ(seen_[kDevices[at]].count, truth_[at]);
    for (const auto& [device, seen] : seen_) EXPECT_FALSE(seen.stale) << device;
    EXPECT_EQ(seen_.size(), 3);
  }

  std::mt19937_64 random{static_cast<std::uint64_t>(GetParam())};
  Wire up{random};
  Wire down{random};
  std::multiset<Event::Kind> kinds;

 private:
  struct Seen {
    std::int64_t count = -1;
    bool gap = false;
    bool stale = false;
  };

  void listen() {
    std::vector<Event> events;
    Outbox out;
    for (const Message& message : down.receive(now_)) {
      if (const auto* batch = std::get_if<Batch>(&message)) {
        feed_->on_batch(*batch, now_, {events, out});
      } else {
        feed_->on_begin(std::get<Begin>(message), now_, {events, out});
      }
    }
    feed_->on_tick(now_, {events, out});
    up.send(out, now_);
    for (const Event& event : events) judge(event);
  }

  void judge(const Event& event) {
    kinds.insert(event.kind);
    Seen& seen = seen_[std::string(event.device)];
    seen.gap |= event.kind == Event::Kind::gap;
    seen.stale |= event.kind == Event::Kind::stale;
    if (event.property.empty()) return;
    const auto count = std::get<std::int64_t>(event.reading.value);
    if (event.kind == Event::Kind::change) {
      EXPECT_EQ(count, seen.count + 1);
    } else if (seen.count >= 0) {
      EXPECT_TRUE(seen.gap ? count >= seen.count : seen.stale && count == seen.count);
    }
    seen = {count};
  }

  Instant now_{1h};
  std::optional<Publisher> publisher_;
  std::optional<Feed> feed_;
  std::array<std::int64_t, 4> truth_{};
  std::map<std::string, Seen> seen_;
};

TEST_P(Streams, LostAndLateMessagesAreRepairedUnseen) {
  up.loss = down.loss = 0.1;
  up.straggling = down.straggling = 0.02;
  run(20s);
  expect_up_to_date();
  EXPECT_EQ(kinds.count(Event::Kind::gap), 0);
}

TEST_P(Streams, AnOutageIsStaleAndOnlyALongOneIsAGap) {
  run(1s);
  up.loss = down.loss = 1;
  run(3s);
  expect_up_to_date();
  EXPECT_EQ(kinds.count(Event::Kind::stale), 3);
  EXPECT_EQ(kinds.count(Event::Kind::gap), 0);

  up.loss = down.loss = 1;
  run(12s);
  expect_up_to_date();
  EXPECT_EQ(kinds.count(Event::Kind::gap), 2);  // The idle device missed nothing.
}

TEST_P(Streams, NothingIsEverDisorderedRepeatedOrSkippedUnannounced) {
  for (int spell = 0; spell < 30; ++spell) {
    for (Wire* wire : {&up, &down}) {
      wire->loss = std::array{0.0, 0.3, 0.8, 1.0}[random() % 4];
      wire->straggling = std::array{0.0, 0.1, 0.9}[random() % 3];
    }
    if (up.chance(0.3)) restart();
    run(Duration(random() % Duration(4s).count()));
  }
  expect_up_to_date();
}

INSTANTIATE_TEST_SUITE_P(Seeds, Streams, testing::Range(0, 20));

TEST(Publisher, SendsASilentSubscriberOneWindowAndThenForgetsIt) {
  const Publisher::Limits limits;
  Publisher publisher(Incarnation{1}, limits);
  publisher.add_device("a", kProperties, {0}, {});
  publisher.on_open({"frozen"}, {1, 1, {{"*"}}, Incarnation{1}, 0, 1}, {});
  std::size_t sent = 0;
  for (Instant now{}; publisher.streams() != 0; now += 100ms) {
    ASSERT_LT(now, Instant{11s});
    for (int change = 0; change < 2000; ++change) publisher.publish(0, change, {});
    for (const auto& [peer, messages] : publisher.flush(now, {})) {
      for (const Message& message : messages)
        sent += std::get<Batch>(message).changes.size() * weight(Change{});
    }
  }
  EXPECT_GE(sent, limits.window_bytes);
  EXPECT_LE(sent, limits.window_bytes + limits.batch_bytes);
}

TEST(Publisher, SendsChangesWhileItStillIntroducesDevicesAndOnlyAsFastAsTheyAreTaken) {
  Publisher publisher(Incarnation{1}, {});
  for (int n = 0; n < 100'000; ++n) publisher.add_device(std::to_string(n), kProperties, {0}, {});
  publisher.on_open({"c"}, {1, 1, {{"*"}}}, {});
  const std::vector<Message> first = publisher.flush({}, {}).at({"c"});
  const auto& last = std::get<Batch>(first.back());
  EXPECT_LT(last.known + last.introduced.size(), 5000);

  publisher.publish(0, 1, {});
  publisher.publish(99'999, 1, {});
  const std::vector<Message> second = publisher.flush({}, {}).at({"c"});
  ASSERT_EQ(second.size(), 1);
  const auto& batch = std::get<Batch>(second[0]);
  EXPECT_EQ(batch.changes.size(), 1);
  EXPECT_TRUE(batch.introduced.empty() && !batch.as_of);
}

TEST(Publisher, VouchesForNoValueUntilItsDriversHaveCaughtUpWithAPause) {
  Publisher publisher(Incarnation{1}, {});
  publisher.add_device("a", kProperties, {0}, {});
  publisher.on_open({"c"}, {1, 1, {{"*"}}}, {});
  const WallTime start(1h);
  const auto change_at = [&](Duration since) {
    publisher.publish(0, 1, start + since);
    return std::get<Batch>(publisher.flush({}, start + since).at({"c"}).back());
  };
  change_at(0ms);
  const Batch before = change_at(50ms);
  EXPECT_FALSE(before.changes.at(0).late);
  const Batch woken = change_at(250ms);
  EXPECT_TRUE(woken.changes.at(0).late);
  EXPECT_EQ(woken.as_of, before.as_of);
  const Batch after = change_at(360ms);
  EXPECT_FALSE(after.changes.at(0).late);
  EXPECT_EQ(after.as_of, start + 360ms);
}

}  // namespace
}  // namespace trainline::devices
