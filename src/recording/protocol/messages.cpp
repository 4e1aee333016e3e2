#include "protocol/messages.h"

#include "base/archive.h"

namespace trainline {

std::string encode_message(const Message& message) { return to_archive(message); }

std::optional<Message> decode_message(std::string_view bytes) {
  return from_archive<Message>(bytes);
}

}  // namespace trainline
