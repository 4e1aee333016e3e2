#include "control/log/catalog_feed.h"

#include <gtest/gtest.h>

#include <deque>

#include "protocol/mirror/catalog_mirror.h"

namespace trainline {
namespace {

constexpr RunId kRun{1};
constexpr TrainId kFirst{100};
constexpr std::size_t kMegabyte = 1 << 20;
constexpr unsigned kControls = 3;
constexpr Duration kStep = 10ms;

struct Sent {
  NodeId from;
  NodeId to;
  Message message;
  Bytes payload;
  std::size_t bytes = 0;
};

class Endpoint final : public Host {
 public:
  Endpoint(NodeId self, const Instant& time, std::deque<Sent>& link)
      : self_(self), time_(time), link_(link) {}

  [[nodiscard]] NodeId self() const override { return self_; }
  Instant now() override { return time_; }
  WallTime wall() override { return WallTime{time_.time_since_epoch()}; }
  std::uint64_t random() override { return 0; }
  using Host::send;
  void send(NodeId to, const Message& message, Bytes payload) override {
    const std::size_t bytes = encode_message(message).size() + payload.size();
    link_.push_back({self_, to, message, std::move(payload), bytes});
  }
  void tick_within(Duration /*wait*/) override {}
  [[nodiscard]] bool linked(NodeId /*peer*/) const override { return true; }
  void offload(Pool /*pool*/, std::function<void()> /*work*/, Done /*done*/) override {}

 private:
  NodeId self_;
  const Instant& time_;
  std::deque<Sent>& link_;
};

// Three control nodes with one catalog, and a mirror behind a slow link.
class SlowFeed {
 public:
  SlowFeed(NodeId node, std::size_t bytes_a_second)
      : node_(node), bytes_a_step_(bytes_a_second / (1s / kStep)) {
    for (unsigned index = 0; index < kControls; ++index) {
      feeds_.emplace_back(controls_.emplace_back(control_node(index), time_, down_), catalog);
    }
    append(CallEpoch{Epoch{1}, {}});
    append(BeginEpoch{Epoch{1}, HallId{7}});
    RunSettings settings{.shape = {1, 1, 1, 1}, .builders = 1, .storage = 2};
    settings.trains_per_file = 200;
    append(StartRun{1, settings, kFirst, kFirst + 199});
  }

  void append(const Command& command) {
    const std::string entry = encode_entry({catalog.index() + 1, {command}, 1});
    const std::uint64_t history = catalog.history();
    CatalogFeed::Effects effects;
    catalog.apply(entry, [&](const Command& it) { effects.note(it, catalog); });
    for (CatalogFeed& feed : feeds_) feed.add(history, entry, effects);
  }
  void record(unsigned megabytes) {
    for (unsigned count = 0; count < megabytes; ++count) {
      const TrainId train = catalog.find(kRun)->unread;
      const Series series{"A", "b", "", {{train, {{}, std::string(kMegabyte, 'x')}}}};
      append(RecordReadings{kRun, {train, train, {series}}});
    }
  }
  void step() {
    time_ += kStep;
    mirror.on_tick();
    for (const Sent& sent : std::exchange(up_, {})) serve(sent);
    most_queued = std::max(most_queued, queued());
    for (credit_ += bytes_a_step_; !down_.empty() && down_.front().bytes <= credit_;) {
      const Sent sent = std::move(down_.front());
      down_.pop_front();
      credit_ -= sent.bytes;
      received += sent.bytes;
      mirror.on_message(sent.from, sent.message, sent.payload);
    }
    if (down_.empty()) credit_ = 0;
  }
  bool catches_up(Duration patience) {
    for (const Instant end = time_ + patience; time_ < end; step()) {
      if (mirror.catalog().index() == catalog.index()) return true;
    }
    return false;
  }
  void serve(const Sent& sent) {
    CatalogFeed& feed = feeds_.at(sent.to.index);
    if (const auto* from = std::get_if<Subscribe>(&sent.message)) feed.subscribe(node_, *from);
    if (const auto* mark = std::get_if<FeedMark>(&sent.message)) feed.on_mark(node_, *mark);
    if (std::holds_alternative<Unsubscribe>(sent.message)) feed.unsubscribe(node_);
    if (const auto* report = std::get_if<Report>(&sent.message)) {
      controls_.at(sent.to.index)
          .send(node_, ControlBeat{catalog.identity(), feed.on_report(node_, *report), true});
    }
  }
  [[nodiscard]] std::size_t queued() const {
    std::size_t bytes = 0;
    for (const Sent& sent : down_) bytes += sent.bytes;
    return bytes;
  }
  [[nodiscard]] const std::deque<Sent>& from_mirror() const { return up_; }

  Catalog catalog;
  std::size_t received = 0;
  std::size_t most_queued = 0;

