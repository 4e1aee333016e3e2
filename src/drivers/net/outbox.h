#pragma once

#include <sys/types.h>

#include <cstddef>
#include <deque>
#include <string>
#include <string_view>
#include <system_error>

#include "base/bytes.h"
#include "net/frame_signer.h"

namespace trainline::net {

// One connection's queue of frames that the kernel has not taken yet.
class Outbox {
 public:
  // Messages are this queue's own memory. Payloads are shared with their sender.
  static constexpr std::size_t kMaxMessageBytes = 64 << 20;
  static constexpr std::size_t kMaxPayloadBytes = std::size_t{2} << 30;

  struct Frame {
    std::string_view message;
    Bytes payload;
    // Its receiver would notice if the payload's memory were reused too early (splicer.h).
    bool checked = false;
    bool signs_payload = true;
    FrameKind kind = FrameKind::plain;  // No other kind's payload is queued.
  };

  Outbox() = default;
  explicit Outbox(std::optional<FrameSigner> signer) : signer_(std::move(signer)) {}

  // False, and nothing is queued, if that would pass a limit.
  [[nodiscard]] bool push(Frame frame);
  [[nodiscard]] bool empty() const { return segments_.empty(); }

  // Writes some of the queue to a non-blocking socket. Fails with `operation_would_block` if the
  // socket is full.
  std::error_code write_some(int socket);

 private:
  // Any number of frames, of which only the last may have a payload.
  struct Segment {
    std::string heads;
    Bytes payload;
    bool may_be_spliced = false;
    // Memory that nothing else holds is reused as soon as it is written, while it is still queued.
    [[nodiscard]] bool is_spliced() const { return may_be_spliced && payload.is_shared(); }
    [[nodiscard]] std::size_t size() const { return heads.size() + payload.size(); }
  };
  ssize_t copy_some(int socket);
  void consume(std::size_t size);

  std::optional<FrameSigner> signer_;
  std::deque<Segment> segments_;
  std::size_t written_ = 0;  // Of the first segment.
  std::size_t message_bytes_ = 0;
  std::size_t payload_bytes_ = 0;
};

}  // namespace trainline::net
