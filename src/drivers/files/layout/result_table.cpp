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

constexpr double kUnknown = std::numeric_limits<double>::quiet_NaN();
constexpr unsigned kFormatWithFrameResults = 4;
constexpr unsigned kFormatWithDoubtfulChips = 6;
constexpr unsigned kFormatWithReasons = 6;

// Ledgers up to release 0.4.0 count frames as measured even if no module was.
bool is_measured(const LedgerRow& entry) {
  return entry.result && entry.result->is_measured() &&
         !(entry.present() - entry.result->missing).empty();
}

bool has_frame_results(const Run& run) {
  return run.settings.ledger_format >= kFormatWithFrameResults;
}

template <class Pick>
void write_column(hid_t group, const char* name, const LedgerRows& rows, Slab slab, Pick pick) {
  std::vector<std::invoke_result_t<Pick, const LedgerRow&>> column;
  column.reserve(rows.size());
  for (const LedgerRow& row : rows) column.push_back(pick(row));
  slab.write(group, name, column);
}

// (trains, frames). `pick` gives a measured train's row, or nothing.
template <class T, class Pick>
void write_frames(hid_t group, const char* name, const Run& run, const LedgerRows& rows, Slab slab,
                  T unknown, Pick pick) {
  const std::size_t frames = run.settings.frames();
  std::vector<T> table(rows.size() * frames, unknown);
  for (std::size_t row = 0; row < rows.size(); ++row) {
    if (!is_measured(rows[row])) continue;
    const std::vector<T>& values = pick(rows[row]);
    if (values.size() == frames) std::ranges::copy(values, &table[row * frames]);
  }
  slab.write(group, name, table, frames);
}

void write_decisions(hid_t group, const Run& run, const LedgerRows& rows, Slab slab) {
  if (run.settings.keep == Keep::all || run.settings.ledger_format < kFormatWithReasons) return;
  write_frames(group, "reason", run, rows, slab, raw(FrameReason::unknown),
               [](const LedgerRow& it) {
                 std::vector<std::uint8_t> codes;
                 for (const FrameReason reason : it.result->by_frame.reasons)
                   codes.push_back(raw(reason));
                 return codes;
               });
  if (slab.first == 0) name_frame_reasons(group);
  if (run.settings.keep != Keep::spots) return;
  write_frames(group, "spots", run, rows, slab, std::uint16_t{UINT16_MAX},
               [](const LedgerRow& it) { return it.result->by_frame.spots; });
}

