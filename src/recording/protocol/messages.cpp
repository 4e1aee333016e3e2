#include "protocol/messages.h"

#include "base/fields.h"

namespace trainline {

Message::Message() = default;
Message::Message(const Message& other) = default;
Message::Message(Message&& other) noexcept = default;
Message& Message::operator=(const Message& other) = default;
Message& Message::operator=(Message&& other) noexcept = default;
Message::~Message() = default;

std::string encode_message(const Message& message) {
  constexpr std::size_t kUsualBytes = 120;  // Growing to this would take three allocations.
  std::string encoded;
  encoded.reserve(kUsualBytes);
  FieldEncoder out(encoded);
  out(message);
  return encoded;
}

std::optional<Message> decode_message(std::string_view bytes) {
  return from_fields<Message>(bytes);
}

}  // namespace trainline
