#include "control/runs/constants_admission.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/nominal_gains.h"
#include "catalog/constants_coverage.h"
#include "catalog/dark_runs.h"
#include "catalog/pulse_plan.h"
#include "control/runs/stated_keys.h"

namespace trainline {
namespace {

constexpr double kMostAduPerPhoton = 32767;

// Why the run's ADU could not be turned into photons of the right energy.
std::string why_energy_is_unknown(const Run& dark, const RunSettings& settings) {
  if (!settings.geometry && gains_in_unit(dark, GainUnit::per_kev) != nullptr) {
    return "the gains are in ADU a keV; give geometry.wavelength_angstrom";
  }
  if (!settings.goes_by_photons()) return {};
  const std::string misfit = why_wavelength_misfits(dark, settings.geometry);
  return misfit.empty() ? misfit : misfit + "; import gains for this one, or in ADU a keV";
}

std::string why_photons_are_lost(const Config& config, const HallView& view,
                                 const RunSettings& settings, const Run& dark) {
  const ModuleSet uncalibrated = modules_without_dark(dark);
  for (const NodeId frontend : view.up(Role::frontend)) {
    // The synthetic detector never leaves its first stage.
    if (config.detector.source != DetectorConfig::Source::synthetic) {
      const Sending seen = view.peer(frontend).report.frontend.sending.value_or(Sending{});
      std::string why =
          why_counts_are_lost(dark, frontend.index, seen.mode, cells_in_use(settings, seen.pattern),
                              settings.shape.stages());
      if (!why.empty()) return why;
    }
    if (!uncalibrated.contains(frontend.index)) continue;
    return fmt::format(
        "dark run {} has no frames of module {}, so its photons cannot be counted; take a new dark "
        "run",
        run_number(dark.id), frontend.index);
  }
  return {};
}

std::optional<Objection> misfit_of_constants(const Config& config, const Catalog& catalog,
                                             const HallView& view, const RunSettings& settings) {
  using enum Objection::Kind;
  if (!settings.needs_constants()) return std::nullopt;
  const Run* dark = catalog.find(settings.dark_run);
  if (dark == nullptr) {
    return Objection{for_now,
                     "this processing needs a dark run of this detector shape; take one first"};
  }
  const Objection::Kind misfit = kind_of_misfit(config.detector);
  if (settings.processing == Processing::photons) {
    if (const std::string why = why_thresholds_are_unchecked(catalog.runs(), *dark); !why.empty()) {
      return Objection{for_now, why + ", or leave --processing out"};
    }
    if (const std::string why = why_photons_are_lost(config, view, settings, *dark); !why.empty()) {
      return Objection{misfit, why + ", or leave --processing out"};
    }
  }
  if (const std::string why = why_offsets_misfit(catalog, view, settings); !why.empty()) {
    return Objection{misfit, why + "; take a dark run, or leave --processing out"};
  }
  if (std::string why = why_energy_is_unknown(*dark, settings); !why.empty()) {
    return Objection{for_now, std::move(why)};
  }
  return std::nullopt;
}

}  // namespace

bool gains_misfit(const Config& config, const Run& dark, const RunSettings& settings) {
  if (settings.geometry) return !why_wavelength_misfits(dark, settings.geometry).empty();
  return gains_in_unit(dark, GainUnit::per_kev) != nullptr ||
         (config.processing.follows_wavelength &&
          gains_in_unit(dark, GainUnit::nominal) != nullptr);
}

std::string why_offsets_misfit(const Catalog& catalog, const HallView& view,
                               const RunSettings& settings) {
  const Run* dark = catalog.find(settings.dark_run);
  if (dark == nullptr || settings.processing != Processing::offset) return {};
  for (const NodeId frontend : view.up(Role::frontend)) {
    const ModuleConstants& constants = dark->constants.at(frontend.index);
    const std::optional<Sending>& seen = view.peer(frontend).report.frontend.sending;
    if (!seen || seen->pattern.frames == 0 || constants.dark_trains == 0) continue;
    std::string why =
        why_exposure_misfits(frontend.index, seen->mode.exposure, constants.offsets_exposure);
    if (!why.empty()) return why;
    if (settings.shape.stages() == 1) continue;
    if (seen->mode.high_gain != constants.offsets_in_high_gain) {
      return fmt::format("module {} is in {} gain, and its offsets are not", frontend.index,
                         seen->mode.high_gain ? "high" : "normal");
    }
    for (unsigned at = 0; at < seen->pattern.cells.size(); ++at) {
      const unsigned cell = seen->pattern.cells[at];
      if (cell_in_row(constants, pulse_at(settings.pulses, at).row).value_or(cell) != cell) {
        return fmt::format("frame {} of module {} is in cell {}, and its offsets are not", at,
                           frontend.index, cell);
      }
    }
  }
  return {};
}

std::optional<Objection> lack_of_constants(const Config& config, const Catalog& catalog,
                                           const HallView& view, const RunSettings& settings,
                                           const StartRequest& request) {
  using enum Objection::Kind;
  if (const double adu = settings.conversion.adu_per_photon; adu < 1 || adu > kMostAduPerPhoton) {
    return Objection{final,
                     fmt::format("at this geometry.wavelength_angstrom a photon gives {:.3g} "
                                 "ADU, and the limits are 1 and {}",
                                 adu, kMostAduPerPhoton)};
  }
  if (const Run* dark = dark_to_await(catalog, settings.shape, request.dark, request.processing,
                                      request.goes_by_photons())) {
    return Objection{passing,
                     fmt::format("the constants of dark run {0} are not ready; see `trainline run "
                                 "wait {0}`. To go on without them, choose an earlier dark run "
                                 "with `trainline constants use`, or use --processing raw",
                                 run_number(dark->id))};
  }
  std::optional<Objection> unstated = lack_of_statements(config, catalog, view, settings);
  std::optional<Objection> misfit = misfit_of_constants(config, catalog, view, settings);
  if (!unstated || !misfit) return unstated ? unstated : misfit;
  return Objection{std::min(unstated->kind, misfit->kind),
                   fmt::format("{}. Also, {}", unstated->cause, misfit->cause)};
}

}  // namespace trainline
