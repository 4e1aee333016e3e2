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

unsigned Config::count(Role role, unsigned of_detector) const {
  if (of_detector >= detectors()) return 0;
  switch (role) {
    case Role::frontend:
      return detector_numbered(of_detector).shape.modules;
    case Role::builder:
      return of_detector == 0 ? hall.builders : further[of_detector - 1].builders;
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
    for (unsigned number = 0; number < (serves_one_detector(role) ? detectors() : 1); ++number) {
      for (unsigned index = 0; index < count(role, number); ++index) {
        all.push_back(within_hall({role, index}, number));
      }
    }
  }
  return all;
}

std::optional<unsigned> Config::number_of(std::string_view detector_name) const {
  for (unsigned number = 0; number < detectors(); ++number) {
    if (detector_numbered(number).name == detector_name) return number;
  }
  return std::nullopt;
}

Config Config::view_for(DetectorId id) const {
  for (unsigned number = 1; number < detectors(); ++number) {
    if (detector_numbered(number).shape.detector == id) return view_of(number);
  }
  Config own = *this;
  if (id != detector.shape.detector) own.geometry.reset();
  return own;
}

// Other threads may be reading the rest.
void Config::follow(const Config& whole) {
  Config now = whole.view_of(detector_number);
  hosts = std::move(now.hosts);
  racks = std::move(now.racks);
  hall.storage = now.hall.storage;
  hall.control = now.hall.control;
  hall.redundancy = now.hall.redundancy;
  hall.survive = now.hall.survive;
  hall.at_least = now.hall.at_least;
}

Config Config::view_of(unsigned number) const {
  Config view = *this;
  view.further.clear();
  view.hosts.clear();
  for (const auto& [node, host] : hosts) {
    if (!serves_one_detector(node.role) || detector_of(node) == number) {
      view.hosts[within_detector(node)] = host;
    }
  }
  if (number == 0) return view;
  const FurtherDetector& own = further.at(number - 1);
  view.stand_ins.clear();
  view.detector_number = number;
  view.detector = own.detector;
  view.geometry = own.geometry;
  view.processing = own.processing;
  view.hall.builders = own.builders;
  view.hall.trains_per_file = own.trains_per_file;
  view.hall.block_trains = own.block_trains;
  view.devices.clear();
  view.sources.clear();
  return view;
}

std::filesystem::path Config::node_dir(NodeId node) const {
  // A spare may share data_dir with the machine that it stands in for.
  const auto spare = stand_ins.find(node);
  return hall.data_dir / (name_of(node) + (spare == stand_ins.end() ? "" : "@" + spare->second));
}

}  // namespace trainline
