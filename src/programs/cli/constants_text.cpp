#include "cli/constants_text.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "client/run_facts.h"

namespace trainline::cli {

nlohmann::ordered_json constants_json(const ConstantsReport& constants) {
  using Json = nlohmann::ordered_json;
  return {{"dark_run", raw(constants.dark_run)},
          {"gain_crc32c", constants.gain_crc == 0 ? Json() : Json(constants.gain_crc)},
          {"in_use", constants.in_use},
          {"why_unused", constants.why_unused.empty() ? Json() : Json(constants.why_unused)},
          {"weaknesses", constants.weaknesses},
          {"missing_modules", constants.missing.members()}};
}

std::string constants_text(const ConstantsReport& constants) {
  return fmt::format(
      "of dark run {}{}; {}", raw(constants.dark_run),
      constants.gain_crc == 0 ? "" : fmt::format(", with gains {:08x}", constants.gain_crc),
      constants.in_use ? "in use" : "not in use");
}

std::vector<std::string> constants_warnings(const ConstantsReport& constants, bool whether_used) {
  const auto run = raw(constants.dark_run);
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
    lines.push_back(fmt::format("Results leave out {}, whose offsets are taken as zero.",
                                modules_text(constants.missing)));
  }
  return lines;
}

}  // namespace trainline::cli