 private:
  NodeId node_;
  std::size_t bytes_a_step_;
  std::size_t credit_ = 0;
  Instant time_{1h};
  std::deque<Sent> down_;
  std::deque<Sent> up_;
  std::deque<Endpoint> controls_;
  std::deque<CatalogFeed> feeds_;
  Endpoint host_{node_, time_, up_};

 public:
  CatalogMirror mirror{host_, kControls, {}};
};

TEST(CatalogFeed, ASnapshotThatTakesSecondsIsSentOnce) {
  SlowFeed hall(builder_node(0), 4 * kMegabyte);
  hall.record(20);
  ASSERT_TRUE(hall.catches_up(6s));
  EXPECT_LT(hall.received, 21 * kMegabyte);
  EXPECT_LT(hall.most_queued, CatalogFeed::kWindowBytes * 5 / 4);
  EXPECT_TRUE(hall.mirror.catalog().snapshot() == hall.catalog.snapshot());
}

TEST(CatalogFeed, AVerySlowLinkGetsThereInTheEnd) {
  SlowFeed hall(builder_node(0), kMegabyte / 4);
  hall.record(10);
  ASSERT_TRUE(hall.catches_up(180s));
  hall.record(10);
  ASSERT_TRUE(hall.catches_up(180s));
  EXPECT_LT(hall.most_queued, CatalogFeed::kWindowBytes * 4);
  EXPECT_TRUE(hall.mirror.catalog().snapshot() == hall.catalog.snapshot());
}

TEST(CatalogFeed, AskingAgainQueuesNothingMore) {
  SlowFeed hall(builder_node(0), kMegabyte);
  hall.record(5);
  for (int count = 0; count < 20; ++count)
    hall.serve({builder_node(0), control_node(0), Subscribe{}});
  EXPECT_LT(hall.queued(), CatalogFeed::kWindowBytes * 5 / 4);
}

TEST(CatalogFeed, ANodeThatHasSleptThroughTooMuchGetsASnapshot) {
  SlowFeed hall(builder_node(0), 100 * kMegabyte);
  ASSERT_TRUE(hall.catches_up(1s));
  hall.serve({builder_node(0), hall.mirror.feed().value(), Report{}});
  hall.record(80);
  EXPECT_LT(hall.queued(), CatalogFeed::kWindowBytes * 5 / 4);
  ASSERT_TRUE(hall.catches_up(5s));
  EXPECT_TRUE(hall.mirror.catalog().snapshot() == hall.catalog.snapshot());
}

TEST(CatalogFeed, AClientGetsNoValuesAndStillKnowsTheirLedger) {
  SlowFeed hall({Role::client, 1}, kMegabyte);
  hall.record(3);
  ASSERT_TRUE(hall.catches_up(1s));
  hall.record(3);
  for (TrainId train = kFirst; train <= kFirst + 199; train = train + 1) {
    hall.append(Decide{kRun, {.train = train, .outcome = Outcome::lost}});
  }
  const RangeKey range{kRun, 0};
  hall.append(Place{.range = range, .version = 1, .nodes = StorageSet::first(2)});
  ASSERT_EQ(hall.catalog.placement(range)->version, 1);
  ASSERT_TRUE(hall.catches_up(1s));
  EXPECT_LT(hall.received, kMegabyte / 8);
  EXPECT_TRUE(hall.mirror.catalog().snapshot() == hall.catalog.snapshot_with_values_of(RunId{}));
}

TEST(CatalogFeed, AClientGetsTheValuesThatItAsksFor) {
  SlowFeed hall({Role::client, 1}, 10 * kMegabyte);
  hall.mirror.take_values_of(kRun);
  hall.record(2);
  ASSERT_TRUE(hall.catches_up(1s));
  hall.record(2);
  ASSERT_TRUE(hall.catches_up(1s));
  EXPECT_TRUE(hall.mirror.catalog().snapshot() == hall.catalog.snapshot());
}

// A frame has a limit, and a catalog has none.
TEST(CatalogFeed, AWitnessSendsItsCopyInSmallFrames) {
  SlowFeed hall(builder_node(0), 10 * kMegabyte);
  hall.record(2);
  ASSERT_TRUE(hall.catches_up(1s));
  hall.mirror.on_message(control_node(0), WitnessCopyRequest{}, {});
  PartReceiver parts;
  std::optional<PartReceiver::Whole> whole;
  for (const Sent& sent : hall.from_mirror()) {
    EXPECT_LT(sent.bytes, kMegabyte / 8);
    const auto* part = std::get_if<CatalogPart>(&sent.message);
    if (part != nullptr) whole = parts.add(sent.from, *part, sent.payload);
  }
  ASSERT_TRUE(whole);
  EXPECT_TRUE(std::holds_alternative<WitnessCopy>(whole->message));
  EXPECT_TRUE(whole->payload.text() == hall.catalog.snapshot());
}

}  // namespace
}  // namespace trainline
