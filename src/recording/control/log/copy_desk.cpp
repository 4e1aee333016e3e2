#include "control/log/copy_desk.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <vector>

namespace trainline {
namespace {

constexpr Duration kPatience = 3s;  // The client then learns who is slow.
constexpr std::size_t kMostRequests = 1024;
constexpr std::size_t kMostEpochs = 8;

}  // namespace

// The client repeats its request, and so this node's.
bool CopyDesk::on_message(NodeId from, const Message& message) {
  if (const auto* ask = std::get_if<CopyRequest>(&message)) {
    if (requests_.size() >= kMostRequests) return true;
    requests_.try_emplace(ask->request, Request{from, host_.now(), ask->first_changes});
    for (const NodeId node : view_.up(Role::storage)) host_.send(node, message);
    return true;
  }
  const auto* reply = std::get_if<Reply>(&message);
  if (reply == nullptr || from.role != Role::storage) return false;
  const auto found = requests_.find(reply->request);
  if (found == requests_.end()) return false;
  Request& request = found->second;
  (reply->result == Reply::Result::done ? request.copied : request.unable).insert(from.index);
  if (answer(found->first, request)) requests_.erase(found);
  return true;
}

// Copies of release 0.4.0 do not count, since it did not record at which change a run finished.
void CopyDesk::on_report(unsigned node, const StorageReport& report) {
  if (report.copied.epoch == Epoch{} || report.copied_change == Stamp{}) return;
  reported_[report.copied.epoch][node] = {report.copied.changes, report.copied_change};
  if (reported_.size() > kMostEpochs) reported_.erase(reported_.begin());
}

void CopyDesk::on_tick() {
  quorum_ = quorum_of(config_, catalog_);
  std::erase_if(requests_, [this](const auto& it) { return answer(it.first, it.second); });

  // A node that has died since its last report has still made its copy.
  std::vector<Watermark> copies;
  for (const unsigned node : quorum_.voters.members()) {
    const auto peer = view_.peers().find(storage_node(node));
    if (peer == view_.peers().end() || !peer->second.reported) continue;
    const Watermark copied = peer->second.report.storage.copied;
    if (copied.epoch == catalog_.epoch()) copies.push_back(copied);
  }
  if (copies.size() < quorum_.to_confirm()) return;
  std::ranges::sort(copies, std::greater{});
  const Watermark enough = copies[quorum_.to_confirm() - 1];
  if (enough.epoch != confirmed_.epoch || enough > confirmed_) confirmed_ = enough;
}

std::optional<std::string> CopyDesk::shortfall() const {
  StorageSet silent = quorum_.voters;
  for (const NodeId node : view_.up(Role::storage)) silent.erase(node.index);
  const StorageSet left = quorum_.voters - silent;
  if (left.size() >= quorum_.to_confirm() || !quorum_.can_save_alone(left)) return std::nullopt;
  return fmt::format(
      "trains are saved, but starts, ends of runs and other changes exit with 4, and nothing is "
      "deleted or freed, because {} storage nodes must copy them. Start {}. If those are gone for "
      "good, run `trainline recover --without {}`",
      quorum_.to_confirm(), list_storage(silent), list_storage(silent, ","));
}

// A node that may not write, as with another node's folder, still shows what its copy has. Only
// copies of one epoch add up: between two epochs there may have been one without these changes.
bool CopyDesk::were_confirmed(std::uint64_t first_changes) const {
  for (const auto& [epoch, copies] : reported_) {
    unsigned have_them = 0;
    for (const auto& [node, copy] : copies) {
      const bool counts = quorum_.voters.contains(node) && epoch >= catalog_.written_off_in(node);
      if (counts && copy.changes >= first_changes && catalog_.continues(copy.last_change)) {
        ++have_them;
      }
    }
    if (have_them >= quorum_.to_confirm()) return true;
  }
  return false;
}

// False while the copies may yet come.
bool CopyDesk::answer(std::uint64_t id, const Request& request) {
  const StorageSet copied = request.copied & quorum_.voters;
  if (copied.size() >= quorum_.to_confirm() ||
      (request.first_changes && were_confirmed(*request.first_changes))) {
    host_.send(request.client, Reply{id, Reply::Result::done, {}, {}});
    return true;
  }
  StorageSet able = copied;
  for (const NodeId node : view_.up(Role::storage)) {
    if (!request.unable.contains(node.index)) able.insert(node.index);
  }
  const bool may_come = (able & quorum_.voters).size() >= quorum_.to_confirm();
  const bool is_overdue = host_.now() - request.received >= kPatience;
  if (may_come && !is_overdue) return false;
  if (is_overdue) able = copied;
  host_.send(request.client,
             Reply{id,
                   may_come ? Reply::Result::unknown : Reply::Result::refused,
                   {},
                   fmt::format("{} storage nodes must copy it, and {} did not",
                               quorum_.to_confirm(), list_storage(quorum_.voters - able))});
  return true;
}

}  // namespace trainline
