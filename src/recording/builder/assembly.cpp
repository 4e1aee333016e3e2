#include "builder/assembly.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "processing/calibration/constants.h"
#include "processing/calibration/stage_correction.h"

namespace trainline {
namespace {

constexpr float kUnknown = std::numeric_limits<float>::quiet_NaN();

}  // namespace

ModuleSet Recipe::calibrated() const {
  ModuleSet modules;
  for (unsigned module = 0; module < constants.size(); ++module) {
    if (has_dark_frames(settings.shape, constants[module].bytes)) modules.insert(module);
  }
  return modules;
}

ModuleSet Recipe::unstorable() const {
  if (settings.processing != Processing::photons) return {};
  return ModuleSet::first(settings.shape.modules) - calibrated();
}

Corrections::Corrections(Recipe recipe) : recipe_(std::move(recipe)) {
  const ModuleSet calibrated = recipe_.calibrated();
  for (unsigned module = 0; module < recipe_.constants.size(); ++module) {
    Module& made = modules_.emplace_back(Module{recipe_.corrector(module)});
    if (!calibrated.contains(module)) continue;
    if (recipe_.spots_on) {
      made.spots.emplace(made.corrector, *recipe_.spots_on, recipe_.tuning.spots);
    } else {
      made.meter = DifferenceMeter::for_plan(made.corrector.plan());
    }
  }
}

bool Corrections::suit(const Recipe& other) const {
  const auto memory = [](const Piece& piece) { return piece.bytes.data(); };
  const RunSettings& settings = recipe_.settings;
  return settings.shape == other.settings.shape &&
         settings.processing == other.settings.processing &&
         settings.applied_conversion() == other.settings.applied_conversion() &&
         recipe_.tuning == other.tuning && recipe_.spots_on == other.spots_on &&
         std::ranges::equal(recipe_.constants, other.constants, {}, memory, memory);
}

Assembly::Assembly(Recipe recipe, Bytes corrected, std::shared_ptr<const Corrections> corrections)
    : recipe_(std::move(recipe)),
      shape_(recipe_.settings.shape),
      corrected_(std::move(corrected)),
      corrections_(corrections ? std::move(corrections) : std::make_shared<Corrections>(recipe_)) {
  const Processing processing = recipe_.settings.processing;
  const bool stores_photons = processing == Processing::photons;
  if (stores_photons || recipe_.spots_on) photons_.resize(shape_.frame_pixels());
  const ModuleSet calibrated = recipe_.calibrated();
  modules_.reserve(shape_.modules);
  for (unsigned module = 0; module < shape_.modules; ++module) {
    const Piece applied = processing == Processing::raw ? Piece{} : recipe_.constants.at(module);
    const Bytes offsets = processing == Processing::offset ? applied.bytes : Bytes{};
    modules_.push_back({PieceWriter(shape_.as_stored(processing), offsets, applied.info.digest.crc,
                                    recipe_.settings.pulses)});
    if (stores_photons) modules_.back().writer.record_constants(applied.info.digest.crc);
    modules_.back().calibrated = calibrated.contains(module);
    if (const Corrections::Module* own = corrections_->of(module)) {
      modules_.back().corrector = &own->corrector;
      if (own->spots) modules_.back().spots = &*own->spots;
      if (own->meter && corrected_.empty()) modules_.back().meter = &*own->meter;
    }
  }
}

void Assembly::share_codes() {
  for (unsigned module = 0; module < shape_.modules; ++module) {
    if (const auto* own = corrections_->of(module)) modules_[module].writer.share(own->encoder);
  }
}

void Assembly::forget_constants() {
  check(!recipe_.settings.needs_constants(), "only raw frames do without constants");
  recipe_.constants.clear();
  corrected_ = {};
}

bool Assembly::is_whole(unsigned module) const { return modules_[module].frames == recipe_.frames; }

// The encoder goes first where it can, because it hides the wait for the offsets.
void Assembly::add_frame(unsigned module, std::span<const std::byte> frame) {
  Module& state = modules_[module];
  const bool stores_photons = recipe_.settings.processing == Processing::photons;
  if (!stores_photons) state.writer.add_frame(frame);
  if (selection_.needs_original(state.frames)) selection_.add_original(module, frame);
  if (state.corrector != nullptr) {
    std::span<std::int16_t> corrected;
    if (!corrected_.empty()) {
      const std::size_t index = std::size_t{module} * recipe_.frames + state.frames;
      const Bytes place =
          corrected_.slice(index * 2 * shape_.frame_pixels(), 2 * shape_.frame_pixels());
      corrected = {reinterpret_cast<std::int16_t*>(place.data()), shape_.frame_pixels()};
    }
    const Pulse pulse = next_pulse(module);
    const FrameSums sums =
        state.corrector->correct(frame, pulse.row, corrected, photons_, pulse.cell, state.mode);
    if (stores_photons) state.writer.add_frame(std::as_bytes(std::span(photons_)));
    const std::optional<StageMaps>& maps = state.corrector->plan().stage_maps;
    if (!state.corrector->fits(pulse.cell, state.mode) ||
        (maps && maps->is_mostly_blind(shape_, pulse.cell, state.mode))) {
      selection_.add_unmeasured(module, state.frames);
    } else if (state.spots != nullptr) {
      selection_.add_spots(module, state.frames,
                           state.spots->find(frame, pulse, state.mode, sums, photons_));
    }
    state.add(sums, recipe_.tuning.regions.size());
  }
  if (!state.calibrated) {
    state.add_clipped(count_clipped(shape_, recipe_.settings.conversion, frame, state.mode));
  }
  end_frame(module);
}

void Assembly::add_differences(unsigned module, std::span<const std::byte> differences) {
  Module& state = modules_[module];
  state.writer.add_differences(differences);
  const Pulse pulse = next_pulse(module);
  const std::span bad_cells = bad_cells_in(shape_, recipe_.constants[module].bytes, pulse.row);
  const bool fits = state.corrector->fits(pulse.cell, state.mode);
  if (!fits) selection_.add_unmeasured(module, state.frames);
  state.add(fits ? state.meter->measure(differences, bad_cells) : state.corrector->unmeasured(),
            recipe_.tuning.regions.size());
  end_frame(module);
}

FrameSink Assembly::sink(unsigned module) {
  const DifferenceMeter* meter = modules_[module].meter;
  return {.on_frame = [this, module](auto frame) { add_frame(module, frame); },
          .on_differences = [this, module](auto frame) { add_differences(module, frame); },
          .differences_limit = meter != nullptr ? meter->limit() : std::uint16_t{0},
          .on_cell = [this, module](std::uint16_t cell) { modules_[module].cell = cell; },
          .on_mode = [this, module](GainMode mode) { modules_[module].mode = mode; }};
}

void Assembly::end_frame(unsigned module) {
  if (const auto cell = std::exchange(modules_[module].cell, {}))
    modules_[module].writer.name_cell(*cell);
  modules_[module].writer.name_mode(modules_[module].mode);
  ++modules_[module].frames;
  if (is_whole(module)) modules_[module].writer.finish();
}

Pulse Assembly::next_pulse(unsigned module) const {
  const Module& state = modules_[module];
  Pulse pulse = pulse_at(recipe_.settings.pulses, state.frames);
  if (state.cell) pulse.cell = *state.cell;
  return pulse;
}

void Assembly::Module::add(const FrameSums& sums, std::size_t region_count) {
  lit.push_back(sums.lit);
  add_clipped(sums);
  clipped_for_stages += sums.clipped_for_stages;
  if (sums.doubtful_chips != 0) doubtful_chips.emplace_back(frames, sums.doubtful_chips);
  adu.push_back(sums.adu);
  regions.insert(regions.end(), sums.regions.begin(), sums.regions.begin() + region_count);
}

void Assembly::Module::add_clipped(const FrameSums& sums) {
  clipped += sums.clipped;
  uncalibrated += sums.uncalibrated;
  invalid += sums.invalid;
  if (sums.clipped != 0) clipped_positions.push_back(frames);
}

LiveTrain Assembly::measure(ModuleSet present) const {
  const Tuning& tuning = recipe_.tuning;
  LiveTrain live{.run = recipe_.train.run,
                 .train = recipe_.train.train,
                 .modules = present,
                 .frames = recipe_.frames,
                 .tuning = tuning,
                 .adu_per_photon = recipe_.settings.conversion.adu_per_photon,
                 .triggered = triggered_,
                 .keep = recipe_.settings.keep};
  if (!present.empty()) {
    for (const Chunk& chunk : piece(present.members().front()).chunks()) {
      live.pulses.emplace_back(pulse_at(recipe_.settings.pulses, chunk.position)).cell =
          chunk.cell();
    }
  }
  if (recipe_.constants.empty()) return live;

  ModuleSet measured = present & recipe_.calibrated();
  for (const unsigned module : measured.members()) {
    if (selection_.unmeasured(module).size() == live.frames) measured.erase(module);
  }
  TrainResult result = clipped(present);
  result.dark_run = recipe_.constants.front().info.key.range.run;
  result.missing = ModuleSet::first(shape_.modules) - measured;
  add_up(measured, result);
  live.lit = result.by_frame.lit;
  if (recipe_.spots_on) result.by_frame.spots = selection_.spot_counts(measured);
  for (unsigned frame = 0; frame < live.frames; ++frame) {
    if (!result.by_frame.is_measured(frame)) continue;
    ++result.frames;
    if (live.keep == Keep::spots
            ? result.by_frame.spots[frame] >= tuning.spots.min_spots
            : tuning.is_hit(live.lit[frame], measured.size() * shape_.frame_pixels())) {
      live.hits.push_back(frame);
    }
  }
  result.hits = live.hits.size();
  live.result = std::move(result);
  if (live.keep != Keep::all) live.result->by_frame.reasons = selection_.decide(live);
  return live;
}

void Assembly::add_up(ModuleSet measured, TrainResult& result) const {
  const unsigned frames = recipe_.frames;
  const double adu_per_photon = recipe_.settings.conversion.adu_per_photon;
  // Gives each frame's photons, and the mean of those that are known.
  const auto photons_in = [&](ModuleSet modules, auto adu_of) {
    std::vector<std::uint64_t> adu(frames);
    const std::vector<unsigned> members = modules.members();
    for (const unsigned module : members) {
      for (unsigned at = 0; at < frames; ++at) adu[at] += adu_of(modules_[module], at);
    }
    std::vector<float> photons(frames);
    std::ranges::transform(adu, photons.begin(), [&](std::uint64_t it) {
      return static_cast<float>(static_cast<double>(it) / adu_per_photon);
    });
    for (const unsigned module : members) {
      for (const unsigned at : selection_.unmeasured(module)) photons[at] = kUnknown;
    }
    if (members.empty()) photons.assign(frames, kUnknown);
    std::uint64_t total = 0;
    unsigned known = 0;
    for (unsigned at = 0; at < frames; ++at) {
      if (std::isnan(photons[at])) continue;
      total += adu[at];
      ++known;
    }
    return std::pair(photons,
                     known == 0 ? kUnknown : static_cast<double>(total) / adu_per_photon / known);
  };

  FrameResults& by_frame = result.by_frame;
  by_frame.lit.resize(frames);
  for (const unsigned module : measured.members()) {
    for (unsigned at = 0; at < frames; ++at) by_frame.lit[at] += modules_[module].lit[at];
    result.clipped_for_stages += modules_[module].clipped_for_stages;
    for (const auto& [at, chips] : modules_[module].doubtful_chips) {
      by_frame.doubtful_chips.resize(frames);
      by_frame.doubtful_chips[at] =
          std::min<unsigned>(by_frame.doubtful_chips[at] + chips, UINT16_MAX);
    }
  }
  std::tie(by_frame.intensity, result.intensity) =
      photons_in(measured, [](const Module& state, unsigned at) { return state.adu[at]; });
  const std::vector<Region>& regions = recipe_.tuning.regions;
  by_frame.regions.resize(regions.size());
  result.regions.resize(regions.size(), kUnknown);
  for (std::size_t i = 0; i < regions.size(); ++i) {
    if (!regions[i].fits(shape_) || !measured.contains(regions[i].module)) continue;
    ModuleSet own;
    own.insert(regions[i].module);
    std::tie(by_frame.regions[i], result.regions[i]) = photons_in(
        own,
        [&](const Module& state, unsigned at) { return state.regions[at * regions.size() + i]; });
  }
}

TrainResult Assembly::clipped(ModuleSet present) const {
  TrainResult result;
  for (const unsigned module : present.members()) {
    const Module& state = modules_[module];
    result.clipped += state.clipped;
    result.uncalibrated += state.uncalibrated;
    result.invalid += state.invalid;
    for (const unsigned at : state.clipped_positions) result.clipped_frames.insert(module, at);
  }
  return result;
}

unsigned Assembly::keep_chosen(ModuleSet present, const FrameResults& decided) {
  check(decided.reasons.size() == recipe_.frames, "each frame has a decision");
  std::vector<std::uint32_t> positions;
  for (unsigned at = 0; at < recipe_.frames; ++at) {
    if (decided.reasons[at] != FrameReason::blank) positions.push_back(at);
  }
  for (const unsigned module : present.members()) {
    const std::string annex = selection_.annex(module, recipe_.tuning, decided);
    if (positions.size() == recipe_.frames && annex.empty()) continue;
    modules_[module].writer.keep_only(positions, annex);
  }
  return positions.size();
}

}  // namespace trainline
