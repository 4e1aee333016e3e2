#include "client/constants/constants_control.h"

#include <fmt/format.h>

#include "catalog/dark_runs.h"
#include "client/deadline.h"
#include "client/runs/run_facts.h"
#include "processing/calibration/stage_renewal.h"
#include "protocol/mirror/proposer.h"

namespace trainline {
namespace {

using Kind = ClientError::Kind;

// After this, or an outage of the control nodes, the start goes ahead and is refused with a cause.
constexpr Duration kLongestWaitForConstants = 60s;
constexpr Duration kLongestOutage = 3s;

void require_usable(const Run& dark, const Shape& shape) {
  const std::string cause = dark.settings.dark && dark.settings.shape != shape
                                ? "it is of another detector shape"
                                : why_unusable(dark);
  if (cause.empty()) return;
  throw ClientError(dark.settings.dark && !dark.finished() ? Kind::refused : Kind::bad_request,
                    fmt::format("run {} has no constants to use: {}", run_number(dark.id), cause));
}

std::vector<std::pair<ConstantsPart, ModuleSet>> parts_by_module(const Run& dark) {
  std::vector<std::pair<ConstantsPart, ModuleSet>> parts;
  for (unsigned module = 0; module < dark.constants.size(); ++module) {
    for (const ConstantsPart& part : inherited(dark.constants[module].parts, dark.id)) {
      auto found = std::ranges::find(parts, part, [](const auto& it) { return it.first; });
      if (found == parts.end()) found = parts.emplace(found, part, ModuleSet{});
      found->second.insert(module);
    }
  }
  return parts;
}

}  // namespace

ConstantsReport report_constants(const Catalog& catalog, const Run& dark) {
  const Run* in_use = dark_in_use(catalog, dark.settings.shape);
  ConstantsReport report{.dark_run = dark.id,
                         .in_use = in_use == &dark,
                         .why_unused = why_unusable(dark),
                         .weaknesses = weaknesses_of(dark),
                         .missing = modules_without_dark(dark),
                         .gain_crc = dark.constants.front().gain_crc,
                         .stages = dark.settings.shape.stages(),
                         .needs_thresholds = dark.settings.shape.planes() == 2,
                         .parts = parts_by_module(dark)};
  if (!report.why_unused.empty() || dark.deleted || in_use == nullptr || in_use->id >= dark.id) {
    return report;
  }
  report.why_unused =
      dark.id <= in_use->choice.over
          ? fmt::format("dark run {} was chosen instead", run_number(in_use->id))
          : fmt::format(
                "it is worse than dark run {}: {}. To use it anyway, run `trainline "
                "constants use {}{}`",
                run_number(in_use->id), fmt::join(why_worse(dark, *in_use), "; "),
                run_number(dark.id),
                is_track(dark.id) ? " --detector " + dark.settings.detector_name : "");
  return report;
}

Session::Step await_constants_step(Session& session, const StartRequest& request) {
  return [&session, request, awaited = std::optional<RunId>(),
          until = session.host().now() + kLongestWaitForConstants]() mutable {
    const Run* dark = dark_to_await(session.catalog(), session.config().detector.shape,
                                    request.dark, request.processing, request.goes_by_photons());
    for (const DetectorRequest& it : request.detectors) {
      const std::optional<unsigned> number = session.config().number_of(it.name);
      if (dark != nullptr || !number) continue;
      dark = dark_to_await(session.catalog(), session.config().detector_numbered(*number).shape,
                           request.dark, it.processing,
                           it.processing == Processing::photons || it.keep != Keep::all);
    }
    const bool waits = dark != nullptr && session.host().now() < until &&
                       session.cut_off_for() < kLongestOutage &&
                       state_of(*dark, session.host().wall()) != RunState::recording;
    if (waits) awaited = dark->id;
    if (awaited && session.is_too_late()) {
      throw ClientError(
          ClientError::Kind::refused,
          fmt::format("the constants of dark run {} were not ready in time; try again",
                      run_number(*awaited)));
    }
    session.waiting_for(waits ? fmt::format("the constants of dark run {}", run_number(dark->id))
                              : "");
    return !waits;
  };
}

Session::Step use_constants_step(Session& session, RunId dark_run) {
  return
      [&session, dark_run, first_choice = 0U, proposer = Proposer(session.host(), session.mirror()),
       deadline = Deadline(session, "the constants may or may not be in use",
                           "constants show")]() mutable {
        const Run& dark = session.run(dark_run);
        require_usable(dark, session.config().detector.shape);
        const std::uint32_t choice = next_choice(session.catalog());
        if (first_choice == 0) first_choice = choice;
        if (dark.choice.number >= first_choice) return true;
        deadline.enforce();
        proposer.pursue({UseConstants{dark_run, choice}});
        return false;
      };
}

}  // namespace trainline
