#include "builder/selection.h"

#include <algorithm>

#include "processing/spots/frame_notes.h"

namespace trainline {

std::vector<FrameReason> choose_frames(const RunSettings& settings, const LiveTrain& live,
                                       std::span<const ModulePiece> pieces, bool is_in_doubt) {
  using enum FrameReason;
  const TrainResult& result = live.result.value();
  std::vector<unsigned> unseen(live.frames, result.missing.size());  // Modules.
  std::vector<FrameReason> doubts(live.frames);
  for (const unsigned module : (live.modules - result.missing).members()) {
    for (unsigned at = 0; at < live.frames; ++at) {
      const FrameSummary& frame = pieces[module].summary.frames[at];
      if (frame.is_unmeasured) ++unseen[at];
      if (frame.doubt && doubts[at] != crowded) doubts[at] = *frame.doubt;
    }
  }
  const FrameReason unjudged = live.modules.size() < pieces.size() ? module_missing : no_constants;
  const auto reason_of = [&](unsigned at) {
    if (settings.keep == Keep::none) {
      if (unseen[at] > pieces.size() - live.modules.size()) return no_constants;
    } else if (settings.keep == Keep::spots) {
      if (result.by_frame.spots[at] >= live.tuning.spots.min_spots) return hit;
      if (unseen[at] != 0) return unjudged;
      if (doubts[at] != unknown) return doubts[at];
    } else if (const std::size_t pixels = settings.shape.frame_pixels(); live.tuning.might_be_hit(
                   live.lit[at], (pieces.size() - unseen[at]) * pixels, unseen[at] * pixels)) {
      return std::ranges::binary_search(live.hits, at) ? hit : unjudged;
    }
    if (settings.audits(live.train, at)) return audit;
    return is_in_doubt ? tuning_in_doubt : blank;
  };
  std::vector<FrameReason> reasons(live.frames);
  for (unsigned at = 0; at < live.frames; ++at) reasons[at] = reason_of(at);
  return reasons;
}

std::string annex_for(const RunSettings& settings, const Tuning& tuning,
                      const FrameResults& decided, std::vector<Spot> spots,
                      const TrainSummary& summary, std::vector<float> curves) {
  if (!settings.has_frame_notes()) {
    return curves.empty() ? "" : make_annex({.curves = std::move(curves)}, {});
  }
  std::vector<std::uint16_t> audited;
  std::vector<std::span<const std::byte>> originals;
  for (unsigned at = 0; at < summary.frames.size(); ++at) {
    if (!settings.audits(summary.train, at)) continue;
    audited.push_back(at);
    if (settings.keeps_originals()) {
      originals.push_back(std::as_bytes(std::span(summary.frames[at].original)));
    }
  }
  return make_annex({tuning.revision, decided.reasons, decided.spots, std::move(spots), audited,
                     std::move(curves)},
                    originals.empty() ? Bytes{} : piece_of_arrays(originals));
}

}  // namespace trainline
