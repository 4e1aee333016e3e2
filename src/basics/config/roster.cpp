#include "config/roster.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/crc.h"
#include "config/addresses.h"
#include "config/load.h"

namespace trainline {
namespace {

std::string fingerprint_of(unsigned device_servers, const std::vector<DeviceGroup>& devices) {
  if (devices.empty()) return "none";
  std::string tables;
  for (const auto& [name, device_class, count, options] : devices) {
    tables += fmt::format("{}\n{}\n{}\n{}\n", name, device_class, count, options);
  }
  return fmt::format("{}/{:08x}", device_servers, crc32c(std::as_bytes(std::span(tables))));
}

// A node must find the control nodes, and be let in by them, before it can hear of a new roster.
bool is_on_the_way(NodeId node, NodeId self) { return node.role == Role::control || node == self; }

}  // namespace

std::string devices_fingerprint(const Config& config) {
  return fingerprint_of(config.hall.device_servers, config.devices);
}

Roster roster_of(const Config& config) {
  Roster roster{.redundancy = config.hall.redundancy,
                .survive = config.hall.survive,
                .at_least = config.hall.at_least};
  for (const NodeId node : config.nodes()) {
    if (node.role == Role::frontend || node.role == Role::device_server) continue;
    const auto rack = config.racks.find(node);
    roster.members[node] = {kLoopback, rack == config.racks.end() ? "" : rack->second};
  }
  for (const auto& [node, host] : config.hosts) {
    if (host != kLoopback) roster.members[node].host = host;
  }
  roster.settle();
  return roster;
}

Roster roster_in_file(const Config& config) {
  if (!config.roster_board) return roster_of(config);
  const std::scoped_lock lock(config.roster_board->mutex);
  return config.roster_board->in_file;
}

std::string text_of_file(const Config& config) {
  const std::scoped_lock lock(config.roster_board->mutex);
  return config.roster_board->text;
}

RosterBoard::RosterBoard(const Config& config)
    : roster(roster_of(config)),
      in_file(roster),
      device_servers(config.hall.device_servers),
      devices(config.devices),
      geometry(config.geometry),
      sources(config.sources),
      users(config.hall.users) {}

void reload_file(const Config& config, NodeId self,
                 const std::function<void(const Config&)>& check_devices) {
  Config next = load_config(config.file);
  const auto refuse_if = [&](bool wrong, std::string_view cause) {
    if (wrong) throw ConfigError(fmt::format("{}: {}", config.file.string(), cause));
  };
  refuse_if(!next.has(self), "this node is no longer in it");
  refuse_if(next.hall.base_port != config.hall.base_port ||
                next.hall.redundancy != config.hall.redundancy ||
                next.detector.shape != config.detector.shape,
            "base_port, redundancy and the detector's shape change only while the hall is down");
  const auto nodes_of = [](const FurtherDetector& it) {
    return std::pair(it.detector.shape, it.builders);
  };
  refuse_if(
      !std::ranges::equal(next.further, config.further, {}, nodes_of, nodes_of),
      "further detectors, their shapes and their builders change only while the hall is down");
  refuse_if(spans_hosts(next) != spans_hosts(config),
            "a hall moves between one machine and several only while it is down");

  // Only this thread changes the devices and the users.
  RosterBoard& board = *config.roster_board;
  // One who has been let in keeps connections, and the broker's password.
  const auto stays = [&](std::uint32_t user) {
    return std::ranges::count(next.hall.users, user) != 0;
  };
  refuse_if(!std::ranges::all_of(board.users, stays),
            "a user leaves hall.users only while the hall is down");
  // Another number of servers would move devices from under those that are running.
  if (!board.devices.empty() && next.hall.device_servers != board.device_servers) {
    next.hall.device_servers = board.device_servers;
    next.devices = board.devices;
  }
  const bool same_devices =
      devices_fingerprint(next) == fingerprint_of(board.device_servers, board.devices);
  if (!same_devices) check_devices(next);

  const std::scoped_lock lock(board.mutex);
  board.text = text_of_file(next);
  const std::uint64_t in_use = board.roster.fingerprint();
  const std::uint64_t read_before = std::exchange(board.in_file, roster_of(next)).fingerprint();
  if (board.in_file.fingerprint() != read_before) {
    const Roster before = board.roster;
    std::erase_if(board.roster.members,
                  [self](const auto& it) { return is_on_the_way(it.first, self); });
    for (const auto& member : board.in_file.members) {
      if (is_on_the_way(member.first, self)) board.roster.members.insert(member);
    }
    if (before.stand_ins().contains(self)) board.roster.members[self] = before.members.at(self);
  }
  // Only builders use the geometry, and a run may have given them another since.
  // Control nodes need to know whether there is one.
  const bool needs_geometry =
      self.role == Role::builder ||
      (self.role == Role::control && board.geometry.has_value() != next.geometry.has_value());
  const bool needs_sources = self.role == Role::control && board.sources != next.sources;
  const bool same_users = std::exchange(board.users, next.hall.users) == next.hall.users;
  if (!needs_geometry && !needs_sources && same_devices && same_users &&
      board.roster.fingerprint() == in_use)
    return;
  board.device_servers = next.hall.device_servers;
  board.devices = std::move(next.devices);
  board.geometry = std::move(next.geometry);
  board.sources = std::move(next.sources);
  ++board.revision;
}

void post_roster(const Config& config, const Roster& roster) {
  if (!config.roster_board) return;
  RosterBoard& board = *config.roster_board;
  const std::scoped_lock lock(board.mutex);
  const Roster before = std::exchange(board.roster, roster);
  if (before.fingerprint() != roster.fingerprint() || before.stand_ins() != roster.stand_ins()) {
    ++board.revision;
  }
}

bool adopt_roster(Config& config) {
  if (!config.roster_board || config.roster_board->revision == config.roster_revision) return false;
  RosterBoard& board = *config.roster_board;
  const std::scoped_lock lock(board.mutex);
  config.roster_revision = board.revision;
  config.hall.storage = board.roster.count(Role::storage);
  config.hall.control = board.roster.count(Role::control);
  config.hall.redundancy = board.roster.redundancy;
  config.hall.survive = board.roster.survive;
  config.hall.at_least = board.roster.at_least;
  config.stand_ins = board.roster.stand_ins();
  config.hosts.clear();
  config.racks.clear();
  for (const auto& [node, member] : board.roster.members) {
    if (member.host != kLoopback) config.hosts[node] = member.host;
    if (!member.rack.empty()) config.racks[node] = member.rack;
  }
  config.hall.device_servers = board.device_servers;
  config.hall.users = board.users;
  if (config.detector_number != 0) return true;
  config.hall.builders = board.roster.count(Role::builder);
  config.devices = board.devices;
  config.geometry = board.geometry;
  config.sources = board.sources;
  return true;
}

}  // namespace trainline
