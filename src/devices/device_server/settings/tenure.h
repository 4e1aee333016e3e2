#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "device_server/stores/settings_store.h"

namespace trainline::devices {

// Kept with a device's values, to tell which server's are the newest. Releases up to 0.5.0 kept
// none.
struct Tenure {
  static constexpr const char* kName = "server changes";

  std::int64_t number = 0;  // Rises as the device passes to another server.
  std::string kind;         // As in Group.

  static std::optional<Tenure> of(const SettingsStore::Values& values);
  [[nodiscard]] Value as_value() const { return std::to_string(number) + ' ' + kind; }
};

}  // namespace trainline::devices
