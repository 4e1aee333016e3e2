#include "device_server/settings/tenure.h"

#include <sstream>

namespace trainline::devices {

std::optional<Tenure> Tenure::of(const SettingsStore::Values& values) {
  const auto found = values.find(kName);
  const auto* text = found == values.end() ? nullptr : std::get_if<std::string>(&found->second);
  if (text == nullptr) return std::nullopt;
  Tenure tenure;
  std::istringstream words(*text);
  if (!std::getline(words >> tenure.number >> std::ws, tenure.kind)) return std::nullopt;
  return tenure;
}

}  // namespace trainline::devices
