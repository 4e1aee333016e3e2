#include "net/inbox.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "net/wire.h"

namespace trainline::net {
namespace {

constexpr std::string_view kAltered = "a message was altered on its way";
constexpr std::string_view kUndecodable = "it sent a message that cannot be decoded";

// Takes a value off the end of the text.
template <class Value>
bool cut_off(std::string_view& text, Value& value) {
  if (text.size() < sizeof value) return false;
  std::memcpy(static_cast<void*>(&value), &text[text.size() - sizeof value], sizeof value);
  text.remove_suffix(sizeof value);
  return true;
}

}  // namespace

std::array<std::span<std::byte>, 2> Inbox::space() {
  return {body_.span().subspan(body_filled_), std::span(window_).subspan(window_filled_)};
}

std::optional<std::string_view> Inbox::received(std::size_t size) {
  const std::size_t in_body = std::min(size, body_.size() - body_filled_);
  body_filled_ += in_body;
  std::span<const std::byte> unread(window_.data(), window_filled_ + size - in_body);
  const auto error = parse(unread);
  std::memmove(window_.data(), unread.data(), unread.size());
  window_filled_ = unread.size();
  return error;
}

std::optional<std::string_view> Inbox::parse(std::span<const std::byte>& unread) {
  while (true) {
    if (!body_.empty()) {
      if (!fill_body(unread)) return std::nullopt;
      const Bytes body = std::exchange(body_, {});
      body_filled_ = 0;
      if (message_) {
        if (signer_ && !signer_->accepts(body.span())) return kAltered;
        sink_.deliver(*message_, body);
        message_.reset();
      } else if (const auto error = begin_message(body.span())) {
        return error;
      }
      continue;
    }

    FramePrefix prefix;
    if (unread.size() < sizeof prefix) return std::nullopt;
    std::memcpy(&prefix, unread.data(), sizeof prefix);
    const std::size_t message_bytes = prefix.message_size();
    if (prefix.kind() > FrameKind::loan_offer || message_bytes > limits_.message_bytes ||
        prefix.payload_bytes > limits_.payload_bytes) {
      return "it sent a frame over the size limit";
    }
    payload_bytes_ = prefix.payload_bytes;
    kind_ = prefix.kind();

    const std::size_t head_bytes = sizeof prefix + message_bytes;
    if (head_bytes > kWindow) {
      body_ = Bytes::allocate(message_bytes);
      unread = unread.subspan(sizeof prefix);
      continue;
    }
    if (unread.size() < head_bytes) return std::nullopt;
    if (const auto error = begin_message(unread.subspan(sizeof prefix, message_bytes))) {
      return error;
    }
    unread = unread.subspan(head_bytes);
  }
}

bool Inbox::fill_body(std::span<const std::byte>& unread) {
  const std::size_t size = std::min(unread.size(), body_.size() - body_filled_);
  std::memcpy(body_.data() + body_filled_, unread.data(), size);
  body_filled_ += size;
  unread = unread.subspan(size);
  return body_filled_ == body_.size();
}

std::optional<std::string_view> Inbox::begin_message(std::span<const std::byte> encoded) {
  const std::string_view whole(reinterpret_cast<const char*>(encoded.data()), encoded.size());
  auto text = signer_ ? signer_->open(whole, payload_bytes_, kind_) : whole;
  if (!text) return kAltered;
  if (kind_ == FrameKind::loan_offer) {
    LoanOffer offer;
    if (!cut_off(*text, offer) || !text->empty() || payload_bytes_ != 0) return kUndecodable;
    sink_.on_loan_offer(offer);
    return std::nullopt;
  }
  std::uint64_t address = 0;
  if (kind_ == FrameKind::lent && (payload_bytes_ == 0 || !cut_off(*text, address)))
    return kUndecodable;
  auto message = decode_message(*text);
  if (!message) return kUndecodable;
  if (payload_bytes_ == 0) {
    sink_.deliver(*message, {});
    return std::nullopt;
  }
  body_ = sink_.landing(*message, payload_bytes_);
  if (body_.empty()) body_ = Bytes::allocate(payload_bytes_);
  check(body_.size() == payload_bytes_, "a landing has the size of its payload");
  message_ = std::move(message);
  if (kind_ == FrameKind::plain) return std::nullopt;
  if (!sink_.take_loan(address, body_.span())) return "it has gone, or its memory cannot be read";
  body_filled_ = body_.size();
  return std::nullopt;
}

}  // namespace trainline::net
