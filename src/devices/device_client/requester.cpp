#include "device_client/requester.h"

#include <algorithm>

namespace trainline::devices {
namespace {

constexpr Duration kRepeatEvery = 200ms;
constexpr Duration kFollowEvery = 1s;
constexpr Duration kSightingLife = 2s;
// An answer that took longer may have lain in a queue, and would make deadlines needlessly early.
constexpr Duration kPromptAnswer = 250ms;
// Two machines' clocks run at the same rate to within one part in this many.
constexpr int kDriftParts = 500;

}  // namespace

void Requester::submit(std::string server, Query query, Duration timeout, Done done, Instant now,
                       Effects& effects) {
  std::optional<Sighting> sighting;
  if (const auto found = sightings_.find(server);
      found != sightings_.end() && now - found->second.arrived < kSightingLife) {
    sighting = found->second;
  }
  begin({std::move(server), std::move(query), std::move(done), now + timeout}, sighting, now,
        effects);
}

void Requester::begin(Pending pending, const std::optional<Sighting>& sighting, Instant now,
                      Effects& effects) {
  auto* command = std::get_if<Command>(&pending.query);
  pending.phase = command != nullptr && !sighting ? Pending::Phase::greeting : Pending::Phase::sent;
  if (now >= pending.deadline) {
    pending.phase = Pending::Phase::greeting;
    return give_up(pending, pending.server + " did not answer in time", effects);
  }
  if (command != nullptr && sighting) {
    const Duration left = pending.deadline - sighting->arrived;
    command->incarnation = sighting->stamp.incarnation;
    pending.folder = sighting->stamp.folder;
    command->deadline = sighting->stamp.uptime + left - left / kDriftParts;
  }
  pending.first_sent = now;
  const std::uint64_t id = ++last_id_;
  send(id, pending_.emplace(id, std::move(pending)).first->second, now, effects);
}

void Requester::send(std::uint64_t id, Pending& pending, Instant now, Effects& effects) {
  const Peer peer{pending.server, now == pending.first_sent ? kAnyTwoRoutes : kAllRoutes};
  effects.out[peer].emplace_back(
      Request{id, pending.phase == Pending::Phase::greeting ? Hello{} : pending.query});
  pending.last_sent = now;
}

void Requester::on_answer(Answer answer, Instant now, Effects& effects) {
  auto entry = pending_.extract(answer.id);
  if (!entry) return;
  Pending& pending = entry.mapped();
  const Sighting sighting{answer.stamp, now};
  const Duration waited = now - pending.first_sent;
  if (waited < kPromptAnswer) sightings_.insert_or_assign(pending.server, sighting);
  if (pending.phase == Pending::Phase::greeting) {
    return begin(std::move(pending), sighting, now, effects);
  }

  const auto* command = std::get_if<Command>(&pending.query);
  if (command != nullptr && command->incarnation != answer.stamp.incarnation) {
    // If the incarnation that it named had ended before it was sent, nobody has applied it. One
    // with another folder may have been disowned, and still be alive.
    if (pending.phase == Pending::Phase::sent && pending.folder == answer.stamp.folder &&
        answer.stamp.uptime - answer.stamp.uptime / kDriftParts > waited) {
      return begin(std::move(pending), sighting, now, effects);
    }
    return give_up(pending, pending.server + " has restarted", effects);
  }

  const bool underway = answer.outcome.underway();
  if (!underway && pending.phase == Pending::Phase::sent &&
      answer.outcome.completion == Completion::interrupted) {
    report(pending, {.completion = Completion::underway}, {}, effects);  // That answer was lost.
  }
  if (!underway || pending.phase == Pending::Phase::sent) {
    report(pending, std::move(answer.outcome), std::move(answer.body), effects);
  }
  if (underway) {
    pending.phase = Pending::Phase::following;
    pending.deadline = now + kFollowPatience;
    pending_.insert(std::move(entry));
  }
}

void Requester::on_tick(Instant now, Effects& effects) {
  for (auto entry = pending_.begin(); entry != pending_.end();) {
    auto& [id, pending] = *entry;
    if (now >= pending.deadline) {
      give_up(pending, pending.server + " did not answer in time", effects);
      sightings_.erase(pending.server);
      entry = pending_.erase(entry);
      continue;
    }
    // The server tells of a command's end unasked, so one that is long under way is asked after
    // less often. While its disk stalls there may be thousands.
    const Duration gap =
        pending.phase == Pending::Phase::following
            ? std::clamp((now - pending.first_sent) / 2, kRepeatEvery, kFollowEvery)
            : kRepeatEvery;
    if (now - pending.last_sent >= gap) send(id, pending, now, effects);
    ++entry;
  }
}

void Requester::give_up_all(Effects& effects) {
  for (const auto& [id, pending] : std::exchange(pending_, {})) {
    give_up(pending, "the client was closed", effects);
  }
}

void Requester::give_up(const Pending& pending, const std::string& cause, Effects& effects) {
  Outcome outcome{Status::refused, cause};
  if (pending.phase == Pending::Phase::following) {
    outcome = {Status::done, cause + ", so its end is unknown", Completion::unknown};
  } else if (std::holds_alternative<Command>(pending.query)) {
    outcome = pending.phase == Pending::Phase::sent
                  ? Outcome{Status::unknown, cause + "; the command may have been applied"}
                  : Outcome{Status::refused, cause + "; the command was not applied"};
  }
  report(pending, std::move(outcome), {}, effects);
}

void Requester::report(const Pending& pending, Outcome outcome, Body body, Effects& effects) {
  effects.calls.emplace_back(
      [done = pending.done, outcome = std::move(outcome), body = std::move(body)]() mutable {
        done(outcome, std::move(body));
      });
}

}  // namespace trainline::devices
