#include "files/layout/result_table.h"

#include <algorithm>
#include <array>
#include <functional>
#include <limits>
#include <map>

#include "files/hdf5.h"
#include "files/layout/selection_source.h"

namespace trainline {
namespace {

using hdf5::create_group;
using hdf5::write_array;

constexpr double kUnknown = std::numeric_limits<double>::quiet_NaN();
constexpr unsigned kFormatWithFrameResults = 4;
constexpr unsigned kFormatWithDoubtfulChips = 6;
constexpr unsigned kFormatWithReasons = 6;

// Ledgers up to release 0.4.0 count frames as measured even if no module was.
bool is_measured(const Verdict& verdict) {
  return verdict.result && verdict.result->is_measured() &&
         !(verdict.present() - verdict.result->missing).empty();
}

bool has_frame_results(const Run& run) {
  return run.settings.ledger_format >= kFormatWithFrameResults;
}

template <class Pick>
void write_column(hid_t group, const char* name, const LedgerBlock& verdicts, Pick pick) {
  std::vector<std::invoke_result_t<Pick, const Verdict&>> column;
  std::ranges::transform(verdicts, std::back_inserter(column), pick);
  write_array(group, name, column);
}

// (trains, frames). `pick` gives a measured train's row, or nothing.
template <class T, class Pick>
void write_frames(hid_t group, const char* name, const Run& run, const LedgerBlock& verdicts,
                  T unknown, Pick pick) {
  const std::size_t frames = run.settings.frames();
  std::vector<T> table(verdicts.size() * frames, unknown);
  for (std::size_t row = 0; row < verdicts.size(); ++row) {
    if (!is_measured(verdicts[row])) continue;
    const std::vector<T> values = pick(verdicts[row]);
    if (values.size() == frames) std::ranges::copy(values, &table[row * frames]);
  }
  hdf5::write_shaped(group, name, table, {verdicts.size(), frames});
}

void write_decisions(hid_t group, const Run& run, const LedgerBlock& verdicts) {
  if (run.settings.keep == Keep::all || run.settings.ledger_format < kFormatWithReasons) return;
  write_frames(group, "reason", run, verdicts, raw(FrameReason::unknown), [](const Verdict& it) {
    std::vector<std::uint8_t> codes;
    for (const FrameReason reason : it.result->by_frame.reasons) codes.push_back(raw(reason));
    return codes;
  });
  name_frame_reasons(group);
  if (run.settings.keep != Keep::spots) return;
  write_frames(group, "spots", run, verdicts, std::uint16_t{UINT16_MAX},
               [](const Verdict& it) { return it.result->by_frame.spots; });
}

void write_frame_results(hid_t results, const Run& run, const LedgerBlock& verdicts) {
  if (!has_frame_results(run)) return;
  const RunSettings& settings = run.settings;
  const hdf5::Handle group = create_group(results, "frames");
  std::vector<std::uint64_t> ids(verdicts.size() * settings.frames());
  for (std::size_t i = 0; i < ids.size(); ++i) {
    ids[i] = pulse_at(settings.pulses, i % settings.frames()).id;
  }
  hdf5::write_shaped(group, "pulseId", ids, {verdicts.size(), settings.frames()});
  write_frames(group, "litPixels", run, verdicts, 0U,
               [](const Verdict& it) { return it.result->by_frame.lit; });
  write_frames(group, "intensity", run, verdicts, static_cast<float>(kUnknown),
               [](const Verdict& it) { return it.result->by_frame.intensity; });
  write_frames(group, "known", run, verdicts, std::uint8_t{0}, [&](const Verdict& it) {
    std::vector<std::uint8_t> known(settings.frames());
    for (unsigned at = 0; at < known.size(); ++at)
      known[at] = it.result->by_frame.is_measured(at) ? 1 : 0;
    return known;
  });
  if (settings.applied_conversion().common_mode &&
      settings.ledger_format >= kFormatWithDoubtfulChips) {
    write_frames(group, "doubtfulChips", run, verdicts, std::uint16_t{UINT16_MAX},
                 [&](const Verdict& it) {
                   std::vector<std::uint16_t> chips = it.result->by_frame.doubtful_chips;
                   chips.resize(settings.frames());
                   return chips;
                 });
  }
  write_frames(group, "hit", run, verdicts, std::uint8_t{0}, [&](const Verdict& it) {
    const std::size_t pixels =
        (settings.shape.modules - it.result->missing.size()) * settings.shape.frame_pixels();
    const Tuning& tuning = run.tuning_of(it);
    const FrameResults& found = it.result->by_frame;
    std::vector<std::uint8_t> hits(found.lit.size());
    for (unsigned at = 0; at < hits.size(); ++at) {
      const bool is_hit = at < found.spots.size() ? found.spots[at] >= tuning.spots.min_spots
                                                  : tuning.is_hit(found.lit[at], pixels);
      hits[at] = found.is_measured(at) && is_hit ? 1 : 0;
    }
    return hits;
  });
  write_decisions(group, run, verdicts);
}

void write_regions(hid_t group, const Run& run, const LedgerBlock& verdicts, TableForm& form) {
  constexpr std::size_t kBounds = 5;
  struct Columns {
    std::vector<double> intensity;
    std::vector<std::uint32_t> bounds;
  };
  for (const Verdict& verdict : verdicts) {
    for (const Region& region : run.tuning_of(verdict).regions) form.regions.insert(region.name);
  }
  std::map<std::string, Columns> regions;
  for (const std::string& name : form.regions) {
    regions[name].intensity.resize(verdicts.size(), kUnknown);
    regions[name].bounds.resize(verdicts.size() * kBounds);
  }
  for (std::size_t row = 0; row < verdicts.size(); ++row) {
    const std::optional<TrainResult>& result = verdicts[row].result;
    const Tuning& tuning = run.tuning_of(verdicts[row]);
    for (std::size_t i = 0; i < tuning.regions.size(); ++i) {
      const Region& it = tuning.regions[i];
      auto& [intensity, bounds] = regions[it.name];
      if (result && i < result->regions.size()) intensity[row] = result->regions[i];
      std::ranges::copy(std::array{it.module, it.row, it.row + it.rows, it.col, it.col + it.cols},
                        &bounds[row * kBounds]);
    }
  }
  for (const auto& [name, columns] : regions) {
    const hdf5::Handle region = create_group(group, "regions/" + name);
    write_array(region, "intensity", columns.intensity);
    hdf5::write_shaped(region, "bounds", columns.bounds, {verdicts.size(), kBounds});
    if (!has_frame_results(run)) continue;
    write_frames(region, "frames", run, verdicts, static_cast<float>(kUnknown),
                 [&, &wanted = name](const Verdict& it) {
                   const std::vector<Region>& all = run.tuning_of(it).regions;
                   const std::size_t index =
                       std::ranges::find(all, wanted, &Region::name) - all.begin();
                   const std::vector<std::vector<float>>& found = it.result->by_frame.regions;
                   return index < found.size() ? found[index] : std::vector<float>{};
                 });
  }
}

// After an outage, hits may have been chosen by a tuning that the catalog has lost.
Tuning stated_tuning(const Run& run, const Verdict& verdict) {
  const Tuning& known = run.tuning_of(verdict);
  const bool is_forgotten = verdict.saved() && run.settings.keep != Keep::all &&
                            verdict.train <= run.in_doubt_through &&
                            !was_made_with(verdict.attempt, known);
  if (!is_forgotten) return known;
  return {.revision = UINT32_MAX,
          .lit_photons = kUnknown,
          .hit_percent = kUnknown,
          .spots = {0, 0, kUnknown, kUnknown}};
}

void write_stages(hid_t group, const LedgerBlock& verdicts, TableForm& form) {
  std::map<std::string, std::map<std::size_t, const StageResult*>> stages;  // By name and row.
  for (std::size_t row = 0; row < verdicts.size(); ++row) {
    if (!verdicts[row].result) continue;
    for (const StageResult& stage : verdicts[row].result->stages) stages[stage.name][row] = &stage;
  }
  for (const auto& [name, width] : form.stage_widths) stages.try_emplace(name);
  for (const auto& [name, rows] : stages) {
    std::size_t& width = form.stage_widths.try_emplace(name, 1).first->second;
    for (const auto& [row, stage] : rows) width = std::max(width, stage->values.size());
    std::vector<float> values(verdicts.size() * width, static_cast<float>(kUnknown));
    std::vector<std::string> states(verdicts.size(),
                                    std::string(stage_state_name(StageResult::State::skipped)));
    for (const auto& [row, stage] : rows) {
      std::ranges::copy(stage->values, &values[row * width]);
      states[row] = stage_state_name(stage->state);
    }
    const hdf5::Handle stage = create_group(group, "stages/" + name);
    hdf5::write_shaped(stage, "values", values, {verdicts.size(), width});
    hdf5::write_text_column(stage, "state", states);
  }
}

}  // namespace

void write_missing_modules(hid_t group, const Run& run, const LedgerBlock& verdicts,
                           const std::function<ModuleSet(const Verdict&)>& present) {
  const ModuleSet all = ModuleSet::first(run.settings.shape.modules);
  std::vector<std::uint64_t> words;
  for (const Verdict& verdict : verdicts) {
    const ModuleSet missing = all - present(verdict);
    words.push_back(missing.low);
    if (all.high != 0) words.push_back(missing.high);
  }
  if (all.high == 0) return write_array(group, "missingModules", words);
  hdf5::write_shaped(group, "missingModules", words, {verdicts.size(), 2});
}

void write_results(hid_t group, const Run& run, const LedgerBlock& verdicts, TableForm& form) {
  const auto column = [&](const char* name, auto pick) {
    write_column(group, name, verdicts, pick);
  };
  const auto measured = [&](const char* name, auto field, auto unknown) {
    column(name, [&](const Verdict& it) {
      return is_measured(it) ? std::invoke(field, *it.result) : unknown;
    });
  };
  const auto tuned = [&](const char* name, auto field) {
    column(name, [&](const Verdict& it) { return stated_tuning(run, it).*field; });
  };
  column("trainId", [](const Verdict& it) { return raw(it.train); });
  column("known", [](const Verdict& it) -> std::uint8_t { return is_measured(it) ? 1 : 0; });
  write_missing_modules(group, run, verdicts, [](const Verdict& it) {
    return is_measured(it) ? it.good() - it.result->missing : ModuleSet{};
  });
  measured(
      "darkRun", [](const TrainResult& it) { return raw(it.dark_run); }, 0U);
  measured("hits", &TrainResult::hits, 0U);
  measured("hitRate", &TrainResult::hit_rate, kUnknown);
  measured("intensity", &TrainResult::intensity, kUnknown);
  column("clipped", [](const Verdict& it) { return it.result ? it.result->clipped : 0; });
  tuned("tuning", &Tuning::revision);
  tuned("litPhotons", &Tuning::lit_photons);
  tuned("hitPercent", &Tuning::hit_percent);
  if (run.settings.keep == Keep::spots) {
    const auto for_spots = [&](const char* name, auto field) {
      column(name, [&](const Verdict& it) { return stated_tuning(run, it).spots.*field; });
    };
    for_spots("minSpots", &SpotTuning::min_spots);
    for_spots("spotPixels", &SpotTuning::min_pixels);
    for_spots("spotSigma", &SpotTuning::sigma);
    for_spots("spotDispersion", &SpotTuning::dispersion);
  }
  write_frame_results(group, run, verdicts);
  write_regions(group, run, verdicts, form);
  write_stages(group, verdicts, form);
}

}  // namespace trainline
