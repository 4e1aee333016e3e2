#include "config/hosts_section.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "config/addresses.h"
#include "config/spelling.h"

namespace trainline {
namespace {

struct NodeRange {
  NodeId first;
  NodeId last;
};

// As in "builder-3" or "builder-3-7".
std::optional<NodeRange> parse_node_range(std::string_view key) {
  if (const auto node = parse_node_name(key)) return NodeRange{*node, *node};
  const std::size_t dash = key.rfind('-');
  if (dash == std::string_view::npos) return std::nullopt;
  const auto first = parse_node_name(key.substr(0, dash));
  if (!first) return std::nullopt;
  const auto last = parse_node_name(fmt::format("{}{}", role_name(first->role), key.substr(dash)));
  return last ? std::optional(NodeRange{*first, *last}) : std::nullopt;
}

}  // namespace

void read_hosts(Section& section, Config& config) {
  std::vector<std::string> names;
  for (const NodeId node : config.nodes()) names.push_back(node_name(node));
  for (const std::string& key : section.unread_keys()) {
    const std::optional<NodeRange> range = parse_node_range(key);
    if (!range) section.fail(key, "not a node's name" + did_you_mean(key, names));
    const auto [first, last] = range.value();
    const std::string host = section.text(key).value_or("");
    if (!is_host_name(host)) {
      section.fail(key, fmt::format(R"("{}" is not a host name or an IPv4 address)", host));
    }
    if (last.index < first.index) section.fail(key, "the lower number must come first");
    // Hosts may be listed for device servers before there are any devices.
    const bool serves_devices = last.role == Role::device_server;
    const unsigned detector = detector_of(first);
    const unsigned count =
        serves_devices ? config.hall.device_servers : config.count(last.role, detector);
    const unsigned lowest = within_hall({last.role, 0}, detector).index;
    if (last.index >= lowest + count) {
      section.fail(key, fmt::format("no such node: the hall has {} {} nodes, counted from {}",
                                    count, role_name(last.role), lowest));
    }
    for (NodeId node = first; node.index <= last.index; ++node.index) {
      if (config.hosts.emplace(node, host).second) continue;
      section.fail(key, node_name(node) + " is given a host twice");
    }
  }
}

void read_spares(Section& section, const std::filesystem::path& folder, Config& config) {
  SparesConfig& spares = config.spares;
  spares.hosts = section.names("hosts");
  if (const auto program = section.path("redirect")) spares.redirect = folder / *program;
  section.refuse_unread();
  for (const std::string& host : spares.hosts) {
    if (!is_host_name(host) || is_loopback(host)) {
      section.fail("hosts", fmt::format(R"("{}" is not another machine's name or address)", host));
    }
    if (std::ranges::count(spares.hosts, host) > 1)
      section.fail("hosts", host + " is listed twice");
  }
  for (unsigned module = 0; !spares.hosts.empty() && module < config.count(Role::frontend);
       ++module) {
    const NodeId node = frontend_node(module);
    if (is_loopback(address_of(config, node).host)) {
      section.fail("hosts", node_name(node) + " needs a host in [hosts] for a spare to stand in");
    }
  }
}

}  // namespace trainline
