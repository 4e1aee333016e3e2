#pragma once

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

// These throw Error unless every device that they need can be read, and has those properties.
SavedSettings save_settings(Client& client, const std::vector<std::string>& patterns);
std::vector<Difference> compare_settings(Client& client, const SavedSettings& saved);

struct Restored {
  Difference difference;
  Outcome outcome;  // Of a move, once it has ended.
};

// Writes the settings that differ. Then, only with `move`, the targets, all at once. It carries on
// past a refusal, but writes nothing if a saved value is of the wrong type or out of range.
std::vector<Restored> restore_settings(Client& client, const SavedSettings& saved, bool move,
                                       const CommandOptions& options = {});

// As JSON: {"DEVICE": {"PROPERTY": VALUE}}. Parsing throws Error.
std::string format_settings(const SavedSettings& saved);
SavedSettings parse_settings(const std::string& text);

}  // namespace trainline::devices
