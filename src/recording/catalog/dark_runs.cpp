#include "catalog/dark_runs.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/nominal_gains.h"

namespace trainline {
namespace {

constexpr double kMostNoiseRatio = 2.5;
// Without it, any noise would be many times that of frames that are all alike.
constexpr double kLeastNoiseAdu = 1;
// In photons. More noise than this means light, or a detector that cannot count photons.
constexpr double kSuspectNoise = 0.5;

// The fewest that any module has, of those that have some.
unsigned trains_of(const Run& dark) {
  unsigned fewest = 0;
  for (const ModuleConstants& module : dark.constants) {
    if (fewest == 0 || (module.dark_trains != 0 && module.dark_trains < fewest)) {
      fewest = module.dark_trains;
    }
  }
  return fewest;
}

std::string few_trains(const Run& dark) {
  const unsigned trains = trains_of(dark);
  return fmt::format("it has only {} train{}, and needs {} or more", trains, trains == 1 ? "" : "s",
                     kLeastDarkTrains);
}

std::string listed(ModuleSet modules) {
  return fmt::format("module{} {}", modules.size() == 1 ? "" : "s",
                     fmt::join(modules.members(), ", "));
}

// A module that has had only frames in later gain stages is not among them.
ModuleSet modules_without_frames(const Run& dark) {
  ModuleSet modules = modules_without_dark(dark);
  for (const unsigned module : modules.members()) {
    const auto is_measured = [](const ConstantsPart& it) {
      return it.kind == ConstantsPart::Kind::pedestals && it.run == RunId{};
    };
    if (std::ranges::any_of(dark.constants[module].parts, is_measured)) modules.erase(module);
  }
  return modules;
}

std::string lacks_modules(const Run& dark) {
  return fmt::format("it has no frames of {}", listed(modules_without_frames(dark)));
}

double most_noise_after(double before) {
  return kMostNoiseRatio * std::max(before, kLeastNoiseAdu);
}

std::optional<float> noise_in_mode(const ModuleConstants& module, bool high_gain) {
  if (module.noise_in_high_gain == high_gain) return module.noise;
  const auto found = module.later_noise.find(high_gain ? 3 : 0);
  return found == module.later_noise.end() ? std::nullopt : std::optional(found->second);
}

// Each module is compared with the same one of `in_use`, if that has a known noise in the same
// gain mode.
ModuleSet noisy_modules(const Run& dark, const Run* in_use) {
  ModuleSet noisy;
  for (unsigned module = 0; module < dark.constants.size(); ++module) {
    const std::optional<float> before =
        in_use == nullptr
            ? std::nullopt
            : noise_in_mode(in_use->constants[module], dark.constants[module].noise_in_high_gain);
    const double most = before ? most_noise_after(*before)
                               : kSuspectNoise * dark.settings.conversion.adu_per_photon;
    if (dark.constants[module].noise.value_or(0) > most) noisy.insert(module);
  }
  return noisy;
}

std::string too_noisy(const Run& dark, ModuleSet noisy) {
  float highest = 0;
  for (const unsigned module : noisy.members()) {
    highest = std::max(highest, dark.constants[module].noise.value_or(0));
  }
  return fmt::format("the noise of {} is as high as {:.1f} ADU, as if light fell on the detector",
                     listed(noisy), highest);
}

const CellNoise& noisy_cells_in(const ModuleConstants& module, bool high_gain) {
  return high_gain ? module.noisy_cells_in_high_gain : module.noisy_cells;
}

double most_cell_noise(const Run& dark, const Run* in_use, unsigned module, bool high_gain,
                       unsigned cell) {
  const double suspect = kSuspectNoise * dark.settings.conversion.adu_per_photon;
  if (in_use != nullptr) {
    const ModuleConstants& before = in_use->constants[module];
    const CellNoise& cells = noisy_cells_in(before, high_gain);
    if (cells.contains(cell)) return most_noise_after(cells.at(cell));
    if (const auto noise = noise_in_mode(before, high_gain)) {
      // With none listed, the noise of single cells was not measured.
      return std::max(most_noise_after(*noise), cells.empty() ? suspect : 0);
    }
  }
  return suspect;
}

// Empty unless the first stage has far too much noise in a module or in one of its cells. The many
// cells that get no pulse hide the light in a few.
std::string noisy_first_stage(const Run& dark, const Run* in_use) {
  if (const ModuleSet noisy = noisy_modules(dark, in_use); !noisy.empty()) {
    return too_noisy(dark, noisy);
  }
  for (unsigned module = 0; module < dark.constants.size(); ++module) {
    for (const bool high_gain : {false, true}) {
      for (const auto& [cell, noise] : noisy_cells_in(dark.constants[module], high_gain)) {
        if (noise <= most_cell_noise(dark, in_use, module, high_gain, cell)) continue;
        return fmt::format(
            "the noise of module {} in cell {} is as high as {:.1f} ADU, as if light fell on the "
            "detector",
            module, cell, noise);
      }
    }
  }
  return {};
}

// Empty unless an AGIPD seems to have been in another stage than the run was told, or to have had
// light in its first dark run of a later one.
std::string unswitched(const Run& dark) {
  ModuleSet modules;
  float noise = 0;
  const unsigned stage = dark.settings.dark_stage;
  for (unsigned module = 0; module < dark.constants.size(); ++module) {
    const ModuleConstants& own = dark.constants[module];
    if (own.unswitched_cells == 0) continue;
    modules.insert(module);
    if (own.later_noise.contains(stage)) noise = std::max(noise, own.later_noise.at(stage));
  }
  if (modules.empty()) return {};
  if (noise > kSuspectLaterNoiseAdu) {
    return fmt::format(
        "the noise of {} in gain stage {} is as high as {:.1f} ADU, as if light fell on the "
        "detector or it did not stay in that stage",
        listed(modules), stage, noise);
  }
  return fmt::format(
      "the gain signal of {} does not set stage {} apart from the others, as if the detector was "
      "not held in it",
      listed(modules), stage);
}

// `key` is as in LaterNoise. Pedestals that were imported, or are absent, have no measured noise to
// compare with.
std::optional<double> most_later_noise(const LaterNoise& in_use, const Shape& shape,
                                       std::uint8_t key) {
  if (in_use.contains(key)) return most_noise_after(in_use.at(key));
  if (shape.gain_stages != GainStages::jungfrau) return std::nullopt;
  return kSuspectLaterNoiseAdu;
}

// Empty unless a later gain stage has pedestals from frames with far too much noise.
std::string noisy_later_stage(const Run& dark, const Run* in_use) {
  for (unsigned module = 0; module < dark.constants.size(); ++module) {
    const ModuleConstants& own = dark.constants[module];
    const LaterNoise before =
        in_use == nullptr ? LaterNoise{} : in_use->constants[module].later_noise;
    for (const ConstantsPart& part : own.parts) {
      const auto noise = own.later_noise.find(part.stage + (part.high_gain ? 3 : 0));
      if (part.kind != ConstantsPart::Kind::pedestals) continue;
      if (part.stage == 0 || !part.file.empty() || noise == own.later_noise.end()) continue;
      const auto most = most_later_noise(before, dark.settings.shape, noise->first);
      if (most && noise->second > *most) {
        return fmt::format(
            "the noise of module {} in gain stage {} is as high as {:.1f} ADU, as if light fell on "
            "the detector",
            module, part.stage, noise->second);
      }
    }
  }
  return {};
}

// Why its frames may not be dark ones of their stage.
void add_doubts(const Run& dark, const Run* in_use, std::vector<std::string>& clauses) {
  for (const std::string& clause :
       {noisy_first_stage(dark, in_use), noisy_later_stage(dark, in_use), unswitched(dark)}) {
    if (!clause.empty()) clauses.push_back(clause);
  }
}

bool is_dark_of(const Run& run, const Shape& shape) {
  return run.settings.dark && !run.deleted && run.settings.shape == shape;
}

const Run* last_chosen(const Catalog& catalog, const Shape& shape) {
  const Run* chosen = nullptr;
  for (const Run& run : catalog.runs(RunIndex::Group::dark)) {
    if (run.choice.number > (chosen == nullptr ? 0 : chosen->choice.number) &&
        is_dark_of(run, shape) && why_unusable(run).empty()) {
      chosen = &run;
    }
  }
  return chosen;
}

}  // namespace

ModuleSet modules_without_dark(const Run& dark) {
  ModuleSet modules;
  for (unsigned module = 0; module < dark.constants.size(); ++module) {
    const ModuleConstants& constants = dark.constants[module];
    if (constants.digest.size != 0 && constants.dark_trains == 0) modules.insert(module);
  }
  return modules;
}

std::string why_unusable(const Run& dark) {
  if (!dark.settings.dark) return "it is not a dark run";
  if (dark.settings.imported && !dark.has_constants()) return "its import has not finished";
  if (dark.by_reason.contains(Reason::given_up)) return "some of its trains were given up";
  if (!dark.has_constants()) return dark.finished() ? "no train was saved" : "it has not finished";
  for (const RunId source : dark.deleted_sources) {
    if (may_have_parts_of(dark, source)) {
      return fmt::format("it has parts of the constants of run {}, which was deleted",
                         run_number(source));
    }
  }
  for (const ModuleConstants& module : dark.constants) {
    if (module.digest.size == 0) return "frames were destroyed before its constants were made";
    if (module.only_fixed_gain) {
      return "its frames were taken in fixed gain (fixg1 or fixg2), for which there are no "
             "constants; force the stages with forceswitchg1 and forceswitchg2";
    }
    if (!module.gain_error.empty()) {
      return fmt::format("a storage node could not read the gains ({})", module.gain_error);
    }
  }
  const auto differs = [&](const ModuleConstants& module) {
    return module.gain_crc != dark.constants.front().gain_crc;
  };
  if (std::ranges::any_of(dark.constants, differs)) {
    return "its modules got their gains from different files, so give every storage node the same "
           "processing.gain_file and take another dark run";
  }
  return {};
}

std::vector<std::string> weaknesses_of(const Run& dark) {
  std::vector<std::string> clauses;
  if (dark.settings.imported) return clauses;
  if (const unsigned trains = trains_of(dark); trains != 0 && trains < kLeastDarkTrains) {
    clauses.push_back(few_trains(dark));
  }
  if (!modules_without_frames(dark).empty()) clauses.push_back(lacks_modules(dark));
  add_doubts(dark, nullptr, clauses);
  return clauses;
}

std::vector<std::string> why_worse(const Run& dark, const Run& in_use) {
  std::vector<std::string> clauses;
  if (dark.settings.imported) return clauses;
  if (trains_of(dark) < std::min(kLeastDarkTrains, trains_of(in_use))) {
    clauses.push_back(few_trains(dark));
  }
  if (!modules_without_frames(dark).empty() &&
      modules_without_dark(dark).size() > modules_without_dark(in_use).size()) {
    clauses.push_back(lacks_modules(dark));
  }
  add_doubts(dark, &in_use, clauses);
  return clauses;
}

const Run* dark_in_use(const Catalog& catalog, const Shape& shape) {
  const Run* in_use = last_chosen(catalog, shape);
  const RunId overruled = in_use == nullptr ? RunId{} : in_use->choice.over;
  for (const Run& run : catalog.runs(RunIndex::Group::dark)) {
    if (run.id <= overruled || !is_dark_of(run, shape) || !why_unusable(run).empty()) continue;
    if (in_use == nullptr || why_worse(run, *in_use).empty()) in_use = &run;
  }
  return in_use;
}

const Run* pending_dark(const Catalog& catalog, const Shape& shape) {
  const Run* in_use = dark_in_use(catalog, shape);
  const RunId settled = in_use == nullptr ? RunId{} : std::max(in_use->id, in_use->choice.over);
  const auto darks = catalog.runs(RunIndex::Group::dark);
  for (const Run& run : darks | std::views::reverse) {
    if (run.id <= settled) break;
    if (is_dark_of(run, shape) && !run.has_constants() && !run.finished()) return &run;
  }
  return nullptr;
}

const Run* dark_to_await(const Catalog& catalog, const Shape& shape, bool dark,
                         std::optional<Processing> processing, bool goes_by_photons) {
  const Run* pending = pending_dark(catalog, shape);
  if (pending == nullptr) return nullptr;
  const bool matters =
      dark ? is_renewed_by_next_dark(*pending) : processing != Processing::raw || goes_by_photons;
  return matters ? pending : nullptr;
}

RunId dark_to_renew(const Catalog& catalog, const Shape& shape) {
  const Run* in_use = dark_in_use(catalog, shape);
  return in_use != nullptr && is_renewed_by_next_dark(*in_use) ? in_use->id : RunId{};
}

bool may_have_parts_of(const Run& heir, RunId source) {
  if (!heir.settings.dark || heir.id == source) return false;
  if (!heir.has_constants()) return heir.settings.dark_run != RunId{};
  for (const ModuleConstants& module : heir.constants) {
    for (const ConstantsPart& part : module.parts) {
      // Nominal gains come from the configuration.
      const bool is_nominal =
          part.kind == ConstantsPart::Kind::gains && part.unit == GainUnit::nominal;
      if (part.run == source && !is_nominal) return true;
    }
  }
  return false;
}

const Run* heir_in_use(const Catalog& catalog, const Run& dark) {
  const Run* in_use = dark_in_use(catalog, dark.settings.shape);
  return in_use != nullptr && may_have_parts_of(*in_use, dark.id) ? in_use : nullptr;
}

bool can_be_renewed(const Catalog& catalog, const Shape& shape, RunId dark) {
  const Run* in_use = dark_in_use(catalog, shape);
  return (in_use == nullptr ? RunId{} : in_use->id) == dark &&
         pending_dark(catalog, shape) == nullptr;
}

std::uint32_t next_choice(const Catalog& catalog) {
  std::uint32_t last = 0;
  for (const Run& run : catalog.runs(RunIndex::Group::dark)) {
    last = std::max(last, run.choice.number);
  }
  return last + 1;
}

}  // namespace trainline
