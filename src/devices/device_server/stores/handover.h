#pragma once

#include <map>
#include <string>

#include "device_server/groups.h"
#include "device_server/stores/settings_copy.h"

namespace trainline::devices {

// Lets a device's values follow it from another server, by way of that one's copy. They pass only
// to a device of the same class, and count as maybe outdated: the other server may have had later
// ones, or may have driven other hardware under that name.
class Handover {
 public:
  using Stored = std::map<std::string, SettingsStore::Values>;  // By device.

  Handover(const Config& config, std::string server, SettingsCopy& copy)
      : server_(std::move(server)), copy_(copy), registry_(config) {}

  // Once the server holds these devices, and before they start. Changes the store and `stored`. If
  // `disk_wins`, it takes no values, now or later, from the copies that there are. If the registry
  // is out of reach, it throws std::runtime_error and has changed nothing.
  void receive(const std::map<std::string, const Group*>& devices, Stored& stored, bool disk_wins);

 private:
  const std::string server_;
  SettingsCopy& copy_;
  Registry registry_;
};

}  // namespace trainline::devices
