#pragma once

#include <stdexcept>
#include <string>

#include "protocol/messages.h"

namespace trainline {

// Why a call of the client did not do what was asked. The message is for people.
class ClientError : public std::runtime_error {
 public:
  using Kind = Reply::Result;  // Its values are the command line's exit codes.

  ClientError(Kind kind, const std::string& cause) : std::runtime_error(cause), kind_(kind) {}
  [[nodiscard]] Kind kind() const { return kind_; }

 private:
  Kind kind_;
};

}  // namespace trainline
