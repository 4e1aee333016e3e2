#include "client/runs/label_control.h"

#include "client/deadline.h"
#include "protocol/mirror/proposer.h"

namespace trainline {

RunLabels checked(RunLabels labels) {
  if (const auto fault = fault_in(labels))
    throw ClientError(ClientError::Kind::bad_request, *fault);
  return labels;
}

Session::Step edit_labels_step(Session& session, RunId run, const SomeLabels& labels) {
  if (labels.empty()) {
    throw ClientError(ClientError::Kind::bad_request, "give a sample, a proposal or a comment");
  }
  checked(labels.applied_to({}));
  return [&session, run, labels, basis = RunLabels{},
          proposer = Proposer(session.host(), session.mirror()),
          deadline = Deadline(session, "the labels may or may not have changed")]() mutable {
    const RunLabels& present = session.run(run).settings.labels;
    RunLabels wanted = labels.applied_to(present);
    if (wanted == present) return true;
    // Edits that we did not see one by one may have been ours, and then a later one of that label.
    if (proposer.has_begun() && present.edits > basis.edits + 1 &&
        ((labels.sample && present.sample != basis.sample) ||
         (labels.proposal && present.proposal != basis.proposal) ||
         (labels.comment && present.comment != basis.comment))) {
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

}  // namespace trainline
