#pragma once

#include <optional>

#include "protocol/node.h"

namespace trainline {

// Tells how this node's process has fared. It looks about once a second, and only during runs.
class VitalsMeter {
 public:
  explicit VitalsMeter(Host& host) : host_(host) {}

  // For each report.
  Vitals read(bool has_open_run);

 private:
  Host& host_;
  std::optional<Instant> looked_;
  Vitals vitals_;
};

}  // namespace trainline
