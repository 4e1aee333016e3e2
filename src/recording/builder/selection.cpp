#include "builder/selection.h"

#include <algorithm>

#include "processing/spots/frame_notes.h"
#include "processing/spots/spot_finder.h"

namespace trainline {

Selection::Selection(const RunSettings& settings, TrainId train, unsigned frames)
    : original_shape_(settings.shape),
      keep_(settings.keep),
      has_annex_(settings.has_frame_notes()),
      audited_(frames),
      modules_(settings.shape.modules) {
  for (unsigned at = 0; at < frames; ++at) audited_[at] = settings.audits(train, at);
  original_shape_.frames =
      settings.keeps_originals() ? std::count(audited_.begin(), audited_.end(), true) : 0;
}

void Selection::add_original(unsigned module, std::span<const std::byte> frame) {
  std::optional<PieceWriter>& writer = modules_[module].originals;
  if (!writer) writer.emplace(original_shape_, Bytes{}, 0);
  writer->add_frame(frame);
  if (writer->frames() == original_shape_.frames) writer->finish();
}

void Selection::add_spots(unsigned module, unsigned position, FoundSpots found) {
  Module& own = modules_[module];
  if (found.doubt) own.doubts.emplace_back(position, *found.doubt);
  own.counts.resize(audited_.size());
  own.counts[position] = found.spots.size();
  keep_strongest(found.spots, most_listed_spots(original_shape_));
  for (Spot spot : found.spots) {
    spot.position = position;
    spot.module = module;
    own.spots.push_back(spot);
  }
}

std::vector<std::uint16_t> Selection::spot_counts(ModuleSet modules) const {
  std::vector<std::uint16_t> all(audited_.size());
  for (const unsigned module : modules.members()) {
    const std::vector<std::uint32_t>& own = modules_[module].counts;
    for (std::size_t at = 0; at < own.size(); ++at) {
      all[at] = std::min(all[at] + own[at], SpotTuning::kMostSpots);
    }
  }
  return all;
}

std::vector<Spot> Selection::spots(ModuleSet modules) const {
  std::vector<Spot> all;
  for (const unsigned module : modules.members()) {
    all.insert(all.end(), modules_[module].spots.begin(), modules_[module].spots.end());
  }
  return all;
}

std::vector<FrameReason> Selection::decide(const LiveTrain& live) const {
  using enum FrameReason;
  const TrainResult& result = live.result.value();
  std::vector<unsigned> unseen(live.frames, result.missing.size());  // Modules.
  std::vector<FrameReason> doubts(live.frames);
  for (const unsigned module : (live.modules - result.missing).members()) {
    for (const unsigned at : modules_[module].unmeasured) ++unseen[at];
    for (const auto& [at, doubt] : modules_[module].doubts) {
      if (doubts[at] != crowded) doubts[at] = doubt;
    }
  }
  const FrameReason unjudged =
      live.modules.size() < modules_.size() ? module_missing : no_constants;
  const auto reason_of = [&](unsigned at) {
    if (keep_ == Keep::spots) {
      if (result.by_frame.spots[at] >= live.tuning.spots.min_spots) return hit;
      if (unseen[at] != 0) return unjudged;
      if (doubts[at] != unknown) return doubts[at];
    } else if (const std::size_t pixels = original_shape_.frame_pixels(); live.tuning.might_be_hit(
                   live.lit[at], (modules_.size() - unseen[at]) * pixels, unseen[at] * pixels)) {
      return std::ranges::binary_search(live.hits, at) ? hit : unjudged;
    }
    if (audited_[at]) return audit;
    return is_in_doubt_ ? tuning_in_doubt : blank;
  };
  std::vector<FrameReason> reasons(live.frames);
  for (unsigned at = 0; at < live.frames; ++at) reasons[at] = reason_of(at);
  return reasons;
}

std::string Selection::annex(unsigned module, const Tuning& tuning,
                             const FrameResults& decided) const {
  if (!has_annex_) return {};
  const Module& own = modules_[module];
  std::vector<std::uint16_t> audited;
  for (unsigned at = 0; at < audited_.size(); ++at) {
    if (audited_[at]) audited.push_back(at);
  }
  return make_annex({tuning.revision, decided.reasons, decided.spots, own.spots, audited},
                    own.originals ? own.originals->bytes() : Bytes{});
}

}  // namespace trainline
