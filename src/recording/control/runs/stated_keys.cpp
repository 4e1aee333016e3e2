#include "control/runs/stated_keys.h"

#include <fmt/format.h>

#include <algorithm>

#include "catalog/dark_runs.h"

namespace trainline {
namespace {

bool has_imported_gains(const Run& dark) {
  const ModuleSet absent = modules_without_dark(dark);
  for (unsigned module = 0; module < dark.constants.size(); ++module) {
    const auto has_gains = [&](bool nominal) {
      return std::ranges::any_of(dark.constants[module].parts, [&](const ConstantsPart& it) {
        return it.kind == ConstantsPart::Kind::gains && (it.unit == GainUnit::nominal) == nominal;
      });
    };
    if (!absent.contains(module) && (has_gains(true) || !has_gains(false))) return false;
  }
  return absent.size() < dark.constants.size();
}

// The options of `trainline tune` that were never given.
std::vector<std::string_view> untuned(const Tuning& tuning, Keep keep) {
  std::vector<std::string_view> options;
  if (keep == Keep::hits && !tuning.stated.lit_photons) options.emplace_back("--lit PHOTONS");
  if (keep == Keep::hits && !tuning.stated.hit_percent) options.emplace_back("--hit PERCENT");
  if (keep == Keep::spots && !tuning.stated.min_spots) options.emplace_back("--spots N");
  return options;
}

}  // namespace

Unstated unstated_with(const Config& config, const Run* dark) {
  Unstated unstated = config.processing.unstated;
  if (unstated.gain && dark != nullptr) unstated.gain = !has_imported_gains(*dark);
  return unstated;
}

std::optional<Objection> lack_of_statements(const Config& config, const Catalog& catalog,
                                            const HallView& view, const RunSettings& settings) {
  const Keep keep = settings.audited_per_million == kMillion ? Keep::all : settings.keep;
  if (config.detector.source == DetectorConfig::Source::synthetic ||
      (settings.processing != Processing::photons && keep == Keep::all && !settings.integration)) {
    return std::nullopt;
  }
  std::vector<std::string> steps;
  if (const std::string keys = settings.unstated.keys(); !keys.empty()) {
    steps.push_back(fmt::format(
        "state {} and restart the hall{}", keys,
        settings.unstated.gain ? " (imported gains of all modules do for adu_per_photon)" : ""));
  }
  const Tuning& newest = catalog.newest_tuning(settings.shape.detector);
  if (const auto options = untuned(newest, keep); !options.empty()) {
    steps.push_back(
        fmt::format("run `trainline tune {}{}`", fmt::join(options, " "),
                    config.detector_number == 0 ? "" : " --detector " + config.detector.name));
  }
  if (!steps.empty()) {
    return Objection{Objection::Kind::for_now,
                     fmt::format("this run cannot be undone, and the defaults may not fit this "
                                 "detector: {}",
                                 fmt::join(steps, ", and "))};
  }
  if (settings.is_armed()) return std::nullopt;  // It begins with the newest tuning.
  // The run begins with this train or a later one, and each tuning keeps what was stated before it.
  const TrainId next = settings.beat.train_at(view.hall_time()) + settings.beat.step;
  if (untuned(catalog.tuning_at(next, tuning_horizon(settings.beat, next), settings.shape.detector),
              keep)
          .empty()) {
    return std::nullopt;
  }
  return Objection{Objection::Kind::passing,
                   fmt::format("the default thresholds hold until train {}; start the run then",
                               raw(newest.from))};
}

}  // namespace trainline
