#include "protocol/survey/surveyor.h"

#include <algorithm>

namespace trainline {
namespace {

constexpr Duration kSlowFor = 10s;

}  // namespace

Copies Survey::copies_of(const Verdict& verdict) const {
  Copies copies;
  if (!verdict.saved()) return copies;
  for (auto it = pieces.lower_bound(verdict.key(range, module_part(0)));
       it != pieces.end() && it->first == verdict.key(range, it->first.part); ++it) {
    const Part part = it->first.part;
    const auto& [info, nodes] = it->second;
    const bool matches =
        part.kind == Part::Kind::parity
            ? info.modules == verdict.present()
            : part.index < verdict.pieces.size() && info.digest == verdict.pieces[part.index];
    if (matches && !nodes.empty()) copies[part] = nodes;
  }
  return copies;
}

template <class Request>
void Surveyor::ask(StorageSet nodes, Request request, Pending pending) {
  request.token = host_.random();
  pending.survey = std::make_shared<Survey>(Survey{.range = request.range});
  pending.began = host_.now();
  for (const unsigned node : nodes.members()) {
    if (!host_.linked(storage_node(node))) continue;
    pending.waiting[node] = pending.began;
    host_.send(storage_node(node), request);
  }
  pending_[request.token] = std::move(pending);
}

void Surveyor::survey(RangeKey range, StorageSet nodes, bool audit, Duration patience, Done done,
                      Suffices suffices) {
  ask(nodes, HoldingsRequest{.range = range, .audit = audit},
      {.patience = patience, .done = std::move(done), .suffices = std::move(suffices)});
}

void Surveyor::order(unsigned node, RebuildRequest request, Duration patience, Done done) {
  ask(StorageSet::only(node), std::move(request), {.patience = patience, .done = std::move(done)});
}

bool Surveyor::on_message(NodeId from, const Message& message) {
  const auto* reply = std::get_if<HoldingsReply>(&message);
  if (reply == nullptr) return false;
  const auto found = pending_.find(reply->token);
  if (found == pending_.end() || from.role != Role::storage ||
      !found->second.waiting.contains(from.index)) {
    return true;
  }
  Pending& pending = found->second;
  if (reply->pending) {
    pending.waiting[from.index] = host_.now();
    return true;
  }
  Survey& survey = *pending.survey;
  for (const PieceInfo& info : reply->pieces) {
    Holding& entry = survey.pieces.try_emplace(info.key, Holding{info, {}}).first->second;
    if (entry.info.digest == info.digest) entry.nodes.insert(from.index);
  }
  if (!reply->problems.empty()) survey.problems[from.index] = reply->problems;
  if (reply->failed) survey.failed.insert(from.index);
  if (reply->lacks_a_disk) survey.withholding.insert(from.index);
  if (reply->more) {
    pending.waiting[from.index] = host_.now();
    host_.send(from, HoldingsRequest{.token = reply->token, .range = survey.range, .more = true});
    return true;
  }
  survey.answered.insert(from.index);
  pending.waiting.erase(from.index);
  finish_answered();
  return true;
}

void Surveyor::on_link(NodeId peer, bool up) {
  if (up || peer.role != Role::storage) return;
  for (auto& [token, pending] : pending_) pending.waiting.erase(peer.index);
  finish_answered();
}

void Surveyor::on_tick() {
  const Instant now = host_.now();
  for (auto& entry : pending_) {
    Pending& pending = entry.second;
    std::erase_if(pending.waiting, [&](const auto& node) {
      if (now - node.second <= pending.patience) return false;
      pending.survey->silent.insert(node.first);
      return true;
    });
    do_without_slow_nodes(pending, now);
  }
  finish_answered();
}

void Surveyor::do_without_slow_nodes(Pending& pending, Instant now) {
  if (!pending.suffices) return;
  for (const auto& entry : pending.waiting) {
    if (now - pending.began > pending.patience) slow_until_[entry.first] = now + kSlowFor;
  }
  const auto is_slow = [&](const auto& entry) { return now < slow_until_[entry.first]; };
  if (std::ranges::all_of(pending.waiting, is_slow) && pending.suffices(*pending.survey)) {
    pending.waiting.clear();
  }
}

void Surveyor::finish_answered() {
  std::vector<Pending> answered;
  for (auto it = pending_.begin(); it != pending_.end();) {
    if (it->second.waiting.empty()) {
      answered.push_back(std::move(it->second));
      it = pending_.erase(it);
    } else {
      ++it;
    }
  }
  for (const Pending& pending : answered) pending.done(pending.survey);
}

}  // namespace trainline
