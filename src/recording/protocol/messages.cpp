#include "protocol/messages.h"

#include "base/fields.h"

namespace trainline {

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
