// What comes from a broker, and the values in it as commands and clients treat them.

#include <boost/mp11/algorithm.hpp>
#include <nlohmann/json.hpp>

#include "device_protocol/values.h"
#include "harness.h"

namespace trainline::fuzz {
namespace {

using namespace devices;

void try_value(const Value& value, bool typed_in) {
  check(nlohmann::json::accept(to_text(value)), "a value is shown as JSON");
  for (unsigned type = 0; type < std::variant_size_v<Value>; ++type) {
    try {
      admit_value({.type = static_cast<Type>(type)}, value, typed_in);
    } catch (const std::invalid_argument&) {
      continue;
    }
  }
}

}  // namespace

std::vector<std::string> seeds() {
  std::vector<std::string> encoded{encode_image(Image{})};
  const auto add = [&](auto message) {
    encoded.push_back(encode_envelope({.messages = {message}}));
  };
  boost::mp11::mp_for_each<Message>(add);
  boost::mp11::mp_for_each<Body>([&](auto body) { add(Answer{.body = body}); });
  boost::mp11::mp_for_each<Value>([&](auto value) {
    add(Request{1, Command{.arguments = {value}}});
  });
  add(Request{1, Command{.arguments = {std::string("[1.5, -2e3]")}, .typed_in = true}});
  return encoded;
}

void run(std::string_view input) {
  decode_image(input);
  const auto envelope = decode_envelope(input);
  if (!envelope) return;
  check(decode_envelope(encode_envelope(*envelope)).has_value(), "a message survives the wire");
  for (const Message& message : envelope->messages) {
    const auto* request = std::get_if<Request>(&message);
    const auto* command = request != nullptr ? std::get_if<Command>(&request->query) : nullptr;
    if (command == nullptr) continue;
    for (const Value& value : command->arguments) try_value(value, command->typed_in);
  }
}

}  // namespace trainline::fuzz
