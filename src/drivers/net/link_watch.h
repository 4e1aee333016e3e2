#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>

#include "net/tcp_info.h"

namespace trainline::net {

// Finds connections that should be reset: those whose peer's machine has stopped answering, and
// those that owe bytes and carry none. A paused peer takes no bytes either, but it is silent.
class LinkWatch {
 public:
  explicit LinkWatch(bool is_within_machine = false) : is_within_machine_(is_within_machine) {}

  [[nodiscard]] bool is_local() const { return is_within_machine_; }
  // No fault can be found until the next payload.
  [[nodiscard]] bool is_at_rest() const { return is_within_machine_ && !owes_payload_; }
  // A payload has been queued.
  void on_payload() { owes_payload_ = true; }

  // Call it often: it asks the kernel only when the answer can have changed. `messages` is how many
  // the peer has sent so far. `is_machine_heard` says whether its machine answers on any
  // connection.
  std::optional<std::string_view> find_fault(int socket, Instant now, std::uint64_t messages,
                                             const std::function<bool()>& is_machine_heard);

 private:
  bool is_stuck(const Sending& sending, Instant now, std::uint64_t messages);

  bool is_within_machine_;
  Instant looked_{};
  Instant answers_until_{};
  bool owes_payload_ = false;
  std::uint64_t acknowledged_ = 0;
  std::optional<std::uint64_t> messages_at_stop_;
  std::optional<Instant> awake_since_;  // The peer has spoken since the bytes stopped.
};

}  // namespace trainline::net
