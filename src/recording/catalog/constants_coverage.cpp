#include "catalog/constants_coverage.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "base/common_mode_limit.h"
#include "base/nominal_gains.h"

namespace trainline {
namespace {

constexpr double kSameWavelength = 0.02;  // Relative.
constexpr unsigned kFormatThatChecksSwitching = 6;
constexpr const char* kRenewThem = "; renew them with a dark run or an import";

// Such as "cells 0, 12-15".
std::string cells_text(const std::vector<unsigned>& cells) {
  std::vector<std::string> spans;
  for (std::size_t first = 0, last = 0; first < cells.size(); first = ++last) {
    while (last + 1 < cells.size() && cells[last + 1] == cells[last] + 1) ++last;
    spans.push_back(first == last ? std::to_string(cells[first])
                                  : fmt::format("{}-{}", cells[first], cells[last]));
  }
  return fmt::format("cell{} {}", cells.size() == 1 ? "" : "s", fmt::join(spans, ", "));
}

}  // namespace

const ConstantsPart* gains_in_unit(const Run& dark, GainUnit unit) {
  for (const ModuleConstants& module : dark.constants) {
    for (const ConstantsPart& part : module.parts) {
      if (part.kind == ConstantsPart::Kind::gains && part.unit == unit) return &part;
    }
  }
  return nullptr;
}

bool is_same_wavelength(double one, double other) {
  return std::abs(one / other - 1) <= kSameWavelength;
}

std::string why_wavelength_misfits(const Run& dark, const std::optional<Geometry>& geometry) {
  if (!geometry) return {};
  const double wavelength = geometry->wavelength_angstrom;
  for (unsigned module = 0; module < dark.constants.size(); ++module) {
    for (const ConstantsPart& part : dark.constants[module].parts) {
      if (part.unit != GainUnit::per_photon || part.wavelength_angstrom == 0 ||
          is_same_wavelength(part.wavelength_angstrom, wavelength)) {
        continue;
      }
      return fmt::format(
          "module {}'s gains{} are in ADU a photon of {:g} angstrom, but the wavelength is {:g}",
          module, part.high_gain ? " for high gain" : "", part.wavelength_angstrom, wavelength);
    }
  }
  return {};
}

std::string why_gains_misfit(const Run& dark, const RunSettings& run) {
  std::string why = why_wavelength_misfits(dark, run.geometry);
  if (!why.empty() || !run.gains_misfit) return why;
  return run.shape.stages() == 1
             ? "it began with no processing.adu_per_photon or imported gains"
             : "it began with no geometry.wavelength_angstrom, which its gains need";
}

std::string why_thresholds_are_unchecked(const std::map<RunId, Run>& runs, const Run& dark) {
  for (const ModuleConstants& module : dark.constants) {
    for (const ConstantsPart& part : module.parts) {
      if (part.kind != ConstantsPart::Kind::thresholds) continue;
      const auto found = runs.find(part.run);
      const Run& origin = found == runs.end() ? dark : found->second;
      const bool rests_on_no_dark_run =
          origin.settings.imported && origin.settings.dark_run == RunId{};
      if (origin.settings.ledger_format >= kFormatThatChecksSwitching || rests_on_no_dark_run)
        continue;
      return fmt::format(
          "the thresholds of run {} are from release 0.4.0 or earlier, which did not check that "
          "pixels switched; take the three dark runs again, or import /threshold",
          raw(origin.id));
    }
  }
  return {};
}

std::vector<unsigned> cells_in_use(const RunSettings& run, const FramePattern& sent) {
  std::set<unsigned> cells(sent.cells.begin(), sent.cells.end());
  for (unsigned at = 0; sent.cells.empty() && at < run.frames(); ++at) {
    cells.insert(pulse_at(run.pulses, at).cell);
  }
  return {cells.begin(), cells.end()};
}

std::string why_exposure_misfits(unsigned module, ExposureTime frames, ExposureTime pedestals,
                                 unsigned stage) {
  if (exposures_fit(frames, pedestals)) return {};
  return fmt::format("module {} has an exposure time of {} us, and its pedestals{} are for {} us",
                     module, frames / kExposureStepsPerUs,
                     stage == 0 ? "" : fmt::format(" of stage {}", stage),
                     pedestals / kExposureStepsPerUs);
}

std::string why_counts_are_lost(const Run& dark, unsigned module, GainMode mode,
                                std::span<const unsigned> cells, unsigned stages) {
  const Shape& shape = dark.settings.shape;
  const std::vector<ConstantsPart>& parts = dark.constants[module].parts;
  if (shape.gain_stages != GainStages::jungfrau && mode.code() != 0) {
    return fmt::format(
        "module {} is in the gain mode \"{}\"; set detector.gain_stages = \"jungfrau\"", module,
        mode.name());
  }
  if (!can_be_calibrated(mode)) {
    return fmt::format(
        "module {} is in the fixed gain mode \"{}\", for which there are no constants; let it "
        "switch dynamically",
        module, mode.name());
  }
  if (parts.empty()) {
    const std::string why =
        why_exposure_misfits(module, mode.exposure, dark.constants[module].offsets_exposure);
    if (!why.empty()) return why + kRenewThem;
    if (shape.stages() == 1 || (dark.settings.imported && !mode.high_gain)) return {};
    return fmt::format(
        "the constants of run {} are from an earlier release, and do not say which modes, stages "
        "and cells they cover{}",
        run_number(dark.id), kRenewThem);
  }
  // In fixg0 no pixel leaves the first stage.
  if (mode.switching == GainMode::Switching::fixed_0) stages = 1;
  for (const ConstantsPart& part : parts) {
    if (part.stage >= stages || part.high_gain != mode.high_gain) continue;
    const std::string why = why_exposure_misfits(module, mode.exposure, part.exposure, part.stage);
    const auto is_covered = [&](unsigned cell) { return part.covers(cell); };
    if (!why.empty() && std::ranges::any_of(cells, is_covered)) return why + kRenewThem;
  }
  const std::string missing = what_is_missing(shape, parts, stages, mode.high_gain, cells);
  if (missing.empty()) return {};
  return fmt::format(
      "module {}{} has no {}, so the counts there would be lost; take dark runs with the detector "
      "held in each gain stage, or use `trainline constants import` (see `trainline constants "
      "show`)",
      module, mode.high_gain ? " is in high gain, and for that it" : "", missing);
}

Conversion conversion_for(Conversion configured, bool follows_wavelength, const Shape& shape,
                          const std::optional<Geometry>& geometry, const Run* dark) {
  if (geometry &&
      (follows_wavelength || (dark != nullptr && gains_in_unit(*dark, GainUnit::per_kev)))) {
    if (!follows_wavelength && gains_in_unit(*dark, GainUnit::nominal) != nullptr) {
      configured.nominal_adu_per_photon = configured.adu_per_photon;
    }
    configured.adu_per_photon =
        nominal_gains(shape.gain_stages)[0] * photon_kev(geometry->wavelength_angstrom);
  }
  return with_feasible_common_mode(configured);
}

std::string what_is_missing(const Shape& shape, std::span<const ConstantsPart> parts,
                            unsigned stages, bool high_gain, std::span<const unsigned> cells) {
  using enum ConstantsPart::Kind;
  const auto cells_without = [&](ConstantsPart::Kind kind, unsigned stage) {
    std::vector<unsigned> lacking;
    std::ranges::copy_if(cells, std::back_inserter(lacking), [&](unsigned cell) {
      return std::ranges::none_of(parts, [&](const ConstantsPart& it) {
        return it.kind == kind && (kind == mask || it.high_gain == high_gain) &&
               it.stage == stage && it.covers(cell);
      });
    });
    return lacking;
  };
  std::map<std::vector<unsigned>, std::vector<unsigned>> stages_by_cells;
  for (unsigned stage = 0; stage < stages; ++stage) {
    stages_by_cells[cells_without(pedestals, stage)].push_back(stage);
  }
  std::vector<std::string> clauses;
  for (const auto& [lacking, some] : stages_by_cells) {
    if (lacking.empty()) continue;
    clauses.push_back(fmt::format("pedestals of stage{} {} in {}", some.size() == 1 ? "" : "s",
                                  fmt::join(some, ", "), cells_text(lacking)));
  }
  if (shape.planes() == 2 && clauses.empty()) {
    std::set<unsigned> lacking;
    for (unsigned below = 0; below < 2; ++below) {
      std::ranges::copy(cells_without(thresholds, below), std::inserter(lacking, lacking.end()));
    }
    // A dark run of the first stage shows by itself which pixels are in that one.
    std::erase_if(lacking, [&](unsigned cell) {
      return stages == 1 && std::ranges::any_of(parts, [&](const ConstantsPart& it) {
               return it.kind == pedestals && it.stage == 0 && it.file.empty() && it.covers(cell);
             });
    });
    if (!lacking.empty())
      clauses.push_back("thresholds of " + cells_text({lacking.begin(), lacking.end()}));
  }
  if (const auto lacking = cells_without(gains, 0); !lacking.empty()) {
    clauses.push_back("gains of " + cells_text(lacking));
  }
  if (const auto lacking = cells_without(mask, 0);
      !lacking.empty() && std::ranges::count(parts, mask, &ConstantsPart::kind) != 0) {
    clauses.push_back("mask of " + cells_text(lacking));
  }
  return fmt::to_string(fmt::join(clauses, ", and no "));
}

}  // namespace trainline
