#include "builder/analyst.h"

#include <algorithm>
#include <utility>

#include "catalog/constants_coverage.h"
#include "catalog/pulse_plan.h"
#include "protocol/constants/recipes.h"

namespace trainline {
namespace {

bool has_offsets_of_other_cells(const Catalog& catalog, const Assembly& assembly,
                                ModuleSet present) {
  if (!assembly.has_constants()) return false;
  const RunSettings& run = assembly.recipe()->settings;
  const Run* dark = catalog.find(assembly.recipe()->dark_run());
  for (const unsigned module : present.members()) {
    for (const Chunk& chunk : assembly.piece(module).index.chunks) {
      if (!chunk.named_cell) break;
      const unsigned cell = *chunk.named_cell;
      if (cell_of_row(run, dark, module, chunk.row()).value_or(cell) != cell) return true;
    }
  }
  return false;
}

}  // namespace

void Analyst::on_tick() {
  if (desk_.wants_pixels()) {
    constants_.demand(constants_.newest_loaded(), ModuleSet::first(config_.detector.shape.modules),
                      ConstantsLoader::Use::viewing);
  }
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    const std::shared_ptr<BlockAssembly> assembly = waiter.assembly.lock();
    if (!assembly) continue;
    if (may_go(*assembly, waiter.module, waiter.since)) {
      waiter.go();
    } else {
      waiters_.push_back(std::move(waiter));
    }
  }
}

void Analyst::when_equipped(const std::shared_ptr<BlockAssembly>& assembly, unsigned module,
                            std::function<void()> go) {
  if (may_go(*assembly, module, host_.now())) return go();
  waiters_.push_back({assembly, module, host_.now(), std::move(go)});
}

// Raw frames are whole without constants, so those are not worth a full buffer.
bool Analyst::may_go(const BlockAssembly& block, unsigned module, Instant since) {
  const auto equip = [&](const Recipe* it) {
    return it->equip(ModuleSet::only(module), constants_, ConstantsLoader::Use::saving);
  };
  const std::vector<const Recipe*> recipes = block.recipes();
  if (std::ranges::all_of(recipes, equip)) return true;
  const Recipe& recipe = *recipes.front();
  return !recipe.settings.needs_constants() && (constants_.has_failed(recipe.dark_run(), module) ||
                                                host_.now() - since > config_.detector.buffer / 4);
}

std::unique_ptr<BlockAssembly> Analyst::begin(const Run& run, TrainKey block) const {
  const RunSettings& settings = run.settings;
  const bool has_constants = constants_.find(dark_run_for(settings)) != nullptr;
  if (std::exchange(last_catalog_, catalog_.identity()) != catalog_.identity() ||
      (last_recipe_ &&
       (last_recipe_->run != run.id || last_recipe_->constants.empty() == has_constants))) {
    last_recipe_.reset();
  }
  std::vector<std::unique_ptr<Assembly>> trains;
  const Tuning* tuning = nullptr;
  for (TrainId train = block.train; train <= run.last_of(block); train = train + run.step()) {
    const Tuning* before = std::exchange(tuning, &run.tuning_at(train));
    if (tuning != before && (!last_recipe_ || last_recipe_->tuning != *tuning)) {
      last_recipe_ = std::make_shared<Recipe>(run.id, settings, *tuning, constants_for(settings));
    }
    trains.push_back(begin(last_recipe_, train, settings.frames()));
    trains.back()->set_time(settings.beat.trigger_of(train));
  }
  return std::make_unique<BlockAssembly>(std::move(trains));
}

std::unique_ptr<Assembly> Analyst::begin_sample(TrainId train, unsigned frames,
                                                const FramePattern& sending) const {
  const Run* dark = catalog_.find(constants_.newest_loaded());
  const RunSettings settings{.shape = config_.detector.shape,
                             .beat = config_.detector.beat,
                             .conversion = conversion_for(config_.processing.conversion,
                                                          config_.processing.follows_wavelength,
                                                          config_.detector.shape, geometry_, dark),
                             .geometry = geometry_,
                             .pulses = pulses_sent(config_.detector.shape, dark, sending),
                             .measured_with = constants_.newest_loaded()};
  const Tuning& tuning = catalog_.tuning_at(train, tuning_horizon(config_.detector.beat, train),
                                            settings.shape.detector);
  const Sensor sensor = sensor_of(geometry_, settings.shape, config_.detector.name);
  auto recipe =
      std::make_shared<Recipe>(RunId{}, settings, tuning, constants_for(settings), sensor);
  const ModuleSet all = ModuleSet::first(settings.shape.modules);
  if (!recipe->equip(all, constants_, ConstantsLoader::Use::viewing)) {
    const auto has_failed = [&](unsigned it) {
      return constants_.has_failed(settings.measured_with, it);
    };
    if (std::ranges::none_of(all.members(), has_failed)) return nullptr;
    recipe = std::make_shared<Recipe>(RunId{}, settings, tuning, std::vector<Piece>{}, sensor);
  }
  return begin(std::move(recipe), train, frames);
}

std::vector<Piece> Analyst::constants_for(const RunSettings& settings) const {
  const std::vector<Piece>* found = constants_.find(dark_run_for(settings));
  return found == nullptr ? std::vector<Piece>{} : *found;
}

std::unique_ptr<Assembly> Analyst::begin(std::shared_ptr<const Recipe> recipe, TrainId train,
                                         unsigned frames) const {
  Bytes corrected = stages_ != nullptr && !recipe->constants.empty() ? stages_->lease() : Bytes{};
  return std::make_unique<Assembly>(std::move(recipe), train, frames, std::move(corrected));
}

std::shared_ptr<const Findings> Analyst::conclude(Assembly& assembly, ModuleSet present) {
  // Front-ends give no such frames to a run that needs constants.
  if (!assembly.recipe()->settings.needs_constants() &&
      has_offsets_of_other_cells(catalog_, assembly, present)) {
    assembly.forget_constants();
  }
  const auto train = std::make_shared<BuiltTrain>(
      BuiltTrain{assembly.recipe(), assembly.has_constants(), assembly.measure(present)});
  if (desk_.wants_pixels()) {
    train->modules.resize(config_.detector.shape.modules);
    for (const unsigned module : present.members()) {
      const ModulePiece& piece = assembly.piece(module);
      train->modules[module] = {piece.bytes, piece.index.chunks};
      train->offset = piece.index.chunks.front().train;
    }
  } else {
    train->live.at_hand.emplace();
  }
  train->spots = assembly.spots(present);
  auto findings = std::make_shared<Findings>(Findings{.pending = true});
  if (train->recipe->settings.reworks_pieces()) findings->decided = assembly.decide(train->live);
  assembly.integrate(present);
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
  if (Bytes corrected = assembly.take_corrected(); !corrected.empty() && train->live.result) {
    stages_->run(train->live, std::move(corrected), finish);
  } else {
    std::vector<StageResult> skipped;
    for (const StageConfig& stage : config_.processing.stages) skipped.push_back({stage.name});
    finish(std::move(skipped));
  }
  return findings;
}

}  // namespace trainline
