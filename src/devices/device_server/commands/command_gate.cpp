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
  if (command.deadline <= uptime - kRetention || command.deadline > uptime + kLongestDeadline ||
      entries_.size() >= kCapacity) {
    return false;
  }
  entries_.emplace(Ticket{from.name, id}, Entry{from.routes, command.deadline});
  return true;
}

void CommandGate::settle(const Ticket& ticket, Outcome outcome, Duration uptime, Outbox& out) {
  const auto found = entries_.find(ticket);
  check(found != entries_.end(), "a command is settled while it is remembered");
  Entry& entry = found->second;
  check(!entry.outcome || entry.outcome->underway(), "a command ends once");
  if (!outcome.underway()) forget_at_.emplace(std::max(uptime, entry.deadline) + kRetention, found);
  out[{ticket.client, entry.routes}].emplace_back(Answer{ticket.id, stamp(uptime), outcome});
  entry.outcome = std::move(outcome);
}

void CommandGate::on_tick(Duration uptime) {
  while (!forget_at_.empty() && forget_at_.begin()->first <= uptime) {
    entries_.erase(forget_at_.begin()->second);
    forget_at_.erase(forget_at_.begin());
  }
}

}  // namespace trainline::devices
