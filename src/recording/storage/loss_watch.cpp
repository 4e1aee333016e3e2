#include "storage/loss_watch.h"

#include <algorithm>

namespace trainline {
namespace {

// Nodes answer at different moments, so one look can miss a piece that is moving.
constexpr Duration kMustLast = 4s;
constexpr Duration kLongestBetweenPasses = 20s;
constexpr Duration kRecheckEvery = 2s;

}  // namespace

void LossWatch::on_link(NodeId peer, bool up) {
  if (peer.role != Role::storage) return;
  unreadable_.erase(peer.index);
  if (up) {
    due_at_once_ = with_gaps_.size();
  } else {
    unlinked_at_[peer.index] = host_.now();
  }
}

bool LossWatch::confirms(RangeKey range, const Loss& found) {
  const Instant now = host_.now();
  Suspicion& so_far = suspicions_.try_emplace(range, Suspicion{found, now}).first->second;
  // A node that has just come back may have yet to find its disks.
  if (!so_far.loss.includes(found) || (found.unheard.empty() && !so_far.loss.unheard.empty())) {
    so_far.since = now;
  }
  so_far.loss = found;
  Instant due = so_far.since + kMustLast;
  for (const unsigned node : found.unheard.members()) {
    due = std::max(due, unheard_since(node) + patience_);
  }
  return now >= due;
}

Instant LossWatch::unheard_since(unsigned node) {
  if (!host_.linked(storage_node(node))) return unlinked_at_.try_emplace(node, born_).first->second;
  const Instant now = host_.now();
  Spell& spell = unreadable_.try_emplace(node, Spell{now, now}).first->second;
  spell = {now - spell.last > kLongestBetweenPasses ? now : spell.since, now};
  return spell.since;
}

void LossWatch::set_has_gaps(RangeKey range, bool has_gaps) {
  if (has_gaps) {
    with_gaps_.insert(range);
  } else {
    with_gaps_.erase(range);
  }
}

std::optional<RangeKey> LossWatch::next_to_recheck() {
  if (with_gaps_.empty()) return std::nullopt;
  if (due_at_once_ != 0) {
    --due_at_once_;
  } else if (host_.now() - rechecked_at_ < kRecheckEvery) {
    return std::nullopt;
  }
  rechecked_at_ = host_.now();
  const auto next = with_gaps_.upper_bound(rechecked_);
  rechecked_ = next == with_gaps_.end() ? *with_gaps_.begin() : *next;
  return rechecked_;
}

}  // namespace trainline
