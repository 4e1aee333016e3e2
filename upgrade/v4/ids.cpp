#include "v4/ids.h"

#include <fmt/core.h>
#include <algorithm>

#include <array>
#include <charconv>

namespace trainline::v4 {

std::string_view role_name(Role role) {
  constexpr std::array<std::string_view, 6> kNames{"frontend", "builder",       "storage",
                                                   "control",  "device-server", "client"};
  return raw(role) < kNames.size() ? kNames[raw(role)] : "unknown";
}

std::string node_name(NodeId node) {
  return fmt::format("{}-{}", role_name(node.role), node.index);
}

std::vector<std::string> node_names(const std::vector<NodeId>& nodes) {
  std::vector<std::string> names(nodes.size());
  std::ranges::transform(nodes, names.begin(), node_name);
  return names;
}

std::optional<NodeId> parse_node_name(std::string_view name) {
  const std::string_view digits = name.substr(name.rfind('-') + 1);
  std::uint32_t index = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), index);
  for (const Role role :
       {Role::frontend, Role::builder, Role::storage, Role::control, Role::device_server}) {
    if (node_name({role, index}) == name) return NodeId{role, index};
  }
  return std::nullopt;
}

std::vector<unsigned> IndexSet::members() const {
  std::vector<unsigned> found;
  found.reserve(size());
  for (std::uint64_t rest = bits; rest != 0; rest &= rest - 1) {
    found.push_back(std::countr_zero(rest));
  }
  return found;
}

}  // namespace trainline::v4
