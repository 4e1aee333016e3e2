#include "device_server/inventory.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>
#include <unordered_set>

namespace trainline::devices {

Inventory::Plan Inventory::plan(const Config& config) const {
  Plan plan{std::make_unique<const Config>(config)};
  std::map<std::size_t, std::string> definitions;
  std::unordered_set<std::string> listed;
  for (Directory::Entry& entry : Directory(config).hosted_by(server_)) {
    const DeviceGroup& table = config.devices[entry.group];
    if (!listed.insert(entry.name).second) {
      throw std::invalid_argument("two devices are named " + entry.name);
    }
    if (const HostedDevice* hosted = find(entry.name)) {
      if (!definitions.contains(entry.group)) definitions[entry.group] = definition_of(table);
      if (hosted->group().definition != definitions[entry.group]) plan.outdated = entry.name;
      continue;
    }
    if (!plan.groups.contains(entry.group)) {
      plan.groups.emplace(entry.group, load_group(*plan.config, table, classes_));
    }
    plan.devices.push_back(std::move(entry));
  }
  for (const auto& [name, device] : devices_) {
    if (!listed.contains(name)) plan.outdated = name;
  }
  return plan;
}

Inventory::Added Inventory::add(Plan plan, std::map<std::string, SettingsStore::Values> stored) {
  Plan& kept = plans_.emplace_back(std::move(plan));
  Added added;
  for (const Directory::Entry& entry : std::exchange(kept.devices, {})) {
    const Group& group = kept.groups.at(entry.group);
    auto device = std::make_unique<HostedDevice>(services_, group, entry, stored[entry.name]);
    added.devices.push_back(device.get());
    for (const Property& property : group.properties()) {
      added.slots.push_back({device->name(), property.name});
    }
    const std::lock_guard lock(mutex_);
    devices_.emplace(entry.name, std::move(device));
  }
  return added;
}

HostedDevice* Inventory::find(const std::string& name) const {
  const std::shared_lock lock(mutex_);
  const auto found = devices_.find(name);
  return found == devices_.end() ? nullptr : found->second.get();
}

bool Inventory::close_all() {
  for (const auto& [name, device] : devices_) device->retire();
  Executor closer;
  std::vector<std::future<void>> closing;
  std::vector<std::string> blocked;
  bool idle = false;
  for (const Duration patience : {Duration(1s), HostedDevice::kBlockedAfter - 1s}) {
    idle = services_.executor.stop(patience);
    blocked = services_.executor.blocked_for(0s);
    for (const auto& [name, device] : devices_) {
      if (!std::ranges::binary_search(blocked, name)) closing.push_back(device->close_on(closer));
    }
    if (idle) break;
  }
  for (const std::string& name : blocked) spdlog::warn("{} is blocked, so it is not closed", name);
  for (const std::future<void>& closed : closing) {
    while (closed.wait_for(HostedDevice::kBlockedAfter) != std::future_status::ready) {
      spdlog::warn("it waits for {} to close", fmt::join(closer.blocked_for(1s), ", "));
    }
  }
  return idle;
}

std::size_t Inventory::size() const {
  const std::shared_lock lock(mutex_);
  return devices_.size();
}

}  // namespace trainline::devices
