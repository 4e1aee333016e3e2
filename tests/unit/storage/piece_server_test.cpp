#include "storage/piece_server.h"

#include <gmock/gmock.h>

namespace trainline {
namespace {

class SteppedHost final : public Host {
 public:
  Instant time{1h};
  std::vector<std::pair<NodeId, Message>> sent;

  [[nodiscard]] NodeId self() const override { return storage_node(0); }
  Instant now() override { return time; }
  WallTime wall() override { return {}; }
  std::uint64_t random() override { return 0; }
  void send(NodeId to, const Message& message, Bytes /*payload*/) override {
    sent.emplace_back(to, message);
  }
  void tick_within(Duration /*wait*/) override {}
  [[nodiscard]] bool linked(NodeId /*peer*/) const override { return true; }
  void offload(Pool /*pool*/, std::function<void()> work, Done done) override {
    jobs_.emplace_back(std::move(work), std::move(done));
  }
  void finish_jobs() {
    for (; !jobs_.empty(); jobs_.pop_front()) {
      jobs_.front().first();
      jobs_.front().second(nullptr);
    }
  }

 private:
  std::deque<std::pair<std::function<void()>, Done>> jobs_;
};

// It has whatever it is asked for.
class EndlessShelf final : public Shelf {
 public:
  std::optional<Piece> read(const PieceKey& key) override {
    const Bytes bytes = Bytes::copy_of("frames");
    return Piece{{key, digest_of(bytes)}, bytes};
  }
  std::vector<RangeKey> ranges() override { return {}; }
  void store(std::span<const Piece> /*pieces*/) override {}
  ShelfListing list(RangeKey /*range*/, bool /*audit*/) override { return {}; }
  void seal(FileKey /*file*/, std::span<const PieceKey> /*keep*/,
            const std::optional<FileContents>& /*contents*/) override {}
  void set_visible(FileKey /*file*/, bool /*visible*/) override {}
  void remove(FileKey /*file*/) override {}
  std::uint64_t free_bytes() override { return 0; }
  CatalogMark mark() override { return {}; }
  std::vector<std::string> read_catalog() override { return {}; }
  void replace_catalog(HallId /*hall*/, const std::string& /*snapshot*/) override {}
  void append_to_catalog(std::span<const std::string> /*entries*/) override {}
};

class Serving : public testing::Test {
 protected:
  static constexpr NodeId kNewcomer{Role::client, 1000};

  // The asker takes none of them.
  void ask(NodeId from, std::uint64_t pieces) {
    for (std::uint64_t train = 0; train < pieces; ++train) {
      server.on_message(from, PieceRequest{{.train = TrainId{train}, .part = module_part(0)}});
    }
    host.finish_jobs();
  }
  void let_stall(unsigned clients) {
    for (unsigned index = 0; index < clients; ++index) ask({Role::client, index}, 100);
  }
  template <class Kind>
  auto sent_to(std::optional<NodeId> to) const {
    return std::ranges::count_if(host.sent, [&](const auto& it) {
      return (!to || it.first == to) && std::holds_alternative<Kind>(it.second);
    });
  }

  SteppedHost host;
  Catalog catalog;
  EndlessShelf shelf;
  PieceReceiver receiver{host, {}, 0};
  RangeReader reader{host, receiver, 2};
  Rebuilder rebuilder{host, catalog, reader, 0};
  SpareTime spare{host, 128 << 10, [] { return false; }};
  PieceServer server{host, catalog, shelf, rebuilder, spare, [](RangeKey /*range*/) {}};
};

TEST_F(Serving, ReadersThatTakeNothingHoldUpNoOther) {
  let_stall(10);
  ask(kNewcomer, 1);
  EXPECT_EQ(sent_to<PieceOffer>(kNewcomer), 1);
}

TEST_F(Serving, BehindAnyNumberOfThemRepairIsServedAndAReaderIsToldToWait) {
  let_stall(200);
  EXPECT_LT(sent_to<PieceOffer>(std::nullopt), 100) << "memory is bounded";
  ask(storage_node(1), 1);
  EXPECT_EQ(sent_to<PieceOffer>(storage_node(1)), 1);
  ask(kNewcomer, 1);
  host.time += 2900ms;
  server.on_tick();
  EXPECT_EQ(sent_to<Ping>(kNewcomer), 1);
}

}  // namespace
}  // namespace trainline
