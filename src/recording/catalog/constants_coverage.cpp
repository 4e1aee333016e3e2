#include "catalog/constants_coverage.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/nominal_gains.h"

namespace trainline {
namespace {

constexpr double kSameWavelength = 0.02;  // Relative.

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

std::string why_gains_misfit(const Run& dark, const RunSettings& run) {
  if (!run.geometry) return {};
  const double wavelength = run.geometry->wavelength_angstrom;
  for (unsigned module = 0; module < dark.constants.size(); ++module) {
    for (const ConstantsPart& part : dark.constants[module].parts) {
      if (part.unit != GainUnit::per_photon || part.wavelength_angstrom == 0 ||
          std::abs(part.wavelength_angstrom / wavelength - 1) <= kSameWavelength) {
        continue;
      }
      return fmt::format(
          "module {}'s gains{} are in ADU a photon of {:g} angstrom, but the wavelength is {:g}",
          module, part.high_gain ? " for high gain" : "", part.wavelength_angstrom, wavelength);
    }
  }
  return {};
}

Conversion conversion_for(Conversion configured, bool follows_wavelength, const Shape& shape,
                          const std::optional<Geometry>& geometry, const Run* dark) {
  if (geometry &&
      (follows_wavelength || (dark != nullptr && gains_in_unit(*dark, GainUnit::per_kev)))) {
    configured.adu_per_photon =
        nominal_gains(shape.gain_stages)[0] * photon_kev(geometry->wavelength_angstrom);
  }
  return configured;
}

std::string what_is_missing(std::span<const ConstantsPart> parts, unsigned stages, bool high_gain,
                            std::span<const unsigned> cells) {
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
