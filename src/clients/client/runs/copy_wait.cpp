#include "client/runs/copy_wait.h"

#include <fmt/core.h>

#include <optional>
#include <utility>
#include <vector>

#include "client/deadline.h"
#include "client/runs/run_wait.h"

namespace trainline {
namespace {

constexpr Duration kRepeat = 300ms;
constexpr Duration kPatience = 4s;  // For storage nodes that are restarting, or slow.
constexpr Duration kSlowestCopy =
    60s;  // Of a run's end, when disks may still be busy with the run.

class CopyWait {
 public:
  CopyWait(Session& session, std::string outcome, std::optional<RunId> end_of = {})
      : session_(session), host_(session.host()), outcome_(std::move(outcome)), end_of_(end_of) {}

  bool operator()() {
    const Instant now = host_.now();
    if (requests_.empty()) begin();
    // Storage nodes need a moment to report to control nodes that have come back.
    if (end_of_ && ride_out_outage(session_, *end_of_)) hoped_ = now;
    while (const std::optional<Reply> reply = take_reply()) {
      // Nodes that are down now may have copied it before.
      if (reply->result == Reply::Result::done || session_.mirror().is_confirmed(wanted_)) {
        return true;
      }
      if (end_of_ && reply->result == Reply::Result::unknown && now - began_ < kSlowestCopy) {
        hoped_ = now;
        session_.waiting_for("the storage nodes to copy the catalog");
      }
      if (now - hoped_ > kPatience) {
        throw ClientError(
            ClientError::Kind::unknown,
            fmt::format(
                "{}, but that is not yet safe from the loss of the control nodes' disks: {}",
                outcome_, reply->cause));
      }
      if (reply->request == request_.request) number_the_request();
    }
    if (!end_of_) deadline_.enforce();
    if (now - asked_ >= kRepeat) ask(std::nullopt);
    return false;
  }

 private:
  void begin() {
    began_ = hoped_ = host_.now();
    wanted_ = session_.catalog().watermark();
    request_.change = session_.catalog().last_change();
    if (end_of_) request_.first_changes = wanted_.changes = session_.run(*end_of_).finished_at;
    number_the_request();
    deadline_.enforce();
    ask(session_.mirror().feed());
  }

  // A storage node answers each number once.
  void number_the_request() { request_.request = requests_.emplace_back(host_.random()); }

  // Also to an earlier request: a control node that hears no storage node is the first to answer.
  std::optional<Reply> take_reply() {
    for (const std::uint64_t request : requests_) {
      if (std::optional<Reply> reply = session_.take_reply(request)) return reply;
    }
    return std::nullopt;
  }

  // Any control node can answer, with or without a quorum.
  void ask(std::optional<NodeId> only) {
    asked_ = host_.now();
    for (unsigned index = 0; index < session_.config().hall.control; ++index) {
      if (!only || only->index == index) host_.send(control_node(index), request_);
    }
  }

  Session& session_;
  Host& host_;
  std::string outcome_;
  std::optional<RunId> end_of_;
  Watermark wanted_;
  Deadline deadline_{session_, "it is done, but only the control nodes may know"};
  CopyRequest request_;
  std::vector<std::uint64_t> requests_;
  Instant began_{};
  Instant hoped_{};  // The last time that there was a reason to wait.
  Instant asked_{};
};

}  // namespace

Session::Step copied_step(Session& session, std::string outcome) {
  return Session::make_step<CopyWait>(session, std::move(outcome));
}

Session::Step end_copied_step(Session& session, RunId run) {
  return Session::make_step<CopyWait>(session, fmt::format("run {} has finished", run_number(run)),
                                      run);
}

}  // namespace trainline
