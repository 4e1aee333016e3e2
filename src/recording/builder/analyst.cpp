#include "builder/analyst.h"

#include "base/panels.h"
#include "catalog/constants_coverage.h"
#include "catalog/pulse_plan.h"

namespace trainline {
namespace {

bool has_offsets_of_other_cells(const Catalog& catalog, Assembly& assembly, ModuleSet present) {
  const std::vector<Piece>& constants = assembly.recipe().constants;
  if (constants.empty()) return false;
  const RunSettings& run = assembly.recipe().settings;
  const Run* dark = catalog.find(constants.front().info.key.range.run);
  for (const unsigned module : present.members()) {
    for (const Chunk& chunk : assembly.piece(module).chunks()) {
      if (!chunk.named_cell) break;
      const unsigned cell = *chunk.named_cell;
      if (cell_of_row(run, dark, module, chunk.row()).value_or(cell) != cell) return true;
    }
  }
  return false;
}

Sensor sensor_of(const std::optional<Geometry>& geometry, const Shape& shape,
                 std::string_view name) {
  return geometry ? geometry->sensor : usual_sensor(shape, name);
}

}  // namespace

std::unique_ptr<Assembly> Analyst::begin(const Run& run, TrainId train) const {
  const RunSettings& settings = run.settings;
  Recipe recipe{{run.id, train}, settings, run.tuning_at(train), settings.frames()};
  if (settings.keep == Keep::spots) {
    recipe.spots_on = sensor_of(settings.geometry, settings.shape, settings.detector_name);
  }
  return begin(std::move(recipe));
}

std::unique_ptr<Assembly> Analyst::begin_sample(TrainId train, unsigned frames,
                                                const FramePattern& sending) const {
  const Run* dark = catalog_.find(constants_.newest_loaded());
  const RunSettings settings{.shape = config_.detector.shape,
                             .beat = config_.detector.beat,
                             .conversion = conversion_for(config_.processing.conversion,
                                                          config_.processing.follows_wavelength,
                                                          config_.detector.shape, geometry_, dark),
                             .pulses = pulses_sent(config_.detector.shape, dark, sending),
                             .measured_with = constants_.newest_loaded()};
  const Tuning& tuning = catalog_.tuning_at(train, tuning_horizon(config_.detector.beat, train));
  const Sensor sensor = sensor_of(geometry_, settings.shape, config_.detector.name);
  return begin({{{}, train}, settings, tuning, frames, {}, sensor});
}

// Raw frames are stored without constants, but are measured with those that their run began with.
std::unique_ptr<Assembly> Analyst::begin(Recipe recipe) const {
  const RunSettings& settings = recipe.settings;
  const RunId dark = settings.needs_constants() ? settings.dark_run : settings.measured_with;
  if (const auto* found = constants_.find(dark); found != nullptr && !settings.dark) {
    recipe.constants = *found;
  }
  Bytes corrected = stages_ != nullptr && !recipe.constants.empty() ? stages_->lease() : Bytes{};
  std::shared_ptr<const Corrections> corrections = last_corrections_.lock();
  if (!corrections || !corrections->suit(recipe)) {
    corrections = std::make_shared<Corrections>(recipe);
    last_corrections_ = corrections;
  }
  return std::make_unique<Assembly>(std::move(recipe), std::move(corrected),
                                    std::move(corrections));
}

std::shared_ptr<const Findings> Analyst::conclude(Assembly& assembly, ModuleSet present) {
  // Front-ends give no such frames to a run that needs constants.
  if (!assembly.recipe().settings.needs_constants() &&
      has_offsets_of_other_cells(catalog_, assembly, present)) {
    assembly.forget_constants();
  }
  const auto train =
      std::make_shared<BuiltTrain>(BuiltTrain{assembly.recipe(), assembly.measure(present),
                                              std::vector<Bytes>(config_.detector.shape.modules)});
  for (const unsigned module : present.members()) {
    train->pieces[module] = assembly.piece(module).bytes();
  }
  train->spots = assembly.selection().spots(present);
  auto findings = std::make_shared<Findings>(Findings{.pending = true});
  if (train->live.keep != Keep::all) findings->decided = train->live.result.value().by_frame;
  // All that is known without constants.
  if (TrainResult counts = assembly.clipped(present); counts.clipped != 0) {
    findings->result = std::move(counts);
  }
  const auto finish = [this, train, findings](std::vector<StageResult> stages) {
    if (train->live.result) {
      train->live.result->stages = std::move(stages);
      findings->result = train->live.result;
    }
    findings->pending = false;
    desk_.publish(train);
  };
  if (Bytes corrected = assembly.take_corrected(); !corrected.empty()) {
    stages_->run(train->live, std::move(corrected), finish);
  } else {
    std::vector<StageResult> skipped;
    for (const StageConfig& stage : config_.processing.stages) skipped.push_back({stage.name});
    finish(std::move(skipped));
  }
  return findings;
}

}  // namespace trainline
