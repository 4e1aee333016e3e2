#include "protocol/mirror/retrier.h"

#include <algorithm>
#include <tuple>

namespace trainline {
namespace {

using Result = Reply::Result;

constexpr Duration kSilence = 700ms;  // Then another control node is asked.

}  // namespace

void Retrier::pursue(bool answered, Duration pause) {
  const Instant now = host_.now();
  if (answered) {
    silent_.reset();
    send_at_ = now + pause;
    return;
  }
  if (now < send_at_) return;
  if (const auto control = next_control()) {
    host_.send(*control, request_);
    ++copies_sent_;
    silent_ = control;
    send_at_ = now + kSilence;
  }
}

std::optional<NodeId> Retrier::next_control() {
  if (!silent_) return mirror_.feed();
  const unsigned controls = mirror_.control_nodes();
  for (unsigned hop = 1; hop <= controls; ++hop) {
    const NodeId control = control_node((silent_->index + hop) % controls);
    if (host_.linked(control)) return control;
  }
  return std::nullopt;
}

RunId run_to_stop(const Catalog& catalog) {
  if (catalog.open_runs().empty()) return {};
  return std::ranges::max(catalog.open_runs(), {}, [&](RunId id) {
    const Run& run = *catalog.find(id);
    return std::tuple(!run.last, run.settings.beat.trigger_of(run.first), id);
  });
}

std::optional<Reply> StartRetrier::pursue(const std::optional<Reply>& heard) {
  const Catalog& catalog = mirror_.catalog();
  if (const Run* run = catalog.started_by(id_)) return Reply{id_, Result::done, run->id, {}};
  if (!refusal_ && heard && heard->result != Result::done && heard->result != Result::unknown) {
    refusal_ = heard;
  }
  if (!refusal_) {
    retrier_.pursue(heard.has_value(), kSilence);
    return std::nullopt;
  }
  // A bad request, or one from a client without the right, is so at every node.
  if (refusal_->result != Result::refused || retrier_.copies_sent() == 1 ||
      catalog.is_withdrawn(id_))
    return refusal_;
  withdrawal_.pursue({WithdrawStart{id_}});
  return std::nullopt;
}

}  // namespace trainline
