#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>

#include "base/ids.h"
#include "config/config.h"

namespace trainline::net {

// A connection opens with the dialler's hello and then the listener's. Its layout never changes, so
// that any two versions can tell each other why they will not talk.
struct Hello {
  static constexpr std::array<char, 8> kMagic{'T', 'R', 'A', 'I', 'N', 'L', 'N', '\n'};

  std::array<char, 8> magic{};
  std::uint32_t version = 0;
  std::uint32_t sender_role = 0;
  std::uint32_t sender_index = 0;
  std::uint32_t receiver_role = 0;
  std::uint32_t receiver_index = 0;

  static Hello between(NodeId sender, NodeId receiver);
  [[nodiscard]] NodeId sender() const { return {static_cast<Role>(sender_role), sender_index}; }
  [[nodiscard]] NodeId receiver() const {
    return {static_cast<Role>(receiver_role), receiver_index};
  }
};
static_assert(sizeof(Hello) == 28);

// Why `self` refuses a hello that it was dialled with. Empty if it does not.
std::string objection_to_caller(const Hello& hello, const Config& config, NodeId self);
// Why `self` refuses the answer that it got from dialling `peer`. Empty if it does not.
std::string objection_to_answer(const Hello& hello, NodeId self, NodeId peer);

// After the hellos come frames: this prefix, the encoded message, the payload.
struct FramePrefix {
  std::uint32_t message_bytes = 0;
  std::uint32_t payload_bytes = 0;
};

}  // namespace trainline::net
