#include "device_client/requester.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace trainline::devices {
namespace {

constexpr Duration kRepeatEvery = 200ms;
constexpr Duration kFollowEvery = 1s;
constexpr Duration kGapPerCommand = 5ms;
constexpr Duration kSightingLife = 2s;
// An answer that took longer may have lain in a queue, and would make deadlines needlessly early.
constexpr Duration kPromptAnswer = 250ms;
// Two machines' clocks run at the same rate to within one part in this many.
constexpr int kDriftParts = 500;
constexpr unsigned kMostNarrowings = 20;

}  // namespace

void Requester::submit(std::string server, Query query, Duration timeout, Done done, Instant now,
                       Effects& effects) {
  Pending pending{std::move(server), std::move(query), std::move(done), now + timeout};
  if (auto* command = std::get_if<Command>(&pending.query)) {
    last_given_ = std::max(last_given_ + 1ns, now);
    if (command->given_at == Instant{} || command->given_at > now) command->given_at = last_given_;
    Line& line = lines_[command->device];
    if (line.begun != 0 && !command->is_stop()) return line.queued.push_back(std::move(pending));
    ++line.begun;
  }
  const auto sighting = recent_sighting(pending.server, now);
  begin(std::move(pending), sighting, now, effects);
  advance_lines(now, effects);
}

std::optional<Requester::Sighting> Requester::recent_sighting(const std::string& server,
                                                              Instant now) const {
  const auto found = sightings_.find(server);
  if (found == sightings_.end() || now - found->second.arrived >= kSightingLife) return {};
  return found->second;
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
    narrow_given(pending, *sighting);
    const Duration left = pending.deadline - sighting->arrived;
    command->incarnation = sighting->stamp.incarnation;
    pending.folder = sighting->stamp.folder;
    command->deadline = sighting->stamp.uptime + left - left / kDriftParts;
  }
  pending.first_sent = now;
  const std::uint64_t id = ++last_id_;
  send(id, pending_.emplace(id, std::move(pending)).first->second, now, effects);
}

void Requester::narrow_given(Pending& pending, const Sighting& sighting) {
  auto& command = std::get<Command>(pending.query);
  UptimeSpan& given = command.given;
  if (command.incarnation != sighting.stamp.incarnation) given = {};
  const Duration least = command.given_at - sighting.arrived;
  const Duration most = command.given_at - sighting.asked;
  const Duration uptime = sighting.stamp.uptime;
  given.earliest = std::max(given.earliest, uptime + least - abs(least) / kDriftParts);
  given.latest = std::min(given.latest, uptime + most + abs(most) / kDriftParts);
  // If it stays unclear which came first, the stop wins.
  if (pending.narrowings >= kMostNarrowings) given.latest = given.earliest;
}

void Requester::leave_line(const Pending& pending) {
  const auto* command = std::get_if<Command>(&pending.query);
  if (command == nullptr || pending.phase == Pending::Phase::queued ||
      pending.phase == Pending::Phase::following) {
    return;
  }
  Line& line = lines_.at(command->device);
  check(line.begun != 0, "a command leaves its line once");
  if (--line.begun == 0) freed_.push_back(command->device);
}

void Requester::advance_lines(Instant now, Effects& effects) {
  while (!freed_.empty()) {
    const auto found = lines_.find(freed_.back());
    freed_.pop_back();
    Line& line = found->second;
    if (line.queued.empty()) {
      lines_.erase(found);
      continue;
    }
    Pending next = std::move(line.queued.front());
    line.queued.pop_front();
    ++line.begun;
    const auto sighting = recent_sighting(next.server, now);
    begin(std::move(next), sighting, now, effects);
  }
}

void Requester::send(std::uint64_t id, Pending& pending, Instant now, Effects& effects) {
  const Peer peer{pending.server, now == pending.first_sent ? kAnyTwoRoutes : kAllRoutes};
  effects.out[peer].emplace_back(
      Request{id, pending.phase == Pending::Phase::greeting ? Hello{} : pending.query});
  pending.last_sent = now;
}

void Requester::on_answer(Answer answer, Instant now, Effects& effects) {
  take_answer(std::move(answer), now, effects);
  advance_lines(now, effects);
}

void Requester::take_answer(Answer answer, Instant now, Effects& effects) {
  auto entry = pending_.extract(answer.id);
  if (!entry) return;
  Pending& pending = entry.mapped();
  const Sighting sighting{answer.stamp, pending.first_sent, now};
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

  if (answer.outcome.too_close_to_tell && pending.narrowings++ < kMostNarrowings) {
    return begin(std::move(pending), sighting, now, effects);
  }

  leave_line(pending);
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
    following_[answer.stamp.incarnation].answered = now;
    pending_.insert(std::move(entry));
  }
}

// The server tells of a command's end unasked, so one that is long under way is asked after less
// often. While its disk stalls there may be thousands, and an answer for one then keeps all alive.
bool Requester::should_ask_after(Pending& pending, Instant now) {
  const auto* command = std::get_if<Command>(&pending.query);
  Following& all = following_[command != nullptr ? command->incarnation : Incarnation{}];
  pending.deadline = std::max(pending.deadline, all.answered + kFollowPatience);
  Duration gap = std::clamp((now - pending.first_sent) / 2, kRepeatEvery, kFollowEvery);
  if (now - all.asked < kRepeatEvery)
    gap = std::max<Duration>(gap, std::ssize(pending_) * kGapPerCommand);
  if (now - pending.last_sent < gap) return false;
  all.asked = now;
  return true;
}

void Requester::on_tick(Instant now, Effects& effects) {
  if (pending_.empty()) following_.clear();
  for (auto entry = pending_.begin(); entry != pending_.end();) {
    auto& [id, pending] = *entry;
    const bool due = pending.phase == Pending::Phase::following
                         ? should_ask_after(pending, now)
                         : now - pending.last_sent >= kRepeatEvery;
    if (now >= pending.deadline) {
      give_up(pending, pending.server + " did not answer in time", effects);
      sightings_.erase(pending.server);
      entry = pending_.erase(entry);
      continue;
    }
    if (due) send(id, pending, now, effects);
    ++entry;
  }
  for (auto& [device, line] : lines_) {
    std::erase_if(line.queued, [&](const Pending& queued) {
      if (now < queued.deadline) return false;
      give_up(queued, "an earlier command to its device had no answer in time", effects);
      return true;
    });
  }
  advance_lines(now, effects);
}

void Requester::give_up_all(Effects& effects) {
  for (const auto& [id, pending] : std::exchange(pending_, {})) {
    give_up(pending, "the client was closed", effects);
  }
  for (const auto& [device, line] : std::exchange(lines_, {})) {
    for (const Pending& queued : line.queued) give_up(queued, "the client was closed", effects);
  }
  freed_.clear();
}

void Requester::give_up(const Pending& pending, const std::string& cause, Effects& effects) {
  leave_line(pending);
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
