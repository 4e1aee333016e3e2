#include "net/link_watch.h"

namespace trainline::net {
namespace {

constexpr Duration kLookEvery = 300ms;  // While a payload is owed.
// For a peer that has just woken to read, and for TCP to repeat a packet twice.
constexpr Duration kLongestStop = 1s;
// One connection's packets may wait at a full port, or be dropped there, while others get through.
constexpr Duration kLongestQueue = 10s;

}  // namespace

std::optional<std::string_view> LinkWatch::find_fault(
    int socket, Instant now, std::uint64_t messages,
    const std::function<bool()>& is_machine_heard) {
  if (is_at_rest()) return std::nullopt;
  if (now < answers_until_ && (!owes_payload_ || now - looked_ < kLookEvery)) return std::nullopt;
  const Sending sending = sending_of(socket);
  if (!is_within_machine_ && !sending.time_to_answer &&
      (sending.silence > kLongestQueue || !is_machine_heard())) {
    return "its machine does not answer";
  }
  looked_ = now;
  answers_until_ = now + sending.time_to_answer.value_or(0ns);
  owes_payload_ = owes_payload_ && sending.has_bytes_waiting;
  if (is_stuck(sending, now, messages)) return "it is running, but no data gets through to it";
  return std::nullopt;
}

bool LinkWatch::is_stuck(const Sending& sending, Instant now, std::uint64_t messages) {
  if (!owes_payload_ || sending.bytes_acknowledged != acknowledged_) {
    acknowledged_ = sending.bytes_acknowledged;
    messages_at_stop_.reset();
    awake_since_.reset();
  } else if (!messages_at_stop_) {
    messages_at_stop_ = messages;
  } else if (!awake_since_ && messages != *messages_at_stop_) {
    awake_since_ = now;
  }
  return awake_since_ && now - *awake_since_ > kLongestStop + 4 * sending.round_trip;
}

}  // namespace trainline::net
