#include "control/runs/pulse_admission.h"

#include <fmt/format.h>

#include <algorithm>

#include "catalog/dark_runs.h"
#include "catalog/pulse_plan.h"

namespace trainline {
namespace {

// What most modules are sending.
FramePattern usual_pattern(const HallView& view) {
  std::vector<FramePattern> all;
  for (const NodeId frontend : view.up(Role::frontend)) {
    const std::optional<Sending>& sending = view.peer(frontend).report.frontend.sending;
    if (sending && sending->pattern.frames != 0) all.push_back(sending->pattern);
  }
  if (all.empty()) return {};
  return std::ranges::max(all, {},
                          [&](const FramePattern& it) { return std::ranges::count(all, it); });
}

std::string why_not_sent(const DetectorConfig& detector, const FramePattern& sending,
                         const PulseRequest& request) {
  if (!detector.gives_train_ids()) return {};
  if (sending.frames == 0) return "no module has sent a whole train; see `trainline status`";
  if (sending.frames != request.size()) {
    return fmt::format("the detector sends {} frame{} a train, and the run has {} pulse{}",
                       sending.frames, sending.frames == 1 ? "" : "s", request.size(),
                       request.size() == 1 ? "" : "s");
  }
  const std::vector<std::uint16_t>& cells = sending.cells;
  if (cells.empty() || request.cells.empty() || cells == request.cells) return {};
  return fmt::format("the detector sends the cells {}, not {}; leave the cells out to take its own",
                     pulse_list_text(cells), pulse_list_text(request.cells));
}

std::optional<Objection> lack_of_cells(const Config& config, const Catalog& catalog,
                                       const RunSettings& settings) {
  using enum Objection::Kind;
  const Shape& shape = settings.shape;
  const Run* dark = dark_in_use(catalog, shape);
  for (const Pulse& pulse : settings.pulses) {
    if (!config.detector.gives_train_ids() && pulse.cell >= shape.frames) {
      return Objection{final, fmt::format("the detector's cells are 0 to {}, and the run has {}",
                                          shape.frames - 1, pulse.cell)};
    }
    if (goes_by_rows(settings, dark) && !row_of_cell(shape, dark, pulse.cell, pulse.row)) {
      return Objection{kind_of_misfit(config.detector),
                       fmt::format("dark run {} has no offsets of cell {}; take one with "
                                   "that cell among its frames",
                                   run_number(dark->id), pulse.cell)};
    }
  }
  return std::nullopt;
}

}  // namespace

Pulses pulses_for(const Catalog& catalog, const HallView& view, const RunSettings& settings,
                  const PulseRequest& request) {
  const Shape& shape = settings.shape;
  const Run* dark = dark_in_use(catalog, shape);
  const FramePattern sending = usual_pattern(view);
  if (!request.flaw(shape.frames).empty()) return {};
  if (request.size() != 0) return plan_pulses(shape, dark, request, sending);
  const bool needs_rows = settings.needs_constants() && sending.cells.size() == shape.frames &&
                          has_other_cells(settings, dark, sending.cells);
  return needs_rows ? pulses_sent(shape, dark, sending) : Pulses{};
}

std::optional<Objection> misfit_of_pulses(const Config& config, const Catalog& catalog,
                                          const HallView& view, const RunSettings& settings,
                                          const PulseRequest& request) {
  using enum Objection::Kind;
  if (request.size() == 0) return lack_of_cells(config, catalog, settings);
  const DetectorConfig& detector = config.detector;
  const Shape& shape = settings.shape;
  if (std::string flaw = request.flaw(shape.frames); !flaw.empty()) {
    return Objection{final, std::move(flaw)};
  }
  if (settings.dark && shape.stages() == 1) {
    return Objection{final,
                     "a dark run of a detector without gain stages replaces the offsets of every "
                     "cell, so it takes full trains"};
  }
  if (detector.source == DetectorConfig::Source::udp && request.size() < shape.frames &&
      detector.udp.train_id == UdpConfig::TrainIdType::frame_number) {
    return Objection{final,
                     "with detector.udp_train_id = \"frame_number\", every train has "
                     "detector.frames_per_train frames"};
  }
  if (std::string why = why_not_sent(detector, usual_pattern(view), request); !why.empty()) {
    return Objection{passing, std::move(why)};
  }
  return lack_of_cells(config, catalog, settings);
}

}  // namespace trainline
