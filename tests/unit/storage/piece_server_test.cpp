#include "storage/piece_server.h"

#include <gmock/gmock.h>

#include "fakes.h"

namespace trainline {
namespace {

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
