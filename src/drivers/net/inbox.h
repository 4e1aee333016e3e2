#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <span>
#include <string_view>

#include "base/bytes.h"
#include "net/frame_signer.h"
#include "net/loans.h"
#include "protocol/messages.h"

namespace trainline::net {

// Cuts one connection's bytes into frames. Small messages are read many at a time into a window;
// a payload is read straight into its place, but for what had already come into the window.
class Inbox {
 public:
  static constexpr std::size_t kWindow = 4096;

  struct Limits {
    std::size_t message_bytes = 0;
    std::size_t payload_bytes = 0;
  };
  class Sink {
   public:
    virtual ~Sink() = default;
    // As Node::landing.
    virtual Bytes landing(const Message& message, std::size_t size) = 0;
    virtual void deliver(const Message& message, const Bytes& payload) = 0;
    // As in Borrower. A sink that accepts no offer can take no loan.
    virtual void on_loan_offer(const LoanOffer& /*offer*/) {}
    virtual bool take_loan(std::uint64_t /*address*/, std::span<std::byte> /*payload*/) {
      return false;
    }
  };

  Inbox(Sink& sink, Limits limits, std::optional<FrameSigner> signer = {})
      : sink_(sink), limits_(limits), signer_(std::move(signer)) {
    if (signer_) limits_.message_bytes += FrameSigner::kMostAddedBytes;
  }

  // Where the next bytes go, in this order. The second span is never empty.
  std::array<std::span<std::byte>, 2> space();
  // Takes `size` bytes that were put in space(). After an error the inbox is of no further use.
  [[nodiscard]] std::optional<std::string_view> received(std::size_t size);

 private:
  std::optional<std::string_view> parse(std::span<const std::byte>& unread);
  bool fill_body(std::span<const std::byte>& unread);
  std::optional<std::string_view> begin_message(std::span<const std::byte> encoded);

  Sink& sink_;
  Limits limits_;
  std::optional<FrameSigner> signer_;
  std::array<std::byte, kWindow> window_{};
  std::size_t window_filled_ = 0;  // Zero while there is a body.

  // The payload of `message_` or, if there is none yet, a message too long for the window.
  Bytes body_;
  std::size_t body_filled_ = 0;
  std::optional<Message> message_;
  std::size_t payload_bytes_ = 0;
  FrameKind kind_ = FrameKind::plain;
};

}  // namespace trainline::net
