#include "client/run_control.h"

#include <fmt/format.h>

#include "protocol/petition.h"

namespace trainline {
namespace {

using Kind = ClientError::Kind;

constexpr Duration kRepeat = 300ms;
constexpr Duration kPatience = 10s;  // Then the outcome is unknown.

// Ends a step that has tried for too long.
class Deadline {
 public:
  Deadline(Session& session, std::string doubt) : session_(session), doubt_(std::move(doubt)) {}

  void enforce() {
    const Instant now = session_.host().now();
    if (!at_) at_ = now + kPatience;
    if (now < *at_) return;
    throw ClientError(Kind::unknown,
                      fmt::format("no control node confirmed the request within {:.0f} s, so {}; "
                                  "check with `trainline run list`",
                                  to_seconds(kPatience), doubt_));
  }

 private:
  Session& session_;
  std::string doubt_;
  std::optional<Instant> at_;
};

// The run that a control node has acted on. Throws if it has said no.
std::optional<RunId> granted(const std::optional<Reply>& reply) {
  if (!reply || reply->result == Kind::unknown) return std::nullopt;
  if (reply->result != Kind::done) throw ClientError(reply->result, reply->cause);
  return reply->run;
}

}  // namespace

Session::Step start_step(Session& session, StartRequest request, RunId& started) {
  request.request = session.host().random();
  return [&session, &started, id = request.request,
          petition = StartPetition(session.host(), session.mirror(), request),
          deadline = Deadline(session, "the run may or may not have started")]() mutable {
    const std::optional<RunId> run = granted(petition.pursue(session.take_reply(id)));
    if (!run) deadline.enforce();
    started = run.value_or(RunId{});
    return run.has_value();
  };
}

Session::Step stop_step(Session& session, RunId& stopped) {
  const std::uint64_t id = session.host().random();
  return [&session, &stopped, id,
          petition = Petition(session.host(), session.mirror(), StopRequest{id}),
          deadline = Deadline(session, "the run may or may not have stopped")]() mutable {
    const std::optional<Reply> reply = session.take_reply(id);
    petition.pursue(reply.has_value(), kRepeat);
    const std::optional<RunId> run = granted(reply);
    if (!run) deadline.enforce();
    stopped = run.value_or(RunId{});
    return run.has_value();
  };
}

void require_deletable(const Run& run) {
  if (run.finished()) return;
  throw ClientError(Kind::refused, fmt::format("run {0} has not finished; stop it or let it end, "
                                               "then see `trainline run wait {0}`",
                                               raw(run.id)));
}

Session::Step delete_step(Session& session, RunId run) {
  return [&session, run, tries = 0U, propose_at = Instant{},
          deadline = Deadline(session, "the run may or may not have been deleted")]() mutable {
    if (tries == 0) require_deletable(session.run(run));
    const Run* found = session.catalog().find(run);
    if (found == nullptr || found->deleted) return true;
    deadline.enforce();
    if (session.host().now() >= propose_at) {
      session.mirror().propose({DeleteRun{run}}, tries++);
      propose_at = session.host().now() + kRepeat;
    }
    return false;
  };
}

}  // namespace trainline
