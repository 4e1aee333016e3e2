#include <boost/mp11/algorithm.hpp>

#include "harness.h"
#include "protocol/messages.h"

namespace trainline::fuzz {

std::vector<std::string> seeds() {
  std::vector<std::string> encoded;
  boost::mp11::mp_for_each<AnyMessage>(
      [&](auto blank) { encoded.push_back(encode_message(blank)); });
  return encoded;
}

void run(std::string_view input) {
  const auto message = decode_message(input);
  if (!message) return;
  const std::string encoded = encode_message(*message);
  const auto again = decode_message(encoded);
  check(again && encode_message(*again) == encoded, "a message survives the wire");
}

}  // namespace trainline::fuzz
