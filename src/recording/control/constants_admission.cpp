#include "control/constants_admission.h"

#include <fmt/core.h>

#include "catalog/dark_runs.h"

namespace trainline {

std::optional<Objection> lack_of_constants(const Catalog& catalog, const HallView& view,
                                           const RunSettings& settings,
                                           const StartRequest& request) {
  using enum Objection::Kind;
  if (!may_use_constants(settings.shape, request.dark, request.processing, request.keep))
    return std::nullopt;
  if (const Run* dark = pending_dark(catalog, settings.shape)) {
    return Objection{passing,
                     fmt::format("the constants of dark run {0} are not ready; see `trainline run "
                                 "wait {0}`. To go on without them, choose an earlier dark run "
                                 "with `trainline constants use`, or use --processing raw",
                                 raw(dark->id))};
  }
  if (!settings.needs_constants()) return std::nullopt;
  const Run* dark = catalog.find(settings.dark_run);
  if (dark == nullptr) {
    return Objection{
        for_now, "this processing needs a dark run of this detector shape; take one with --dark"};
  }
  if (settings.processing != Processing::photons) return std::nullopt;
  const ModuleSet uncalibrated = modules_without_dark(*dark);
  for (const NodeId frontend : view.up(Role::frontend)) {
    if (!uncalibrated.contains(frontend.index)) continue;
    return Objection{for_now,
                     fmt::format("dark run {} has no frames of module {}, so its photons cannot be "
                                 "counted; take a new dark run, or use --processing offset",
                                 raw(dark->id), frontend.index)};
  }
  return std::nullopt;
}

}  // namespace trainline
