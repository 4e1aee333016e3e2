#include "net/outbox.h"

#include <sys/socket.h>
#include <sys/uio.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cerrno>
#include <span>

#include "net/splicer.h"
#include "net/wire.h"

namespace trainline::net {
namespace {

constexpr std::size_t kSegmentHeads = 64 << 10;  // So that what was written is soon freed.
constexpr std::size_t kBytesPerWrite = 4 << 20;  // Then other connections get their turn.
constexpr std::size_t kSpansPerWrite = 64;

}  // namespace

bool Outbox::push(Frame frame) {
  std::string signed_message;
  if (signer_) {
    frame.message = signed_message =
        signer_->sign(frame.message, frame.payload.span(), frame.signs_payload, frame.kind);
    if (frame.signs_payload) frame.checked = false;  // A change would now cost the link.
  }
  const std::string_view message = frame.message;
  const FramePrefix prefix = FramePrefix::of(frame.kind, message.size(), frame.payload.size());
  Bytes payload = frame.kind == FrameKind::plain ? std::move(frame.payload) : Bytes{};
  const std::size_t head_bytes = sizeof prefix + message.size();
  if (message_bytes_ + head_bytes > kMaxMessageBytes ||
      payload_bytes_ + payload.size() > kMaxPayloadBytes) {
    return false;
  }
  message_bytes_ += head_bytes;
  payload_bytes_ += payload.size();

  if (empty() || !segments_.back().payload.empty() ||
      segments_.back().heads.size() >= kSegmentHeads) {
    segments_.emplace_back();
  }
  Segment& segment = segments_.back();
  segment.heads.append(reinterpret_cast<const char*>(&prefix), sizeof prefix).append(message);
  segment.may_be_spliced = frame.checked && payload.size() >= Splicer::kWorthFrom;
  segment.payload = std::move(payload);
  return true;
}

std::error_code Outbox::write_some(int socket) {
  for (std::size_t total = 0; !empty() && total < kBytesPerWrite;) {
    const Segment& first = segments_.front();
    const ssize_t sent =
        first.is_spliced() && written_ >= first.heads.size()
            ? Splicer::of_this_thread().send(
                  socket, first.payload.span().subspan(written_ - first.heads.size()),
                  segments_.size() > 1)
            : copy_some(socket);
    if (sent < 0) return {errno, std::generic_category()};
    consume(static_cast<std::size_t>(sent));
    total += static_cast<std::size_t>(sent);
  }
  return {};
}

// Goes as far as the next spliced payload.
ssize_t Outbox::copy_some(int socket) {
  boost::container::static_vector<iovec, kSpansPerWrite> spans;
  std::size_t skip = written_;
  std::size_t room = kBytesPerWrite;
  const auto add = [&](std::span<std::byte> bytes) {
    const std::size_t skipped = std::min(skip, bytes.size());
    const std::size_t size = std::min(bytes.size() - skipped, room);
    skip -= skipped;
    room -= size;
    if (size != 0) spans.push_back({bytes.data() + skipped, size});
  };
  int flags = MSG_NOSIGNAL;
  for (Segment& segment : segments_) {
    if (room == 0 || spans.size() + 2 > kSpansPerWrite) break;
    add(std::as_writable_bytes(std::span(segment.heads)));
    if (segment.is_spliced()) {
      flags |= MSG_MORE;
      break;
    }
    add(segment.payload.span());
  }

  const msghdr header{.msg_iov = spans.data(), .msg_iovlen = spans.size()};
  return sendmsg(socket, &header, flags);
}

void Outbox::consume(std::size_t size) {
  written_ += size;
  while (!empty() && written_ >= segments_.front().size()) {
    const Segment& segment = segments_.front();
    written_ -= segment.size();
    message_bytes_ -= segment.heads.size();
    payload_bytes_ -= segment.payload.size();
    segments_.pop_front();
  }
}

}  // namespace trainline::net
