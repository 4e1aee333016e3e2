#include "builder/assembly.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "builder/selection.h"
#include "protocol/constants/recipes.h"

namespace trainline {
namespace {

constexpr float kUnknown = std::numeric_limits<float>::quiet_NaN();
constexpr std::uint16_t kUnsearched = SpotTuning::kMostSpots + 1;

std::span<std::int16_t> as_adu(const Bytes& bytes) {
  return {reinterpret_cast<std::int16_t*>(bytes.data()), bytes.size() / sizeof(std::int16_t)};
}

}  // namespace

Recipe::Recipe(RunId its_run, RunSettings its_settings, Tuning its_tuning,
               std::vector<Piece> its_constants, std::optional<Sensor> spots_on)
    : run(its_run),
      settings(std::move(its_settings)),
      tuning(std::move(its_tuning)),
      constants(std::move(its_constants)) {
  for (unsigned module = 0; module < settings.shape.modules; ++module) {
    ModuleRecipe own = recipe_for(settings, tuning, module, std::nullopt);
    if (!constants.empty()) own.constants_crc = constants[module].info.digest.crc;
    if (spots_on) own.spots_on = spots_on;
    bases.push_back(own.basis());
    modules.push_back(constants.empty() ? std::make_unique<ModuleEncoder>(own, Bytes{}) : nullptr);
    plans.push_back(std::move(own));
  }
}

bool Recipe::equip(ModuleSet wanted, ConstantsLoader& loader, ConstantsLoader::Use use) const {
  loader.demand(dark_run(), wanted, use);
  const std::vector<Piece>* loaded = loader.find(dark_run());
  bool has_all = true;
  for (const unsigned module : wanted.members()) {
    if (modules[module]) continue;
    Piece& own = constants[module];
    if (loaded != nullptr && (*loaded)[module].info.digest == own.info.digest) {
      own.bytes = (*loaded)[module].bytes;
    }
    if (own.bytes.empty()) {
      has_all = false;
    } else {
      modules[module] = std::make_unique<ModuleEncoder>(plans[module], own.bytes);
    }
  }
  return has_all;
}

Assembly::Assembly(std::shared_ptr<const Recipe> recipe, TrainId train, unsigned frames,
                   Bytes corrected)
    : recipe_(std::move(recipe)),
      train_(train),
      frames_(frames),
      corrected_(std::move(corrected)),
      has_constants_(!recipe_->constants.empty()),
      pieces_(recipe_->settings.shape.modules) {}

bool Assembly::is_in_tune(const TrainSummary& summary) const {
  return summary.basis == recipe_->bases[summary.module];
}

bool Assembly::must_redo(const TrainSummary& summary) const {
  return summary.form != Processing::photons && (!is_in_tune(summary) || !corrected_.empty());
}

Bytes Assembly::corrected_of(unsigned module) const {
  if (corrected_.empty()) return {};
  const std::size_t size = frames_ * recipe_->settings.shape.frame_pixels() * sizeof(std::int16_t);
  return corrected_.slice(module * size, size);
}

std::function<std::optional<ModulePiece>()> Assembly::redo(ModulePiece piece) const {
  const unsigned module = piece.summary.module;
  if (!recipe_->modules[module]) {
    return [plan = recipe_for(recipe_->settings, recipe_->tuning, module, std::nullopt),
            piece = std::move(piece)] { return ModuleEncoder(plan, {}).redo(piece); };
  }
  return [recipe = recipe_, module, piece = std::move(piece), place = corrected_of(module)] {
    return recipe->modules[module]->redo(piece, as_adu(place));
  };
}

void Assembly::add_read_frames(unsigned module, std::span<const ReadFrame> frames) {
  pieces_[module] =
      recipe_->modules[module]->encode_piece(train_, frames, as_adu(corrected_of(module)));
}

bool Assembly::can_store(const TrainSummary& summary) const {
  return summary.form == recipe_->settings.processing &&
         (summary.form != Processing::photons || summary.is_calibrated);
}

bool Assembly::add(ModulePiece piece) {
  const unsigned module = piece.summary.module;
  if (!can_store(piece.summary) ||
      piece.index.constants_crc != recipe_->plans[module].applied_crc()) {
    return false;
  }
  pieces_[module] = std::move(piece);
  return true;
}

void Assembly::forget_constants() {
  check(!recipe_->settings.needs_constants(), "only raw frames do without constants");
  has_constants_ = false;
  skip_stages();
}

LiveTrain Assembly::measure(ModuleSet present) const {
  const RunSettings& settings = recipe_->settings;
  const Tuning& tuning = recipe_->tuning;
  LiveTrain live{.run = recipe_->run,
                 .train = train_,
                 .modules = present,
                 .frames = frames_,
                 .tuning = tuning,
                 .adu_per_photon = settings.conversion.adu_per_photon,
                 .triggered = triggered_,
                 .keep = settings.keep,
                 .at_hand = at_hand_};
  if (!present.empty()) {
    for (const Chunk& chunk : piece(present.members().front()).index.chunks) {
      live.pulses.emplace_back(pulse_at(settings.pulses, chunk.position)).cell = chunk.cell();
    }
  }
  if (!has_constants_ && !settings.shape.counts_photons) return live;

  ModuleSet measured;
  for (const unsigned module : present.members()) {
    const TrainSummary& summary = pieces_[module].summary;
    if (!is_in_tune(summary)) return live;
    if (summary.is_calibrated && !std::ranges::all_of(summary.frames, &FrameSummary::is_unmeasured))
      measured.insert(module);
  }
  TrainResult result = clipped(present);
  result.dark_run = recipe_->dark_run();
  result.missing = ModuleSet::first(settings.shape.modules) - measured;
  add_up(measured, result);
  live.lit = result.by_frame.lit;
  for (unsigned frame = 0; frame < live.frames; ++frame) {
    if (!result.by_frame.is_measured(frame)) continue;
    ++result.frames;
    if (live.keep == Keep::spots
            ? result.by_frame.spots[frame] >= tuning.spots.min_spots
            : tuning.is_hit(live.lit[frame], measured.size() * settings.shape.frame_pixels())) {
      live.hits.push_back(frame);
    }
  }
  result.hits = live.hits.size();
  live.result = std::move(result);
  if (live.keep != Keep::all) {
    live.result->by_frame.reasons = choose_frames(settings, live, pieces_, is_in_doubt_);
    shed_absent(live.result->by_frame.reasons);
  }
  return live;
}

void Assembly::shed_absent(std::vector<FrameReason>& reasons) const {
  for (unsigned at = 0; at_hand_ && at < frames_; ++at) {
    if (is_kept(reasons[at]) && !std::ranges::binary_search(*at_hand_, at)) {
      reasons[at] = FrameReason::shed;
    }
  }
}

void Assembly::add_up(ModuleSet measured, TrainResult& result) const {
  const double adu_per_photon = recipe_->settings.conversion.adu_per_photon;
  // Gives each frame's photons, and the mean of those that are known.
  const auto photons_in = [&](ModuleSet modules, auto adu_of) {
    std::vector<std::uint64_t> adu(frames_);
    std::vector<float> photons(frames_, modules.empty() ? kUnknown : 0);
    for (const unsigned module : modules.members()) {
      for (unsigned at = 0; at < frames_; ++at) {
        const FrameSummary& frame = frames_of(module)[at];
        adu[at] += adu_of(frame);
        if (frame.is_unmeasured) photons[at] = kUnknown;
      }
    }
    std::uint64_t total = 0;
    unsigned known = 0;
    for (unsigned at = 0; at < frames_; ++at) {
      if (std::isnan(photons[at])) continue;
      photons[at] = static_cast<float>(static_cast<double>(adu[at]) / adu_per_photon);
      total += adu[at];
      ++known;
    }
    return std::pair(photons,
                     known == 0 ? kUnknown : static_cast<double>(total) / adu_per_photon / known);
  };

  FrameResults& by_frame = result.by_frame;
  by_frame.lit.resize(frames_);
  if (recipe_->seeks_spots()) by_frame.spots.resize(frames_);
  for (const unsigned module : measured.members()) {
    for (unsigned at = 0; at < frames_; ++at) {
      const FrameSummary& frame = frames_of(module)[at];
      by_frame.lit[at] += frame.lit;
      result.clipped_for_stages += frame.clipped_for_stages;
      if (!by_frame.spots.empty()) {
        by_frame.spots[at] =
            std::min(by_frame.spots[at] + frame.spot_count, SpotTuning::kMostSpots);
      }
      if (frame.doubtful_chips == 0) continue;
      by_frame.doubtful_chips.resize(frames_);
      by_frame.doubtful_chips[at] =
          std::min<unsigned>(by_frame.doubtful_chips[at] + frame.doubtful_chips, UINT16_MAX);
    }
  }
  std::tie(by_frame.intensity, result.intensity) =
      photons_in(measured, [](const FrameSummary& frame) { return frame.adu; });
  const std::vector<Region>& regions = recipe_->tuning.regions;
  by_frame.regions.resize(regions.size());
  result.regions.resize(regions.size(), kUnknown);
  for (std::size_t i = 0; i < regions.size(); ++i) {
    if (!regions[i].fits(recipe_->settings.shape) || !measured.contains(regions[i].module)) {
      continue;
    }
    std::tie(by_frame.regions[i], result.regions[i]) = photons_in(
        ModuleSet::only(regions[i].module),
        [&](const FrameSummary& frame) { return i < frame.regions.size() ? frame.regions[i] : 0; });
  }
}

TrainResult Assembly::clipped(ModuleSet present) const {
  TrainResult result;
  for (const unsigned module : present.members()) {
    for (unsigned at = 0; at < frames_; ++at) {
      const FrameSummary& frame = frames_of(module)[at];
      result.clipped += frame.clipped;
      result.uncalibrated += frame.uncalibrated;
      result.invalid += frame.invalid;
      if (frame.clipped != 0) result.clipped_frames.insert(module, at);
    }
  }
  return result;
}

std::vector<Spot> Assembly::spots(ModuleSet present) const {
  std::vector<Spot> all;
  for (const unsigned module : present.members()) {
    if (!is_in_tune(pieces_[module].summary)) continue;
    for (const FrameSummary& frame : frames_of(module)) {
      all.insert(all.end(), frame.spots.begin(), frame.spots.end());
    }
  }
  return all;
}

FrameResults Assembly::decide(const LiveTrain& live) const {
  if (live.keep == Keep::all) return {.reasons = std::vector(frames_, FrameReason::unknown)};
  if (live.result) return live.result->by_frame;
  FrameResults decided{
      .spots = std::vector<std::uint16_t>(recipe_->seeks_spots() ? frames_ : 0, kUnsearched),
      .reasons = std::vector(frames_, FrameReason::tuning_in_doubt)};
  shed_absent(decided.reasons);
  return decided;
}

void Assembly::integrate(ModuleSet present) {
  const std::optional<Binning>& binning = recipe_->settings.integration;
  if (!binning || present.empty()) return;
  const std::vector<unsigned> modules = present.members();
  std::vector<float>& curves = curves_[modules.front()];
  curves.resize(std::size_t{frames_} * binning->bins);
  std::vector<const ModuleCurve*> parts;
  for (std::size_t at = 0; at < frames_; ++at) {
    parts.clear();
    for (const unsigned module : modules) {
      if (const auto& curve = frames_of(module)[at].curve) parts.push_back(&*curve);
    }
    join_curves(parts, std::span(curves).subspan(at * binning->bins, binning->bins));
  }
}

std::pair<ModulePiece, std::string> Assembly::take_chosen(unsigned module,
                                                          const FrameResults& decided) {
  check(decided.reasons.size() == frames_, "each frame has a decision");
  std::vector<std::uint32_t> positions;
  for (unsigned at = 0; at < frames_; ++at) {
    if (is_kept(decided.reasons[at])) positions.push_back(at);
  }
  const bool is_searched = !decided.spots.empty() && decided.spots.front() != kUnsearched;
  const ModuleSet searched = is_searched ? ModuleSet::only(module) : ModuleSet{};
  ModulePiece& piece = pieces_[module];
  std::string annex = annex_for(recipe_->settings, recipe_->tuning, decided, spots(searched),
                                piece.summary, std::move(curves_[module]));
  piece.keep_only(positions);
  return {std::move(piece), std::move(annex)};
}

}  // namespace trainline
