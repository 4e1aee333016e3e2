#pragma once

#include <list>
#include <memory>
#include <shared_mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "device_server/hosted_device.h"
#include "device_server/stores/history_store.h"

namespace trainline::devices {

// The devices that one server hosts. It only grows, so a device lasts as long as it does. One
// thread at a time may plan and add, while any thread finds.
class Inventory {
 public:
  // What a configuration has for this server beyond what it hosts.
  struct Plan {
    std::unique_ptr<const Config> config;  // Classes may refer to it.
    std::vector<Directory::Entry> devices;
    std::map<std::size_t, Group> groups;  // By table.
    std::string outdated;                 // A hosted device that it changes or lacks, or "".
  };
  struct Added {
    std::vector<HostedDevice*> devices;
    std::vector<HistoryStore::Name> slots;
  };

  Inventory(const Services& services, std::string server, Classes classes)
      : services_(services), server_(std::move(server)), classes_(std::move(classes)) {}

  // Throws std::invalid_argument for a bad table.
  [[nodiscard]] Plan plan(const Config& config) const;
  // The devices have no drivers until they are started.
  Added add(Plan plan, std::map<std::string, SettingsStore::Values> stored);

  [[nodiscard]] HostedDevice* find(const std::string& name) const;  // Null if there is none.
  [[nodiscard]] std::size_t size() const;
  // Stops the executor, and closes the drivers side by side, however long that takes. False if some
  // were blocked in a call, and so stay open.
  bool close_all();
  void clear() { devices_.clear(); }  // Once no other thread uses it.

 private:
  const Services& services_;
  std::string server_;
  Classes classes_;
  std::list<Plan> plans_;
  mutable std::shared_mutex mutex_;
  std::unordered_map<std::string, std::unique_ptr<HostedDevice>> devices_;
};

}  // namespace trainline::devices
