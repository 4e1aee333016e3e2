#include "device_server/commands/command_gate.h"

#include <algorithm>

#include "base/check.h"

namespace trainline::devices {

bool CommandGate::admit(const Peer& from, std::uint64_t id, const Command& command, Duration uptime,
                        Outbox& out) {
  if (command.incarnation != incarnation_) {
    out[from].emplace_back(
        Answer{id, stamp(uptime), {Status::unknown, "its server has restarted"}});
    return false;
  }
  if (const auto found = entries_.find({from.name, id}); found != entries_.end()) {
    found->second.routes = from.routes;
    if (const auto& outcome = found->second.outcome) {
      out[from].emplace_back(Answer{id, stamp(uptime), *outcome});
    }
    return false;
  }
  // A refusal is a promise that no copy was or will be applied. It cannot be given for a command
  // that may have been forgotten, or that cannot be remembered, so those get silence.
  const auto forgotten = forgotten_.find(from.name);
  if (command.deadline <= uptime - kRetention || command.deadline > uptime + kLongestDeadline ||
      (forgotten != forgotten_.end() && id <= forgotten->second.through)) {
    return false;
  }
  make_room();
  if (entries_.size() >= kCapacity && !command.is_stop()) return false;
  entries_.emplace(Ticket{from.name, id}, Entry{from.routes, command.deadline});
  return true;
}

void CommandGate::settle(const Ticket& ticket, Outcome outcome, Duration uptime, Outbox& out) {
  const auto found = entries_.find(ticket);
  check(found != entries_.end(), "a command is settled while it is remembered");
  Entry& entry = found->second;
  check(!entry.outcome || entry.outcome->underway(), "a command ends once");
  if (!outcome.underway()) {
    const auto ended = ended_.insert(ended_.end(), {found});
    ended->due = forget_at_.emplace(std::max(uptime, entry.deadline) + kRetention, ended);
  }
  out[{ticket.client, entry.routes}].emplace_back(Answer{ticket.id, stamp(uptime), outcome});
  entry.outcome = std::move(outcome);
}

void CommandGate::on_tick(Duration uptime) {
  while (!forget_at_.empty() && forget_at_.begin()->first <= uptime) {
    forget(forget_at_.begin()->second);
  }
  std::erase_if(forgotten_, [&](const auto& entry) { return entry.second.until <= uptime; });
}

// The command that ended first is the least likely to be asked after again.
void CommandGate::make_room() {
  while (entries_.size() >= kCapacity && !ended_.empty()) {
    const auto& [entry, due] = ended_.front();
    Forgotten& forgotten = forgotten_[entry->first.client];
    forgotten.through = std::max(forgotten.through, entry->first.id);
    forgotten.until = std::max(forgotten.until, due->first);
    forget(ended_.begin());
  }
}

void CommandGate::forget(std::list<Ended>::iterator ended) {
  entries_.erase(ended->entry);
  forget_at_.erase(ended->due);
  ended_.erase(ended);
}

}  // namespace trainline::devices
