#pragma once

#include <fmt/format.h>

#include <optional>
#include <string>
#include <utility>

#include "client/session.h"

namespace trainline {

// Ends a request that has been tried for too long, with an unknown outcome.
class Deadline {
 public:
  // `check` is the command that would settle the doubt.
  Deadline(Session& session, std::string doubt, std::string check = "run list")
      : session_(session), doubt_(std::move(doubt)), check_(std::move(check)) {}

  // The time counts from the first call, which must be in the turn that first sends the request.
  void enforce() {
    const Instant now = session_.host().now();
    if (!at_) {
      at_ = now + kPatience;
      session_.note_doubt(fmt::format("{}; check with `trainline {}`", doubt_, check_));
    }
    if (now < *at_) return;
    throw ClientError(ClientError::Kind::unknown,
                      fmt::format("no control node confirmed the request within {:.0f} s, so {}; "
                                  "check with `trainline {}`",
                                  to_seconds(kPatience), doubt_, check_));
  }

  // Call before each sending of the request, so that none is repeated after its caller's deadline.
  void require_wanted() const {
    if (!session_.is_too_late()) return;
    throw ClientError(
        ClientError::Kind::unknown,
        fmt::format(
            "no control node confirmed the request in time, so {}; check with `trainline {}`",
            doubt_, check_));
  }

 private:
  static constexpr Duration kPatience = 10s;

  Session& session_;
  std::string doubt_;
  std::string check_;
  std::optional<Instant> at_;
};

}  // namespace trainline
