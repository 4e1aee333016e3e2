#include "protocol/mirror/verdict_queue.h"

#include <algorithm>
#include <ranges>

#include "catalog/margin.h"
#include "protocol/train_spans.h"

namespace trainline {
namespace {

constexpr Duration kRepeatAfter = 300ms;
constexpr std::size_t kSmallestBatch = 32;
constexpr std::size_t kLargestBatch = 500;
constexpr Duration kStuckAfter = 5s;
constexpr std::size_t kMostSpans = 2048;           // In the report of a queue that is stuck.
constexpr std::size_t kMostResultBytes = 4 << 20;  // In one batch.
constexpr std::size_t kBytesPerTrainOfBlock = 200;
// Beyond both of these the oldest are forgotten. The coordinator then adopts those trains from
// storage.
constexpr std::size_t kAlwaysKept = 20'000;
constexpr std::size_t kMostMemory = 1 << 30;

std::size_t frames_with_results(const Verdict& verdict) {
  const TrainResult* result = verdict.result_at(0);
  return result == nullptr ? 0 : result->by_frame.lit.size() * verdict.trains();
}

std::size_t memory_of(const Verdict& verdict) {
  constexpr std::size_t kWithoutFrames = 1024;
  const TrainResult* result = verdict.result_at(0);
  const std::size_t per_frame = result == nullptr
                                    ? 0
                                    : sizeof(float) * (2 + result->regions.size() +
                                                       (result->by_frame.reasons.empty() ? 0 : 1));
  return kWithoutFrames * verdict.trains() + per_frame * frames_with_results(verdict);
}

}  // namespace

void VerdictQueue::add(TrainKey train, Verdict verdict, const TrainTimes& times) {
  Propose propose{{Decide{train.run, verdict, times}}};
  news_.push_back(train);
  unshared_.insert(train);
  keep(train, std::move(verdict), times);
  if (!mirror_.in_contact() || waited() >= kRepeatAfter) {
    if (const std::optional<NodeId> frontend = next_frontend()) share(*frontend, propose);
  }
  mirror_.propose(std::move(propose.commands));
}

void VerdictQueue::keep(TrainKey train, Verdict verdict, const TrainTimes& times) {
  if (waiting_.empty()) repeats_ = 0;
  const std::size_t most =
      std::max(kAlwaysKept / verdict.trains(), kMostMemory / memory_of(verdict));
  waiting_[train] = {std::move(verdict), times, host_.now()};
  if (waiting_.size() > most) unshared_.erase(waiting_.extract(waiting_.begin()).key());
}

void VerdictQueue::remove(TrainKey train) {
  removed_ += waiting_.erase(train);
  unshared_.erase(train);
}

void VerdictQueue::remove_closed(CatalogChange change) {
  for (const TrainKey train : closed_among(waiting_, mirror_.catalog(), change)) remove(train);
}

void VerdictQueue::remove_closed(const Decide& by) {
  for (const TrainKey train : closed_by(by, waiting_, mirror_.catalog())) remove(train);
}

void VerdictQueue::remove_out_of_tune() {
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto& [train, waiting] = *next++;
    const Run* run = mirror_.catalog().find(train.run);
    if (run == nullptr || !run->is_in_tune(waiting.verdict)) remove(train);
  }
}

Propose VerdictQueue::batch_of(auto&& trains, std::size_t most) const {
  Propose propose;
  std::size_t bytes = 0;
  for (const TrainKey train : trains | std::views::take(most)) {
    const Waiting& waiting = waiting_.at(train);
    if (host_.now() - waiting.since >= kRepeatAfter) {
      propose.commands.emplace_back(Decide{train.run, waiting.verdict, waiting.times});
      bytes += frames_with_results(waiting.verdict) * FrameResults::kMostBytesPerFrame +
               waiting.verdict.block.count * kBytesPerTrainOfBlock;
    }
    if (bytes > kMostResultBytes) break;
  }
  return propose;
}

// The batch is small while nothing comes of it, and grows as verdicts arrive. Once it is through,
// the next follows at once, by the same way.
void VerdictQueue::on_tick() {
  const Instant now = host_.now();
  if (waiting_.empty() || removed_ != 0 || !mirror_.in_contact()) moved_at_ = now;
  const bool is_due = now - repeated_ >= kRepeatAfter;
  const bool is_through = end_of_batch_ && !contains(*end_of_batch_);
  // Nodes have moved together since it was stored. The coordinator will add parity, and adopt it.
  while (is_due && waited() >= kRepeatAfter) {
    const auto& [train, waiting] = *waiting_.begin();
    const Run* run = mirror_.catalog().find(train.run);
    if (run == nullptr || meets_floor(mirror_.catalog(), *run, waiting.verdict)) break;
    remove(train);
  }
  if ((!is_due && !is_through) || waited() < kRepeatAfter) return;
  repeated_ = now;
  Propose propose =
      batch_of(waiting_ | std::views::keys,
               std::min(kSmallestBatch + 4 * std::exchange(removed_, 0), kLargestBatch));
  const auto& last = std::get<Decide>(propose.commands.back());
  end_of_batch_ = last.verdict.train_key(last.run);
  if (is_due) ++repeats_;
  if (const std::optional<NodeId> frontend = next_frontend()) {
    if (is_due || !mirror_.in_contact()) share(*frontend, propose);
    while (share(*frontend, batch_of(unshared_, kLargestBatch))) {
    }
  }
  mirror_.propose(std::move(propose.commands), repeats_);
}

std::optional<NodeId> VerdictQueue::next_frontend() const {
  for (unsigned step = 0; step < frontends_; ++step) {
    const NodeId frontend = frontend_node((host_.self().index + repeats_ + step) % frontends_);
    if (host_.linked(frontend)) return frontend;
  }
  return std::nullopt;
}

bool VerdictQueue::share(NodeId frontend, const Propose& batch) {
  if (batch.commands.empty()) return false;
  for (const Command& command : batch.commands) {
    const auto& decide = std::get<Decide>(command);
    unshared_.erase(decide.verdict.train_key(decide.run));
  }
  host_.send(frontend, batch);
  return true;
}

std::vector<std::pair<TrainKey, const Verdict*>> VerdictQueue::take_news() {
  std::vector<std::pair<TrainKey, const Verdict*>> news;
  for (const TrainKey train : std::exchange(news_, {})) {
    if (const auto found = waiting_.find(train); found != waiting_.end()) {
      news.emplace_back(train, &found->second.verdict);
    }
  }
  return news;
}

// A long queue is given as one span. That only keeps the coordinator off the trains in between
// until the queue has drained. One that the control nodes hold back may never drain.
void VerdictQueue::report(std::vector<TrainSpan>& spans) const {
  const auto last_of = [this](TrainKey train) {
    const Run* run = mirror_.catalog().find(train.run);
    return run == nullptr ? train.train : run->last_of(train);
  };
  const bool is_stuck = host_.now() - moved_at_ > kStuckAfter;
  const std::size_t most =
      spans.size() + (is_stuck || waiting_.size() <= kSmallestBatch ? kMostSpans : 0);
  for (const TrainKey train : waiting_ | std::views::keys) {
    if (spans.size() == most) {
      spans.push_back({train.train, last_of(waiting_.rbegin()->first)});
      return;
    }
    add_train(spans, train.train, Reason::none);
    spans.back().last = last_of(train);
  }
}

Duration VerdictQueue::waited() const {
  return waiting_.empty() ? 0ns : host_.now() - waiting_.begin()->second.since;
}

}  // namespace trainline
