#include "client/runs/phase_report.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include <algorithm>

#include "catalog/phase_names.h"
#include "catalog/phase_sums.h"
#include "client/runs/run_json.h"

namespace trainline {
namespace {

using Json = nlohmann::ordered_json;

std::string_view wait_text(TrainPhase phase, Role role) {
  if (role == Role::frontend) return phase == TrainPhase::offer ? "its offer" : "its fragments";
  if (role == Role::storage) return "its acknowledgement";
  if (role == Role::control) return "its writing to etcd";
  return phase == TrainPhase::transfer ? "its intake" : "its work";
}

std::string_view wait_text(DelayCause cause) {
  if (cause == DelayCause::link) return "its link";
  if (cause == DelayCause::disk) return "its disk";
  if (cause == DelayCause::pauses) return "its pauses";
  if (cause == DelayCause::silent) return "its return";
  return cause == DelayCause::work ? "its work" : "its CPU";
}

// A delay knows more than the figures do: a node that is slow enough is last in no saved train.
Json phase_json(const Run& run, TrainPhase phase) {
  const PhaseFigures figures = figures_of(run.phases.records[raw(phase)]);
  const auto delay = std::ranges::find_if(run.phases.delays, [phase](const Delay& it) {
    return it.phase == phase || phase == TrainPhase::saved;
  });
  const bool is_explained = delay != run.phases.delays.end();
  const auto seconds = [](Duration time) { return static_cast<double>(time / 1us) / 1e6; };
  const bool is_sum = phase == TrainPhase::saved;
  return {{"trains", figures.trains},
          {"p50", seconds(figures.p50)},
          {"p90", seconds(figures.p90)},
          {"p99", seconds(figures.p99)},
          {"max", seconds(figures.max)},
          {"slowest_node", node_name(is_explained ? delay->node : figures.slowest)},
          {"waited_for", is_explained ? wait_text(delay->cause)
                         : is_sum     ? "its part"
                                      : wait_text(phase, figures.slowest.role)}};
}

std::string delay_text(const Run& run, const Delay& delay) {
  const WallTime began = run.settings.beat.trigger_of(run.first);
  const auto second = [began](WallTime time) { return std::max(to_seconds(time - began), 0.0); };
  const std::string_view state = delay.falls_behind ? "The hall fell behind"
                                 : delay.is_late    ? "Trains were late"
                                                    : "Trains were held up";
  return fmt::format(
      "{} in the {} phase, between {:.0f} and {:.0f} s into the run, and took up to {:.2f} s. "
      "Cause: {}.",
      state, name_of(delay.phase), second(delay.from), second(delay.until),
      to_seconds(delay.longest), cause_text(delay));
}

}  // namespace

Json phases_json(const Run& run) {
  Json phases = Json::object();
  for (unsigned index = 0; index < std::min<std::size_t>(run.phases.records.size(), kTrainPhases);
       ++index) {
    const auto phase = static_cast<TrainPhase>(index);
    phases[std::string(name_of(phase))] = phase_json(run, phase);
  }
  return phases;
}

Json delays_json(const Run& run) {
  Json delays = Json::array();
  for (const Delay& delay : run.phases.delays) {
    delays.push_back({{"phase", name_of(delay.phase)},
                      {"node", node_name(delay.node)},
                      {"cause", name_of(delay.cause)},
                      {"shared", delay.is_shared},
                      {"late", delay.is_late},
                      {"falling_behind", delay.falls_behind},
                      {"from", unix_seconds(delay.from)},
                      {"until", unix_seconds(delay.until)},
                      {"longest", to_seconds(delay.longest)},
                      {"text", delay_text(run, delay)}});
  }
  return delays;
}

std::vector<std::string> phase_table(const Run& run) {
  const Json phases = phases_json(run);
  if (phases.empty()) return {};
  std::vector lines{fmt::format("{:<12}{:>8}{:>8}{:>8}  {}", "seconds", "median", "p99", "max",
                                "waited longest for")};
  for (const auto& [name, it] : phases.items()) {
    lines.push_back(fmt::format("{:<12}{:8.3f}{:8.3f}{:8.3f}  {}: {}", name,
                                it["p50"].get<double>(), it["p99"].get<double>(),
                                it["max"].get<double>(), it["slowest_node"].get<std::string>(),
                                it["waited_for"].get<std::string>()));
  }
  return lines;
}

std::vector<std::string> delay_warnings(const Run& run) {
  std::vector<std::string> lines;
  for (const Delay& delay : run.phases.delays) lines.push_back(delay_text(run, delay));
  return lines;
}

}  // namespace trainline
