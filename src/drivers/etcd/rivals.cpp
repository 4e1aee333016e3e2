#include "etcd/rivals.h"

#include <algorithm>

#include "etcd/roll_call.h"

namespace trainline::etcd {
namespace {

constexpr Duration kTimeout = 1s;

// A cluster, as one of its members sees it.
struct View {
  std::uint64_t cluster = 0;
  std::uint64_t member = 0;
  Members members;

  [[nodiscard]] unsigned voters() const {
    return std::ranges::count(members, false, &Member::learner);
  }
  [[nodiscard]] bool includes(const View& other) const {
    return cluster == other.cluster && std::ranges::count(members, other.member, &Member::id) != 0;
  }
};

Json any_read() { return {{"key", to_base64("quorum")}}; }

Task<View> view_of(Gateway& member) {
  const Json list = co_await member.post("/v3/cluster/member/list", Json::object(), kTimeout);
  const Json& header = field(list, "header");
  View view{number(header, "cluster_id"), number(header, "member_id"),
            parse_members(field(list, "members"))};
  co_return view;
}

// The list alone is answered without a quorum, and may be behind.
Task<View> current_view_of(Gateway& member) {
  co_await member.post("/v3/kv/range", any_read(), kTimeout);
  co_return co_await view_of(member);
}

}  // namespace

Task<bool> has_stronger_rival(asio::io_context& context, const Config& config, NodeId self,
                              Gateway& member) {
  const View before = co_await view_of(member);
  for (unsigned index = 0; index < config.hall.control; ++index) {
    const NodeId node = control_node(index);
    if (node == self || before.voters() >= config.hall.control) continue;
    Gateway gateway(context, etcd_address(config, node), security::client_tls(config));
    View other;
    try {
      other = co_await current_view_of(gateway);
    } catch (const Error&) {
      continue;
    }
    if (before.includes(other)) continue;
    const View own = co_await current_view_of(member);  // That node may have joined just now.
    if (own.includes(other)) continue;
    if (other.voters() > own.voters() || (other.voters() == own.voters() && node < self)) {
      co_return true;
    }
  }
  co_return false;
}

}  // namespace trainline::etcd
