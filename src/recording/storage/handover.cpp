#include "storage/handover.h"

#include <ranges>

#include "storage/retention.h"

namespace trainline {

bool Handover::on_message(NodeId from, const Message& message) {
  if (from.role != Role::storage) return false;
  if (const auto* request = std::get_if<KeepRequest>(&message)) {
    asked_[request->range][from.index] = *request;
    queue_(request->range);
    return true;
  }
  const auto* promise = std::get_if<KeepPromise>(&message);
  if (promise == nullptr) return false;
  const auto found = asking_.find(promise->range);
  if (found == asking_.end() || found->second.request.token != promise->token) return true;
  Asking& asking = found->second;
  asking.promised.insert(from.index);
  if (asking.promised == asking.keepers) queue_(promise->range);
  return true;
}

// A node that has been away may be back with another disk, so it is asked again.
void Handover::on_link(NodeId peer, bool up) {
  if (peer.role != Role::storage) return;
  for (Asking& asking : asking_ | std::views::values) {
    asking.promised.erase(peer.index);
    if (up && asking.keepers.contains(peer.index)) host_.send(peer, asking.request);
  }
  if (up) return;
  for (auto& requests : asked_ | std::views::values) requests.erase(peer.index);
  std::erase_if(asked_, [](const auto& entry) { return entry.second.empty(); });
}

Handover::Brief Handover::begin_pass(RangeKey range) {
  Brief brief;
  drop_outdated(range);
  if (const auto asked = asked_.find(range); asked != asked_.end()) {
    for (const auto& [node, request] : asked->second) brief.askers.push_back({node, request});
  }
  const auto own = asking_.find(range);
  if (own != asking_.end() && own->second.promised == own->second.keepers) {
    brief.promised = own->second.request;
    asking_.erase(own);  // Promises serve one pass, so that none grows stale.
  }
  return brief;
}

void Handover::end_pass(RangeKey range, const std::vector<Asker>& to_promise,
                        std::optional<KeepRequest> to_ask) {
  for (const Asker& asker : to_promise) guard_.remember([this, asker] { promise(asker); });

  const Placement* placement = catalog_.placement(range);
  if (!to_ask || placement == nullptr || placement->version != to_ask->version) {
    asking_.erase(range);
    return;
  }
  const auto earlier = asking_.find(range);
  // One that names a piece which has since been lost here too would never be granted.
  if (earlier != asking_.end() && earlier->second.request.includes(*to_ask) &&
      to_ask->includes(earlier->second.request)) {
    return;
  }
  to_ask->token = host_.random();
  asking_[range] = {*to_ask, placement->nodes, {}};
  for (const unsigned node : placement->nodes.members()) host_.send(storage_node(node), *to_ask);
}

void Handover::promise(const Asker& asker) {
  const auto requests = asked_.find(asker.request.range);
  if (requests == asked_.end()) return;
  const auto request = requests->second.find(asker.node);
  if (request == requests->second.end() || request->second.token != asker.request.token) return;
  host_.send(storage_node(asker.node), KeepPromise{asker.request.token, asker.request.range});
  requests->second.erase(request);
  if (requests->second.empty()) asked_.erase(requests);
}

// A request under a placement that this node has yet to hear of waits for it.
void Handover::drop_outdated(RangeKey range) {
  const auto requests = asked_.find(range);
  if (requests == asked_.end()) return;
  const Placement* placement = catalog_.placement(range);
  std::erase_if(requests->second, [&](const auto& entry) {
    return placement != nullptr ? entry.second.version < placement->version
                                : is_deleted(catalog_, range);
  });
  if (requests->second.empty()) asked_.erase(requests);
}

}  // namespace trainline
