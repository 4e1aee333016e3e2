#include "client/runs/label_control.h"

#include <fmt/format.h>

#include <utility>

#include "client/deadline.h"
#include "protocol/mirror/proposer.h"

namespace trainline {
namespace {

// Only those that `some` has too.
RunLabels labels_like(const SomeLabels& some, RunLabels labels) {
  std::erase_if(labels.metadata, [&](const auto& it) { return !some.metadata.contains(it.first); });
  return {.sample = some.sample ? labels.sample : "",
          .proposal = some.proposal ? labels.proposal : 0,
          .comment = some.comment ? labels.comment : "",
          .metadata = labels.metadata};
}

}  // namespace

RunLabels checked(RunLabels labels) {
  if (const auto fault = fault_in(labels))
    throw ClientError(ClientError::Kind::bad_request, *fault);
  return labels;
}

Session::Step edit_labels_step(Session& session, RunId run, const SomeLabels& labels) {
  if (labels.empty()) {
    throw ClientError(ClientError::Kind::bad_request,
                      "give a sample, a proposal, a comment or metadata");
  }
  checked(labels.applied_to({}));
  return [&session, run, labels, basis = RunLabels{},
          proposer = Proposer(session.host(), session.mirror()),
          deadline = Deadline(session, "the labels may or may not have changed")]() mutable {
    const RunLabels& present = session.run(run).settings.labels;
    RunLabels wanted = checked(labels.applied_to(present));
    if (wanted == present) return true;
    // Edits that we did not see one by one may have been ours, and then a later one of that label.
    if (proposer.has_begun() && present.edits > basis.edits + 1 &&
        labels_like(labels, present) != labels_like(labels, basis)) {
      throw ClientError(
          ClientError::Kind::unknown,
          "somebody else has changed the same label meanwhile; see `trainline run show`");
    }
    basis = present;
    deadline.require_wanted();
    deadline.enforce();
    ++wanted.edits;
    proposer.pursue({EditLabels{run, wanted}});
    return false;
  };
}

Session::Step add_steps_step(Session& session, AddSteps order) {
  return [&session, order = std::move(order), proposer = Proposer(session.host(), session.mirror()),
          deadline = Deadline(session, "the steps may or may not have been added")]() mutable {
    using enum ClientError::Kind;
    const Run& run = session.run(order.run);
    if (!proposer.has_begun()) order.uid = run.uid;
    if (run.uid == order.uid && has_steps(run, order.number, order.steps)) return true;
    if (run.uid != order.uid || run.scan.rows.size() != order.number) {
      throw ClientError(failed,
                        fmt::format("somebody else has changed the steps of run {}", raw(run.id)));
    }
    if (const auto fault = fault_in(run, order.steps)) throw ClientError(bad_request, *fault);
    deadline.require_wanted();
    deadline.enforce();
    proposer.pursue({order});
    return false;
  };
}

}  // namespace trainline
