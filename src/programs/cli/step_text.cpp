#include "cli/step_text.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/terminal.h"

namespace trainline::cli {

nlohmann::ordered_json steps_json(const Run& run) {
  auto steps = nlohmann::ordered_json::array();
  for (const auto& [number, step, last] : steps_of(run)) {
    steps.push_back({{"step", number},
                     {"first_train", raw(step.first)},
                     {"last_train", raw(last)},
                     {"trains", step.trains},
                     {"positions", step.positions}});
  }
  return steps;
}

std::vector<std::string> step_lines(const Run& run) {
  constexpr std::size_t kShownAtEachEnd = 5;
  const std::vector<ListedStep> steps = steps_of(run);
  if (steps.empty()) return {};
  std::vector<std::string> lines(1);
  std::uint64_t trains = 0;
  for (const auto& [number, step, last] : steps) {
    trains += step.trains;
    if (number >= kShownAtEachEnd && number + kShownAtEachEnd < steps.size()) {
      if (number == kShownAtEachEnd) lines.emplace_back("... (--json has them all)");
      continue;
    }
    std::string line = step.trains == 0
                           ? fmt::format("{}: no trains", number)
                           : fmt::format("{}: trains {} to {}", number, raw(step.first), raw(last));
    for (const auto& [name, at] : step.positions) line += fmt::format(", {} = {:.8g}", name, at);
    lines.push_back(line);
  }
  lines.front() =
      fmt::format("{}, with {}", count_text(steps.size(), "step"), count_text(trains, "train"));
  return lines;
}

std::vector<std::string> metadata_lines(const Run& run) {
  std::vector<std::string> lines;
  for (const auto& [key, value] : run.settings.labels.metadata) {
    lines.push_back(fmt::format("{} = {}", key, nlohmann::json::parse(value).dump()));
  }
  return lines;
}

}  // namespace trainline::cli
