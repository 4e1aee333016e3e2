#include "cli/constants_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "client/runs/run_facts.h"

namespace trainline::cli {
namespace {

using Json = nlohmann::ordered_json;
using Kind = ConstantsPart::Kind;

constexpr std::array kKindNames{"pedestals", "gains", "mask", "thresholds"};
constexpr std::array kUnitNames{"nominal", "ADU a photon", "ADU a keV"};

const char* mode_name(const ConstantsPart& part) { return part.high_gain ? "high" : "normal"; }
bool has_stage(Kind kind) { return kind == Kind::pedestals || kind == Kind::thresholds; }
bool is_nominal(const ConstantsPart& part) {
  return part.kind == Kind::gains && part.unit == GainUnit::nominal;
}

Json part_json(const ConstantsPart& part, ModuleSet modules) {
  const bool has_every_cell = part.last_cell == ConstantsPart::kEveryCell;
  return {{"kind", kKindNames.at(raw(part.kind))},
          {"mode", part.kind == Kind::mask ? Json() : Json(mode_name(part))},
          {"stage", has_stage(part.kind) ? Json(part.stage) : Json()},
          {"cells", has_every_cell ? Json() : Json{part.first_cell, part.last_cell}},
          {"modules", modules.members()},
          {"run", is_nominal(part) ? Json() : Json(run_number(part.run))},
          {"file", part.file.empty() ? Json() : Json(part.file)},
          {"unit", part.kind == Kind::gains ? Json(kUnitNames.at(raw(part.unit))) : Json()},
          {"exposure_us", part.exposure == 0 ? Json() : Json(part.exposure / kExposureStepsPerUs)}};
}

std::string cells_text(const ConstantsPart& part) {
  if (part.last_cell == ConstantsPart::kEveryCell) return "all";
  if (part.first_cell == part.last_cell) return std::to_string(part.first_cell);
  return fmt::format("{}-{}", part.first_cell, part.last_cell);
}

std::string origin_text(const ConstantsPart& part) {
  if (is_nominal(part)) return "nominal values";
  return fmt::format(
      "{}{}{}",
      part.file.empty() ? fmt::format("dark run {}", run_number(part.run))
                        : fmt::format("{} (run {})", part.file, run_number(part.run)),
      part.kind == Kind::gains ? fmt::format(", in {}", kUnitNames.at(raw(part.unit))) : "",
      part.exposure == 0 ? "" : fmt::format(", for {} us", part.exposure / kExposureStepsPerUs));
}

}  // namespace

nlohmann::ordered_json constants_json(const ConstantsReport& constants) {
  Json parts = Json::array();
  for (const auto& [part, modules] : constants.parts) parts.push_back(part_json(part, modules));
  return {{"dark_run", run_number(constants.dark_run)},
          {"gain_crc32c", constants.gain_crc == 0 ? Json() : Json(constants.gain_crc)},
          {"in_use", constants.in_use},
          {"why_unused", constants.why_unused.empty() ? Json() : Json(constants.why_unused)},
          {"weaknesses", constants.weaknesses},
          {"missing_modules", constants.missing.members()},
          {"parts", parts}};
}

std::string constants_table(const ConstantsReport& constants) {
  if (constants.parts.empty()) return {};
  std::string table;
  const auto add_row = [&](auto mode, auto kind, auto stage, auto cells, auto modules, auto from) {
    table +=
        fmt::format("{:<7} {:<10} {:<6} {:<8} {:<8} {}\n", mode, kind, stage, cells, modules, from);
  };
  const auto add_rows = [&](Kind kind, bool high_gain, unsigned stage) {
    const char* mode = kind == Kind::mask ? "all" : mode_name({.high_gain = high_gain});
    const std::string stages = has_stage(kind) ? std::to_string(stage) : "all";
    const std::size_t before = table.size();
    for (const auto& [part, modules] : constants.parts) {
      if (part.kind != kind || part.high_gain != high_gain || part.stage != stage) continue;
      add_row(mode, kKindNames.at(raw(kind)), stages, cells_text(part), index_list(modules),
              origin_text(part));
    }
    if (table.size() != before || kind == Kind::mask) return;
    add_row(mode, kKindNames.at(raw(kind)), stages, "none", "", "missing");
  };
  add_row("MODE", "WHAT", "STAGE", "CELLS", "MODULES", "FROM");
  for (const bool high_gain : {false, true}) {
    const auto is_of_mode = [&](const auto& it) { return it.first.high_gain == high_gain; };
    if (std::ranges::none_of(constants.parts, is_of_mode)) continue;
    add_rows(Kind::gains, high_gain, 0);
    for (unsigned stage = 0; stage < constants.stages; ++stage) {
      add_rows(Kind::pedestals, high_gain, stage);
    }
  }
  for (unsigned below = 0; below < 2 && constants.needs_thresholds; ++below) {
    add_rows(Kind::thresholds, false, below);
  }
  add_rows(Kind::mask, false, 0);
  return table;
}

std::string constants_text(const ConstantsReport& constants) {
  const bool is_import = std::ranges::any_of(constants.parts, [&](const auto& it) {
    return it.first.run == constants.dark_run && !it.first.file.empty();
  });
  return fmt::format(
      "of {} {}{}; {}", is_import ? "the import in run" : "dark run",
      run_number(constants.dark_run),
      constants.gain_crc == 0 ? "" : fmt::format(", with gains {:08x}", constants.gain_crc),
      constants.in_use ? "in use" : "not in use");
}

std::vector<std::string> constants_warnings(const ConstantsReport& constants, bool whether_used) {
  const auto run = run_number(constants.dark_run);
  if (whether_used && !constants.why_unused.empty()) {
    return {
        fmt::format("Dark run {} is stored but not used, because {}.", run, constants.why_unused)};
  }
  std::vector<std::string> lines;
  if (!constants.weaknesses.empty()) {
    lines.push_back(
        fmt::format("Dark run {} looks poor: {}.", run, fmt::join(constants.weaknesses, "; ")));
  }
  if (!constants.missing.empty()) {
    lines.push_back(fmt::format(
        "Results leave out {}, whose offsets are taken as zero{}.", modules_text(constants.missing),
        constants.stages == 1 ? "" : " until there are pedestals of gain stage 0"));
  }
  return lines;
}

}  // namespace trainline::cli
