#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>

#include "base/ids.h"
#include "config/config.h"
#include "protocol/lanes.h"

namespace trainline::net {

// What a connection carries (protocol/lanes.h).
enum class Lane : std::uint16_t { messages, bulk };

// A connection opens with the dialler's hello and then the listener's. Its layout never changes, so
// that any two versions can tell each other why they will not talk.
struct Hello {
  static constexpr std::array<char, 8> kMagic{'T', 'R', 'A', 'I', 'N', 'L', 'N', '\n'};
  // In a hall with credentials, where a handshake follows (handshake.h).
  static constexpr std::array<char, 8> kSecuredMagic{'T', 'R', 'A', 'I', 'N', 'L', 'S', '\n'};

  std::array<char, 8> magic{};
  std::uint32_t version = 0;
  std::uint16_t sender_role = 0;
  Lane lane = Lane::messages;
  std::uint32_t sender_index = 0;
  std::uint32_t receiver_role = 0;
  std::uint32_t receiver_index = 0;

  static Hello between(NodeId sender, NodeId receiver);
  [[nodiscard]] bool secured() const { return magic == kSecuredMagic; }
  [[nodiscard]] bool is_trainline() const { return magic == kMagic || secured(); }
  [[nodiscard]] NodeId sender() const { return {static_cast<Role>(sender_role), sender_index}; }
  [[nodiscard]] NodeId receiver() const {
    return {static_cast<Role>(receiver_role), receiver_index};
  }
};
static_assert(sizeof(Hello) == 28);

// Why `self` refuses a hello that it was dialled with. Empty if it does not.
std::string objection_to_caller(const Hello& hello, const Config& config, NodeId self);
// Why the sender of `call` refuses the answer to it. Empty if it does not.
std::string objection_to_answer(const Hello& hello, const Hello& call);

// All but the first are for nodes of one machine (loans.h).
enum class FrameKind : std::uint8_t {
  plain,
  lent,        // The payload is not on the connection. The message ends with its address.
  loan_offer,  // A LoanOffer stands in the message's place.
};

// After the hellos come frames: this prefix, the encoded message, the payload.
struct FramePrefix {
  static constexpr unsigned kKindShift = 29;

  std::uint32_t message_bytes = 0;  // Its top bits are the frame's kind.
  std::uint32_t payload_bytes = 0;

  static FramePrefix of(FrameKind kind, std::size_t message_bytes, std::size_t payload_bytes) {
    return {static_cast<std::uint32_t>(message_bytes | std::size_t{raw(kind)} << kKindShift),
            static_cast<std::uint32_t>(payload_bytes)};
  }
  [[nodiscard]] FrameKind kind() const {
    return static_cast<FrameKind>(message_bytes >> kKindShift);
  }
  [[nodiscard]] std::size_t message_size() const { return message_bytes % (1U << kKindShift); }
};

}  // namespace trainline::net
