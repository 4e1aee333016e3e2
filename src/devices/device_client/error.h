#pragma once

#include <stdexcept>
#include <string>

#include "device_protocol/messages.h"

namespace trainline::devices {

// Why a query got no answer.
class Error : public std::runtime_error {
 public:
  Error(Status status, const std::string& cause) : std::runtime_error(cause), status(status) {}
  Status status;
};

}  // namespace trainline::devices
