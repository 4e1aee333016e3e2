#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "net/wire.h"
#include "security/pki.h"

namespace trainline::net {

// Signs, or checks, the frames that go one way over one connection of a hall with credentials.
//
// A message ends with its payload's SHA-256 if that is signed too, the size of this digest in one
// byte, and a code. The code covers all that, the payload's size, and the frame's kind and place in
// the connection. So no frame can be altered, repeated or left out.
class FrameSigner {
 public:
  static constexpr std::size_t kCodeBytes = 16;
  static constexpr std::size_t kMostAddedBytes = 32 + 1 + kCodeBytes;

  explicit FrameSigner(std::string_view key) : mac_(key) {}

  std::string sign(std::string_view message, std::span<const std::byte> payload, bool with_payload,
                   FrameKind kind = FrameKind::plain);

  // The message alone. Nothing if this is not the next frame that was signed.
  std::optional<std::string_view> open(std::string_view signed_message, std::size_t payload_bytes,
                                       FrameKind kind = FrameKind::plain);
  // For the payload of the frame that was opened last.
  [[nodiscard]] bool accepts(std::span<const std::byte> payload) const;

 private:
  std::string next_code(std::string_view text, std::uint64_t payload_bytes, FrameKind kind);

  security::Mac mac_;
  std::uint64_t frames_ = 0;
  std::string digest_;
};

// One connection's. Empty in a hall without credentials.
struct Signers {
  std::optional<FrameSigner> sending;
  std::optional<FrameSigner> receiving;
};

}  // namespace trainline::net
