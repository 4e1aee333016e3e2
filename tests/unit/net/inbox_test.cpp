#include "net/inbox.h"

#include <random>

#include "net/wire.h"
#include "test_peer.h"

namespace trainline::net {
namespace {

struct Collector final : Inbox::Sink {
  Bytes landing(const Message& /*message*/, std::size_t /*size*/) override { return {}; }
  void deliver(const Message& message, const Bytes& payload) override {
    frames.emplace_back(encode_message(message), payload.text());
  }
  std::vector<std::pair<std::string, std::string>> frames;
};

TEST(Inbox, FramesSurviveAnyCutOfTheStream) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    const auto some_size = [&] {
      const std::array<std::size_t, 4> around{0, 0, Inbox::kWindow - 30, 3 * Inbox::kWindow};
      return around[random() % 4] + random() % 2 * (random() % 40);
    };
    Collector sent;
    std::string stream;
    for (unsigned i = 0; i < 30; ++i) {
      sent.deliver(StatusReply{std::string(some_size(), 'x')}, patterned(some_size(), i));
      const auto& [message, payload] = sent.frames.back();
      const FramePrefix prefix{std::uint32_t(message.size()), std::uint32_t(payload.size())};
      stream.append(reinterpret_cast<const char*>(&prefix), sizeof prefix) += message + payload;
    }

    Collector got;
    Inbox inbox(got, {1 << 20, 1 << 20});
    for (std::string_view rest = stream; !rest.empty();) {
      const std::size_t cut = 1 + random() % (seed % 2 == 0 ? 9 : 20'000);
      std::size_t size = 0;
      for (const auto space : inbox.space()) {
        size += rest.copy(reinterpret_cast<char*>(space.data()), std::min(space.size(), cut - size),
                          size);
      }
      rest.remove_prefix(size);
      ASSERT_EQ(inbox.received(size), std::nullopt) << seed;
    }
    ASSERT_TRUE(got.frames == sent.frames) << seed;
  }
}

}  // namespace
}  // namespace trainline::net
