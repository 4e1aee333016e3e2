#include "device_server/commands/command_queue.h"

#include <algorithm>

namespace trainline::devices {
namespace {

Outcome cancelled() { return {Status::refused, "a stop cancelled it before it began"}; }

}  // namespace

std::vector<CommandQueue::Refused> CommandQueue::push(Entry entry, Duration uptime) {
  std::vector<Refused> refused;
  if (entry.kind == Kind::stop && uptime < entry.command.deadline) {
    if (newest_.client != entry.ticket.client) {
      others_ = std::max(others_, newest_.arrived);
      newest_ = {entry.ticket.client, entry.command.given_at};
    }
    newest_.given_at = std::max(newest_.given_at, entry.command.given_at);
    newest_.arrived = uptime;
    stopped_since_pop_ = true;
    for (auto waiting = waiting_.begin(); waiting != waiting_.end();) {
      const bool moves = waiting->kind == Kind::move;
      if (moves) refused.push_back({std::move(*waiting), cancelled()});
      waiting = moves ? waiting_.erase(waiting) : std::next(waiting);
    }
    put_back(std::move(entry));
    return refused;
  }

  std::optional<Outcome> objection;
  if (entry.kind == Kind::move) objection = objection_to_move(entry);
  if (!objection && waiting_.size() >= kCapacity) {
    objection = {Status::refused, entry.command.device + " has too many commands waiting"};
  }
  if (objection) {
    refused.push_back({std::move(entry), std::move(*objection)});
  } else {
    waiting_.push_back(std::move(entry));
  }
  return refused;
}

// A client's own clock orders its move and its stop exactly. For another client's stop, all that is
// known is a span in which the move was given.
std::optional<Outcome> CommandQueue::objection_to_move(const Entry& move) const {
  const bool own_stop = move.ticket.client == newest_.client;
  if (own_stop && move.command.given_at < newest_.given_at) return cancelled();
  const Duration stopped = own_stop ? others_ : std::max(others_, newest_.arrived);
  if (move.command.given.earliest > stopped) return std::nullopt;
  Outcome outcome = cancelled();
  if (stopped <= 0s) outcome.cause = "its server has restarted since, and may have taken a stop";
  outcome.too_close_to_tell = move.command.given.latest > stopped;
  return outcome;
}

void CommandQueue::put_back(Entry entry) {
  const auto is_stop = [](const Entry& waiting) { return waiting.kind == Kind::stop; };
  waiting_.insert(std::ranges::find_if_not(waiting_, is_stop), std::move(entry));
}

std::optional<CommandQueue::Entry> CommandQueue::pop() {
  if (waiting_.empty()) return std::nullopt;
  Entry first = std::move(waiting_.front());
  waiting_.pop_front();
  popped_kind_ = first.kind;
  popped_deadline_ = first.command.deadline;
  stopped_since_pop_ = false;
  return first;
}

std::string CommandQueue::lapse(Duration uptime) const {
  if (popped_kind_ == Kind::move && stopped_since_pop_) return cancelled().cause;
  return uptime < popped_deadline_ ? "" : "its deadline passed before the device could take it";
}

}  // namespace trainline::devices
