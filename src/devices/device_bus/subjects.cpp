#include "device_bus/subjects.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>

#include "security/pki.h"

namespace trainline::devices {
namespace {

using security::Rank;

constexpr std::string_view kObserverPrefix = "observer-";

std::string subject(std::string_view channel, std::string_view name) {
  return fmt::format("trainline.{}.{}", channel, name);
}

bool is_from_client(const Message& message) {
  return std::holds_alternative<Open>(message) || std::holds_alternative<Ack>(message) ||
         std::holds_alternative<Close>(message) || std::holds_alternative<Request>(message);
}

bool is_command(const Message& message) {
  const auto* request = std::get_if<Request>(&message);
  return request != nullptr && std::holds_alternative<Command>(request->query);
}

}  // namespace

std::string subject_of(const Envelope& envelope, std::string_view to) {
  if (!std::ranges::all_of(envelope.messages, is_from_client)) return client_subject(to);
  const bool looks = envelope.from.name.starts_with(kObserverPrefix) &&
                     std::ranges::none_of(envelope.messages, is_command);
  return subject(looks ? "question" : "command", to);
}

std::string client_name(Rank rank, std::uint64_t id) {
  return fmt::format("{}{:016x}", rank == Rank::observer ? kObserverPrefix : "client-", id);
}

std::string client_subject(std::string_view name) {
  if (!name.starts_with(kObserverPrefix)) return subject("data", name);
  return subject("view", boost::algorithm::hex(security::sha256_of(name).substr(0, 12)));
}

std::vector<std::string> server_subjects(std::string_view name) { return {subject("*", name)}; }

AllowedSubjects subjects_allowed_to(Rank rank) {
  if (rank == Rank::observer) return {subject("question", "*"), subject("view", "*")};
  if (rank == Rank::operator_) return {subject("command", "*"), subject("data", "*")};
  return {subject("*", "*"), subject("*", "*")};
}

}  // namespace trainline::devices
