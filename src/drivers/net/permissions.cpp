#include "net/permissions.h"

#include <algorithm>

#include "protocol/observers_group.h"

namespace trainline::net {
namespace {

using security::Rank;

template <class... Kinds>
bool is_any_of(const auto& variant) {
  return (std::holds_alternative<Kinds>(variant) || ...);
}

bool saves_a_sources_train(const Command& command) {
  const auto* decide = std::get_if<Decide>(&command);
  return decide != nullptr && is_track(decide->run) && decide->verdict.saved();
}

// Apart from verdicts, a client proposes one command at a time, so that it cannot crowd those out.
Rank rank_needed_to_propose(const std::vector<Command>& commands) {
  if (!commands.empty() && std::ranges::all_of(commands, saves_a_sources_train)) {
    return Rank::operator_;
  }
  if (commands.size() != 1) return Rank::node;
  if (is_any_of<Barrier>(commands.front())) return Rank::observer;
  if (const auto* order = std::get_if<BeginExport>(&commands.front())) {
    return order->archive == ArchiveId{} ? Rank::operator_ : Rank::node;
  }
  return is_any_of<SetDuty, WithdrawExport, DeleteRun, EditLabels, AddSteps, Retune, UseConstants,
                   WithdrawStart, BeginImport, FinishImport, GiveUp>(commands.front())
             ? Rank::operator_
             : Rank::node;
}

}  // namespace

Rank rank_needed_for(const Message& message) {
  if (const auto* propose = std::get_if<Propose>(&message)) {
    return rank_needed_to_propose(propose->commands);
  }
  if (is_any_of<StartRequest, StopRequest, TuningRequest, RecoverRequest, ReloadRequest,
                RestartRequest, PieceOffer, PieceData, PieceCancel>(message))
    return Rank::operator_;
  if (const auto* wish = std::get_if<StreamWish>(&message)) {
    return wish->group.starts_with(kObserversGroup) ? Rank::observer : Rank::operator_;
  }
  if (const auto* report = std::get_if<Report>(&message);
      report != nullptr && !report->source.empty()) {
    return Rank::operator_;
  }
  // Another client's report only draws a ControlBeat.
  const bool looks = is_any_of<StatusRequest, ExportQuery, Report, Subscribe, Unsubscribe, FeedMark,
                               ConstantsRequest, HoldingsRequest, PieceRequest, PiecePull, PieceAck,
                               Watch, FramesRequest, CopyRequest, TraceRequest>(message);
  return looks ? Rank::observer : Rank::node;
}

std::optional<Reply> refusal_of(const Message& message) {
  Reply reply{.result = Reply::Result::failed, .cause = security::kOnlyOperators};
  if (const auto* start = std::get_if<StartRequest>(&message)) {
    reply.request = start->request;
  } else if (const auto* stop = std::get_if<StopRequest>(&message)) {
    reply.request = stop->request;
  } else {
    return std::nullopt;
  }
  return reply;
}

}  // namespace trainline::net