void write_frame_results(hid_t results, const Run& run, const LedgerRows& rows, Slab slab) {
  if (!has_frame_results(run)) return;
  const RunSettings& settings = run.settings;
  const hdf5::Handle group = create_group(results, "frames");
  std::vector<std::uint64_t> ids(rows.size() * settings.frames());
  for (std::size_t i = 0; i < ids.size(); ++i) {
    ids[i] = pulse_at(settings.pulses, i % settings.frames()).id;
  }
  slab.write(group, "pulseId", ids, settings.frames());
  write_frames(group, "litPixels", run, rows, slab, 0U,
               [](const LedgerRow& it) { return it.result->by_frame.lit; });
  write_frames(group, "intensity", run, rows, slab, static_cast<float>(kUnknown),
               [](const LedgerRow& it) { return it.result->by_frame.intensity; });
  write_frames(group, "known", run, rows, slab, std::uint8_t{0}, [&](const LedgerRow& it) {
    std::vector<std::uint8_t> known(settings.frames());
    for (unsigned at = 0; at < known.size(); ++at)
      known[at] = it.result->by_frame.is_measured(at) ? 1 : 0;
    return known;
  });
  if (settings.applied_conversion().common_mode &&
      settings.ledger_format >= kFormatWithDoubtfulChips) {
    write_frames(group, "doubtfulChips", run, rows, slab, std::uint16_t{UINT16_MAX},
                 [&](const LedgerRow& it) {
                   std::vector<std::uint16_t> chips = it.result->by_frame.doubtful_chips;
                   chips.resize(settings.frames());
                   return chips;
                 });
  }
  write_frames(group, "hit", run, rows, slab, std::uint8_t{0}, [&](const LedgerRow& it) {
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
  write_decisions(group, run, rows, slab);
}

void write_regions(hid_t group, const Run& run, const LedgerRows& rows, Slab slab,
                   const TableForm& form) {
  constexpr std::size_t kBounds = 5;
  struct Columns {
    std::vector<double> intensity;
    std::vector<std::uint32_t> bounds;
  };
  std::map<std::string, Columns> regions;
  for (const std::string& name : form.regions) {
    regions[name].intensity.resize(rows.size(), kUnknown);
    regions[name].bounds.resize(rows.size() * kBounds);
  }
  for (std::size_t row = 0; row < rows.size(); ++row) {
    const std::optional<TrainResult>& result = rows[row].result;
    const Tuning& tuning = run.tuning_of(rows[row]);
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
    slab.write(region, "intensity", columns.intensity);
    slab.write(region, "bounds", columns.bounds, kBounds);
    if (!has_frame_results(run)) continue;
    write_frames(region, "frames", run, rows, slab, static_cast<float>(kUnknown),
                 [&, &wanted = name](const LedgerRow& it) {
                   const std::vector<Region>& all = run.tuning_of(it).regions;
                   const std::size_t index =
                       std::ranges::find(all, wanted, &Region::name) - all.begin();
                   const std::vector<std::vector<float>>& found = it.result->by_frame.regions;
                   return index < found.size() ? found[index] : std::vector<float>{};
                 });
  }
}

// After an outage, hits may have been chosen by a tuning that the catalog has lost.
const Tuning& stated_tuning(const Run& run, const LedgerRow& entry) {
  static const Tuning kForgotten{.revision = UINT32_MAX,
                                 .lit_photons = kUnknown,
                                 .hit_percent = kUnknown,
                                 .spots = {0, 0, kUnknown, kUnknown}};
  const Tuning& known = run.tuning_of(entry);
  const TrainId last = run.last_of(TrainKey{run.id, entry.block_first, entry.block_count});
  const bool is_forgotten = entry.saved() && run.settings.judges_frames() &&
                            entry.block_first <= run.in_doubt_through &&
                            !was_made_with(entry.attempt, run.tuning_of(last, entry.attempt));
  return is_forgotten ? kForgotten : known;
}

void write_stages(hid_t group, const LedgerRows& rows, Slab slab, const TableForm& form) {
  std::map<std::string, std::map<std::size_t, const StageResult*>> stages;  // By name and row.
  for (std::size_t row = 0; row < rows.size(); ++row) {
    if (!rows[row].result) continue;
    for (const StageResult& stage : rows[row].result->stages) stages[stage.name][row] = &stage;
  }
  for (const auto& [name, width] : form.stage_widths) {
    std::vector<float> values(rows.size() * width, static_cast<float>(kUnknown));
    std::vector<std::string> states(rows.size(),
                                    std::string(stage_state_name(StageResult::State::skipped)));
    for (const auto& [row, stage] : stages[name]) {
      std::ranges::copy(stage->values, &values[row * width]);
      states[row] = stage_state_name(stage->state);
    }
    const hdf5::Handle stage = create_group(group, "stages/" + name);
    slab.write(stage, "values", values, width);
    slab.write_texts(stage, "state", states);
  }
}

}  // namespace

void write_missing_modules(hid_t group, const Run& run, const LedgerRows& rows, Slab slab,
                           const std::function<ModuleSet(const LedgerRow&)>& present) {
  const ModuleSet all = ModuleSet::first(run.settings.shape.modules);
  std::vector<std::uint64_t> words;
  for (const LedgerRow& entry : rows) {
    const ModuleSet missing = all - present(entry);
    words.push_back(missing.low);
    if (all.high != 0) words.push_back(missing.high);
  }
  if (all.high == 0) return slab.write(group, "missingModules", words);
  slab.write(group, "missingModules", words, 2);
}

void widen_for_results(TableForm& form, const Run& run, const Verdict& verdict) {
  const auto has_new_region = [&](const Tuning& tuning) {
    return std::ranges::any_of(tuning.regions,
                               [&](const Region& it) { return !form.regions.contains(it.name); });
  };
  const auto has_stages = [](const std::optional<TrainResult>& it) {
    return it && !it->stages.empty();
  };
  if (std::ranges::none_of(run.tunings, has_new_region) && !has_stages(verdict.result) &&
      std::ranges::none_of(verdict.results, has_stages)) {
    return;  // Making the rows would take far longer.
  }
  for (const LedgerRow& row : rows_of(verdict, run.step())) {
    if (!run.contains(row.train)) continue;
    for (const Region& region : run.tuning_of(row).regions) form.regions.insert(region.name);
    if (!row.result) continue;
    for (const StageResult& stage : row.result->stages) {
      std::size_t& width = form.stage_widths.try_emplace(stage.name, 1).first->second;
      width = std::max(width, stage.values.size());
    }
  }
}

void write_results(hid_t group, const Run& run, const LedgerRows& rows, Slab slab,
                   const TableForm& form) {
  const auto column = [&](const char* name, auto pick) {
    write_column(group, name, rows, slab, pick);
  };
  const auto measured = [&](const char* name, auto field, auto unknown) {
    column(name, [&](const LedgerRow& it) {
      return is_measured(it) ? std::invoke(field, *it.result) : unknown;
    });
  };
  const auto tuned = [&](const char* name, auto field) {
    column(name, [&](const LedgerRow& it) { return stated_tuning(run, it).*field; });
  };
  column("trainId", [](const LedgerRow& it) { return raw(it.train); });
  column("known", [](const LedgerRow& it) -> std::uint8_t { return is_measured(it) ? 1 : 0; });
  write_missing_modules(group, run, rows, slab, [](const LedgerRow& it) {
    return is_measured(it) ? it.good() - it.result->missing : ModuleSet{};
  });
  measured(
      "darkRun", [](const TrainResult& it) { return run_number(it.dark_run); }, 0U);
  measured("hits", &TrainResult::hits, 0U);
  measured("hitRate", &TrainResult::hit_rate, kUnknown);
  measured("intensity", &TrainResult::intensity, kUnknown);
  column("clipped", [](const LedgerRow& it) { return it.result ? it.result->clipped : 0; });
  tuned("tuning", &Tuning::revision);
  tuned("litPhotons", &Tuning::lit_photons);
  tuned("hitPercent", &Tuning::hit_percent);
  if (run.settings.keep == Keep::spots) {
    const auto for_spots = [&](const char* name, auto field) {
      column(name, [&](const LedgerRow& it) { return stated_tuning(run, it).spots.*field; });
    };
    for_spots("minSpots", &SpotTuning::min_spots);
    for_spots("spotPixels", &SpotTuning::min_pixels);
    for_spots("spotSigma", &SpotTuning::sigma);
    for_spots("spotDispersion", &SpotTuning::dispersion);
  }
  write_frame_results(group, run, rows, slab);
  write_regions(group, run, rows, slab, form);
  write_stages(group, rows, slab, form);
}

}  // namespace trainline
