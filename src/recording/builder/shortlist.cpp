#include "builder/shortlist.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace trainline {

Shortlist::Shortlist(std::uint32_t trains, unsigned frames)
    : frames_(frames),
      worths_(std::size_t{trains} * frames, Worth::none),
      is_out_of_reach_(worths_.size()) {}

Shortlist::Worth Shortlist::worth_of(FrameReason reason) {
  using enum FrameReason;
  if (!is_kept(reason)) return Worth::none;
  if (reason == module_missing || reason == tuning_in_doubt) return Worth::doubted;
  return reason == crowded || reason == bad_readout || reason == no_constants ? Worth::unjudged
                                                                              : Worth::sure;
}

void Shortlist::clear() {
  std::ranges::fill(worths_, Worth::none);
  least_ = Worth::sure;
}

void Shortlist::set(std::size_t frame, Worth worth) {
  if (worth >= std::min(shed_from_, worths_[frame]) || is_out_of_reach_[frame]) return;
  worths_[frame] = worth;
  least_ = std::max(least_, worth);
}

void Shortlist::list(std::uint32_t offset, const RunSettings& settings, TrainId train,
                     std::span<const FrameReason> reasons, bool is_measured) {
  check(reasons.size() == frames_, "each frame has a decision");
  for (unsigned at = 0; at < frames_; ++at) {
    const bool is_sure = !is_measured || settings.audits(train, at);
    set(std::size_t{offset} * frames_ + at, is_sure ? Worth::sure : worth_of(reasons[at]));
  }
}

void Shortlist::list_for_viewers(std::uint32_t offset, std::span<const std::uint32_t> positions) {
  for (const std::uint32_t at : positions) set(std::size_t{offset} * frames_ + at, Worth::viewed);
}

void Shortlist::shed() {
  check(can_shed(), "no hit is shed to make room");
  shed_from_ = std::exchange(least_, Worth::sure);
  for (std::size_t frame = 0; frame < worths_.size(); ++frame) {
    set(frame, std::exchange(worths_[frame], Worth::none));
  }
}

void Shortlist::limit_to(std::span<const std::uint32_t> offsets,
                         const std::function<bool(std::uint32_t)>& has) {
  std::uint32_t own = 0;
  for (const std::size_t offset : offsets) {
    for (std::size_t frame = offset * frames_; frame < (offset + 1) * frames_; ++frame) {
      if (has(own++)) continue;
      is_out_of_reach_[frame] = true;
      worths_[frame] = Worth::none;
    }
  }
}

Shortlist::Frames Shortlist::frames_of(std::span<const std::uint32_t> offsets) const {
  Frames frames;
  for (const Worth worth : {Worth::sure, Worth::unjudged, Worth::doubted, Worth::viewed}) {
    if (worth > least_) break;
    std::uint32_t own = 0;
    for (const std::size_t offset : offsets) {
      for (const Worth its : std::span(worths_).subspan(offset * frames_, frames_)) {
        if (its == worth) frames.all.push_back(own);
        ++own;
      }
    }
    if (worth == Worth::sure) frames.sure = frames.all.size();
  }
  return frames;
}

std::vector<std::uint32_t> Shortlist::positions(std::uint32_t offset) const {
  std::vector<std::uint32_t> listed;
  for (unsigned at = 0; at < frames_; ++at) {
    if (worths_[std::size_t{offset} * frames_ + at] != Worth::none) listed.push_back(at);
  }
  return listed;
}

}  // namespace trainline
