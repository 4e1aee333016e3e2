#include "client/run_control.h"

#include <fmt/format.h>

namespace trainline {
namespace {

using Kind = ClientError::Kind;

constexpr Duration kSilence = 700ms;  // Then another control node is asked.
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

std::optional<Reply> Petition::poll(Duration pause) {
  const Instant now = session_.host().now();
  if (auto reply = session_.take_reply(id_)) {
    silent_.reset();
    send_at_ = now + pause;
    return reply;
  }
  if (now < send_at_) return std::nullopt;
  if (const auto control = next_control()) {
    session_.host().send(*control, request_);
    silent_ = control;
    send_at_ = now + kSilence;
  }
  return std::nullopt;
}

std::optional<NodeId> Petition::next_control() {
  if (!silent_) return session_.mirror().feed();
  const unsigned controls = session_.config().hall.control;
  for (unsigned hop = 1; hop <= controls; ++hop) {
    const NodeId control = control_node((silent_->index + hop) % controls);
    if (session_.host().linked(control)) return control;
  }
  return std::nullopt;
}

Session::Step start_step(Session& session, StartRequest request, RunId& started) {
  request.request = session.host().random();
  return [&session, &started, id = request.request,
          petition = Petition(session, request.request, request),
          deadline = Deadline(session, "the run may or may not have started")]() mutable {
    if (const Run* run = session.catalog().started_by(id)) {
      started = run->id;
      return true;
    }
    deadline.enforce();
    granted(petition.poll(kSilence));  // A yes shows in the catalog as well.
    return false;
  };
}

Session::Step stop_step(Session& session, RunId& stopped) {
  const std::uint64_t id = session.host().random();
  return [&stopped, petition = Petition(session, id, StopRequest{id}),
          deadline = Deadline(session, "the run may or may not have stopped")]() mutable {
    const std::optional<RunId> run = granted(petition.poll(kRepeat));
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
