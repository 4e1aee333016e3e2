#include "client/runs/run_control.h"

#include <fmt/format.h>

#include "catalog/dark_runs.h"
#include "catalog/tracks.h"
#include "client/deadline.h"
#include "protocol/mirror/retrier.h"

namespace trainline {
namespace {

using Kind = ClientError::Kind;

constexpr Duration kRepeat = 300ms;
constexpr Duration kHallIsDownAfter = 8s;
constexpr Duration kRecoveryPatience = 60s;  // The control nodes may have to find a leader first.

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
          retrier = StartRetrier(session.host(), session.mirror(), request),
          deadline = Deadline(session, "the run may or may not have started")]() mutable {
    if (session.catalog().started_by(id) == nullptr) deadline.require_wanted();
    const std::optional<RunId> run = granted(retrier.pursue(session.take_reply(id)));
    if (!run) deadline.enforce();
    started = run.value_or(RunId{});
    return run.has_value();
  };
}

Session::Step stop_step(Session& session, std::optional<RunId> run, RunId& stopped) {
  return [&session, &stopped, run, id = session.host().random(), was_stopped = false,
          retrier = std::optional<Retrier>(),
          deadline = Deadline(session, "the run may or may not have stopped")]() mutable {
    if (!retrier) {
      const Catalog& catalog = session.catalog();
      const Run* target = run ? &session.run(*run) : catalog.find(run_to_stop(catalog));
      was_stopped = target != nullptr && target->end_cause == EndCause::stopped;
      retrier.emplace(
          session.host(), session.mirror(),
          StopRequest{id, target != nullptr ? target->id : RunId{}, /*with_queue=*/!run});
    }
    std::optional<Reply> reply = session.take_reply(id);
    if (!reply) deadline.require_wanted();
    retrier->pursue(reply.has_value(), kRepeat);
    // A refusal covers only the copy that its node had. Another may yet take effect.
    if (reply && reply->result == Kind::refused && retrier->copies_sent() > 1) reply.reset();
    const std::optional<RunId> outcome = granted(reply);
    if (!outcome) deadline.enforce();
    stopped = was_stopped ? RunId{} : outcome.value_or(RunId{});
    return outcome.has_value();
  };
}

// No control node may be feeding mirrors yet, so all are asked.
Session::Step recover_step(Session& session, RecoverRequest request, RunId& newest) {
  Host& host = session.host();
  request.request = host.random();
  return [&session, &host, &newest, request, began = host.now(), asked = Instant{}]() mutable {
    if (const std::optional<RunId> run = granted(session.take_reply(request.request))) {
      newest = *run;
      return true;
    }
    if (host.now() - asked < kRepeat) return false;
    asked = host.now();
    bool any_linked = false;
    for (unsigned node = 0; node < session.config().hall.control; ++node) {
      any_linked |= host.linked(control_node(node));
      host.send(control_node(node), request);
    }
    if (asked - began > (any_linked ? kRecoveryPatience : kHallIsDownAfter)) {
      throw ClientError(Kind::refused, session.why_cut_off());
    }
    session.waiting_for("the control nodes");
    return false;
  };
}

Session::Step give_up_step(Session& session) {
  return [&session, order = GiveUp{}, proposer = Proposer(session.host(), session.mirror()),
          deadline = Deadline(session, "trains may or may not have been given up")]() mutable {
    const Catalog& catalog = session.catalog();
    if (!proposer.has_begun()) {
      order = {catalog.newest_run(), session.hall_time().value_or(session.host().wall())};
    }
    const auto gives_up = [&](RunId id) {
      const Run& run = *catalog.find(id);
      return id > order.through || run.gives_up_on(run.settings.beat.train_at(order.at.value()));
    };
    if (std::ranges::all_of(catalog.open_runs_and_tracks(), gives_up)) return true;
    deadline.enforce();
    proposer.pursue({order});
    return false;
  };
}

void require_deletable(const Run& run) {
  // Not only a finished one: full disks can keep a run from being sealed.
  if (run.all_decided()) return;
  throw ClientError(Kind::refused, fmt::format("run {0} has not finished; stop it or let it end, "
                                               "then see `trainline run wait {0}`",
                                               run_number(run.id)));
}

Session::Step delete_step(Session& session, RunId run, std::optional<RunUid> uid) {
  return [&session, run, uid, proposer = Proposer(session.host(), session.mirror()),
          deadline = Deadline(session, "the run may or may not have been deleted")]() mutable {
    if (!proposer.has_begun()) {
      for (const RunId id : with_tracks(session.run(run))) require_deletable(session.run(id));
      uid = uid.value_or(session.run(run).uid);
      for (const RunId id : with_tracks(session.run(run))) {
        const Run* heir = heir_in_use(session.catalog(), session.run(id));
        if (heir == nullptr) continue;
        throw ClientError(
            Kind::refused,
            fmt::format(
                "parts of run {}'s constants would stay in use, since run {} has taken them over "
                "(see `trainline constants show`). First replace those parts, or delete run {}",
                raw(run), run_number(heir->id), run_number(heir->id)));
      }
    }
    const Run* found = session.catalog().find(run);
    if (found == nullptr || found->deleted) return true;
    if (found->uid != uid) {
      throw ClientError(
          Kind::refused,
          fmt::format("the catalog has been restored meanwhile, and run {} is now another run",
                      raw(run)));
    }
    deadline.enforce();
    proposer.pursue({DeleteRun{run, uid}});
    return false;
  };
}

}  // namespace trainline
