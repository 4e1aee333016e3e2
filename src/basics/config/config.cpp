#include "config/config.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <cmath>

#include "base/crc.h"

namespace trainline {

std::size_t DetectorConfig::slots() const {
  // The period is rounded to nanoseconds, which must not cost a slot.
  const double fit = to_seconds(buffer) / to_seconds(beat.period) * (1 + 1e-6);
  return std::max<std::size_t>(1, static_cast<std::size_t>(fit));
}

std::size_t DetectorConfig::most_slots() const {
  constexpr std::size_t kAffordableBytes = 256 << 20;
  if (!gives_train_ids()) return slots();
  return std::max(slots(), std::min(kAffordableBytes / shape.fragment_bytes(), kMaxSlots));
}

std::size_t DetectorConfig::room(std::size_t wanted) const {
  const std::size_t fragment = shape.fragment_bytes();
  if (buffer_bytes) return (*buffer_bytes + fragment / 2) / fragment;
  wanted = std::max<std::size_t>(wanted, std::size_t{kAttemptsOfRoom} * shape.modules);
  return std::max(slots(), std::min<std::size_t>(wanted, affordable_bytes / fragment));
}

bool is_recorded(const DeviceGroup& group) {
  const auto record = nlohmann::json::parse(group.options_json)["record"];
  return record == true || (record.is_array() && !record.empty());
}

std::uint32_t recording_fingerprint(const std::vector<DeviceGroup>& groups) {
  std::uint32_t sum = 0;
  for (const DeviceGroup& group : groups) {
    if (!is_recorded(group)) continue;
    const auto record = nlohmann::json::parse(group.options_json).at("record");
    const std::string text = nlohmann::json{group.name, group.count, record}.dump();
    sum += crc32c(std::as_bytes(std::span(text)));
  }
  return sum;
}

unsigned Config::count(Role role) const {
  switch (role) {
    case Role::frontend:
      return detector.shape.modules;
    case Role::builder:
      return hall.builders;
    case Role::storage:
      return hall.storage;
    case Role::control:
      return hall.control;
    case Role::device_server:
      return devices.empty() ? 0 : hall.device_servers;
    case Role::client:
      break;
  }
  return 0;
}

std::vector<NodeId> Config::nodes() const {
  std::vector<NodeId> all;
  for (const Role role :
       {Role::control, Role::storage, Role::builder, Role::frontend, Role::device_server}) {
    for (unsigned index = 0; index < count(role); ++index) all.push_back({role, index});
  }
  return all;
}

std::filesystem::path Config::node_dir(NodeId node) const {
  // A spare may share data_dir with the machine that it stands in for.
  const auto spare = stand_ins.find(node);
  return hall.data_dir / (node_name(node) + (spare == stand_ins.end() ? "" : "@" + spare->second));
}

}  // namespace trainline
