#include "sources/source.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/check.h"
#include "sources/glitches.h"
#include "sources/replay.h"
#include "sources/replay_file.h"
#include "sources/synthetic.h"

namespace trainline {

unsigned frames_to_read(const Shape& shape, unsigned first_frame,
                        std::span<const std::byte> frames) {
  const std::size_t count = frames.size() / shape.frame_bytes();
  check(frames.size() % shape.frame_bytes() == 0 && first_frame + count <= shape.frames,
        "a read is of whole frames of one train");
  return count;
}

std::unique_ptr<Source> open_source(const DetectorConfig& detector, unsigned module) {
  std::unique_ptr<Source> source;
  if (detector.source == DetectorConfig::Source::replay) {
    source = std::make_unique<ReplaySource>(detector, module);
  } else {
    source = std::make_unique<SyntheticSource>(detector.shape, detector.seed, module);
  }
  std::vector<Glitch> glitches;
  std::ranges::copy_if(detector.glitches, std::back_inserter(glitches),
                       [module](const Glitch& glitch) { return glitch.module == module; });
  if (glitches.empty()) return source;
  return std::make_unique<GlitchingSource>(std::move(source), detector.shape, std::move(glitches));
}

void check_source(const DetectorConfig& detector, unsigned module) {
  if (detector.source == DetectorConfig::Source::replay) const ReplayFile file(detector, module);
}

}  // namespace trainline
