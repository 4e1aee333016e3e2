#include "control/copy_desk.h"

namespace trainline {
namespace {

constexpr Duration kPatience = 3s;  // A storage node whose disk takes longer counts as failing.
constexpr std::size_t kMostRequests = 1024;

}  // namespace

// The client repeats its request, and so this node's.
bool CopyDesk::on_message(NodeId from, const Message& message) {
  if (const auto* ask = std::get_if<CopyRequest>(&message)) {
    if (requests_.size() >= kMostRequests) return true;
    requests_.try_emplace(ask->request, Request{from, host_.now()});
    for (const NodeId node : view_.up(Role::storage)) host_.send(node, message);
  } else if (const auto* reply = std::get_if<Reply>(&message)) {
    const auto found = requests_.find(reply->request);
    if (found == requests_.end() || from.role != Role::storage) return false;
    Request& request = found->second;
    (reply->result == Reply::Result::done ? request.copied : request.unable).insert(from.index);
  } else {
    return false;
  }
  on_tick();
  return true;
}

void CopyDesk::on_tick() {
  std::erase_if(requests_, [this](const auto& entry) {
    const auto& [id, request] = entry;
    if (!is_met(request) && host_.now() - request.received < kPatience) return false;
    host_.send(request.client, Reply{id, Reply::Result::done, {}, {}});
    return true;
  });
}

// More than half, and so two if there are two: the catalog is restored with one node down.
bool CopyDesk::is_met(const Request& request) const {
  StorageSet able = request.copied;
  for (const NodeId node : view_.up(Role::storage)) {
    if (!view_.peer(node).report.failing && !request.unable.contains(node.index)) {
      able.insert(node.index);
    }
  }
  return able.empty() || 2 * request.copied.size() > able.size();
}

}  // namespace trainline
