#include "protocol/messages.h"

#include "base/archive.h"

namespace trainline {

std::string encode_message(const Message& message) {
  constexpr std::size_t kUsualBytes = 120;  // Growing to this would take three allocations.
  std::string encoded;
  encoded.reserve(kUsualBytes);
  Encoder out(encoded);
  out(message);
  return encoded;
}

std::optional<Message> decode_message(std::string_view bytes) {
  return from_archive<Message>(bytes);
}

}  // namespace trainline
