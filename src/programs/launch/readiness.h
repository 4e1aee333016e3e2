#pragma once

#include <string>

namespace trainline {

// Tells systemd when a unit has started, as sd_notify(3) describes. `systemctl restart` then
// returns only when the next node may be restarted.
class Readiness {
 public:
  static constexpr const char* kVariable = "NOTIFY_SOCKET";

  Readiness();

  [[nodiscard]] bool awaited() const { return !socket_.empty(); }
  void announce();

 private:
  std::string socket_;
};

}  // namespace trainline
