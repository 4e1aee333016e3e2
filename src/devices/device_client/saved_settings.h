#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "device_client/client.h"

namespace trainline::devices {

// The writable properties of some devices, by device and property.
using SavedSettings = std::map<std::string, std::map<std::string, Value>>;

struct Difference {
  std::string device;
  std::string property;
  Value saved;
  Value now;
  bool moves = false;  // Restoring it would move something.
};

struct Snapshot {
  SavedSettings saved;
  // Devices and properties whose values are unknown, or could not be written back.
  std::vector<std::pair<std::string, std::string>> left_out;

  // Names a few of those, for the user.
  [[nodiscard]] std::string left_out_text() const;
};

// Gives those that are left out their `earlier` values, where these could still be restored. So an
// outage does not cost a file the values that it is kept for.
void fill_in(Client& client, Snapshot& snapshot, const SavedSettings& earlier);

// Throws Error unless every matching device can be read.
Snapshot save_settings(Client& client, const std::vector<std::string>& patterns);

// A saved value cannot be compared if its device or property does not exist, if the property does
// not admit it, or if the server is out of reach. It goes to `on_error`; without one, this throws.
std::vector<Difference> compare_settings(
    Client& client, const SavedSettings& saved,
    const std::function<void(const Difference&, const Error&)>& on_error = {});

// As JSON: {"DEVICE": {"PROPERTY": VALUE}}. Parsing throws Error.
std::string format_settings(const SavedSettings& saved);
SavedSettings parse_settings(const std::string& text);

}  // namespace trainline::devices
