#include "frontend/id_reporter.h"

namespace trainline {
namespace {

constexpr Duration kReportEvery = 200ms;
constexpr Duration kAskEvery = 20ms;
constexpr Duration kControlsWordHolds = 250ms;
constexpr unsigned kJudgingBuilders = 3;

}  // namespace

Duration IdReporter::on_tick(const std::optional<IdStretch>& ids) {
  if (!config_.detector.gives_train_ids()) return Duration::max();
  const bool is_urgent =
      ids && !mirror_.catalog().open_runs().empty() &&
      (ids->standing == IdStretch::Standing::unchecked || ids->standing != reported_);
  const Duration every = is_urgent ? kAskEvery : kReportEvery;
  if (const Duration since = host_.now() - reported_at_; since < every) return every - since;
  reported_at_ = host_.now();
  if (ids) reported_ = ids->standing;
  if (is_urgent) mirror_.send_report();
  unsigned told = 0;
  for (unsigned index = 0; index < config_.hall.builders && told < kJudgingBuilders; ++index) {
    if (!host_.linked(builder_node(index))) continue;
    host_.send(builder_node(index), IdReport{host_.wall(), ids});
    ++told;
  }
  return every;
}

std::optional<IdRuling> IdReporter::ruling_in(NodeId from, const Message& message) {
  if (const auto* beat = std::get_if<ControlBeat>(&message);
      beat != nullptr && from.role == Role::control && beat->ids) {
    control_ruled_at_ = host_.now();
    return beat->ids;
  }
  const auto* ruling = std::get_if<IdRuling>(&message);
  if (ruling == nullptr || from.role != Role::builder) return std::nullopt;
  return host_.now() - control_ruled_at_ > kControlsWordHolds ? std::optional(*ruling)
                                                              : std::nullopt;
}

}  // namespace trainline
