// One connection's bytes: a hello, then frames.

#include <algorithm>
#include <cstring>

#include "harness.h"
#include "net/inbox.h"
#include "net/wire.h"

namespace trainline::fuzz {
namespace {

template <class T>
std::string bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

std::string frame(const Message& message, std::uint32_t payload_bytes) {
  const std::string encoded = encode_message(message);
  return bytes_of(net::FramePrefix{static_cast<std::uint32_t>(encoded.size()), payload_bytes}) +
         encoded + std::string(payload_bytes, 'p');
}

struct Transcript : net::Inbox::Sink {
  Bytes landing(const Message& /*message*/, std::size_t size) override {
    return size % 2 == 0 ? Bytes::allocate(size) : Bytes{};
  }
  void deliver(const Message& message, const Bytes& payload) override {
    events.push_back(encode_message(message) + std::string(payload.text()));
  }
  std::vector<std::string> events;
};

std::vector<std::string> receive(std::string_view stream, std::size_t most_at_once) {
  Transcript transcript;
  net::Inbox inbox(transcript, {.message_bytes = 16 << 10, .payload_bytes = 16 << 10});
  while (!stream.empty()) {
    std::size_t read = 0;
    for (const auto space : inbox.space()) {
      read += stream.substr(read, most_at_once - read)
                  .copy(reinterpret_cast<char*>(space.data()), space.size());
    }
    check(read > 0, "an inbox always has room");
    stream.remove_prefix(read);
    if (const auto error = inbox.received(read)) {
      transcript.events.emplace_back(*error);
      break;
    }
  }
  return transcript.events;
}

}  // namespace

std::vector<std::string> seeds() {
  const std::string hello = bytes_of(net::Hello::between(frontend_node(1), builder_node(0)));
  return {hello + frame(Offer{}, 0) + frame(FragmentData{}, 101) + frame(Closed{}, 0),
          hello + frame(StatusReply{std::string(5000, 'x')}, 6000) + frame(Pull{}, 0)};
}

void run(std::string_view input) {
  net::Hello hello;
  if (input.size() < sizeof hello) return;
  std::memcpy(&hello, input.data(), sizeof hello);
  net::objection_to_caller(hello, Config{}, builder_node(0));
  net::objection_to_answer(hello, net::Hello::between(builder_node(0), frontend_node(1)));
  input.remove_prefix(sizeof hello);
  check(receive(input, 1 + hello.sender_index % 5000) == receive(input, input.size()),
        "frames do not depend on how the bytes were cut up");
}

}  // namespace trainline::fuzz
