#include "builder/sampler.h"

#include <algorithm>

#include "base/crc.h"

#include "catalog/tracks.h"

namespace trainline {
namespace {

constexpr Duration kShortestGap = 100ms;
constexpr Duration kPatience = 400ms;
constexpr std::size_t kBytesPerModule = 2 << 20;

}  // namespace

void Sampler::on_tick(const Catalog& catalog, const Beat& beat, bool wanted) {
  if (assembly_ && host_.now() - begun_ > kPatience) finish();
  if (!wanted || assembly_ || !catalog.open_runs(config_.detector.shape.detector).empty()) return;
  const std::uint64_t stride = (kShortestGap + beat.period - 1ns) / beat.period * beat.step;
  const std::uint64_t turn = raw(beat.train_at(host_.wall())) / stride;
  const TrainId train = beat.train_from(TrainId{turn * stride});
  // Viewers ask for frames by the train's ID, so they would take the sample's for the run's.
  if (const Run* run = part_for(catalog, catalog.newest_run(), config_.detector.shape.detector);
      run != nullptr && run->contains(train) &&
      abs(run->settings.beat.trigger_of(train) - beat.trigger_of(train)) < beat.period / 2) {
    return;
  }
  if (turn % config_.hall.builders == host_.self().index && train != last_)
    begin(train, beat.trigger_of(train));
}

void Sampler::on_data(unsigned module, const PeekData& data, const Bytes& payload) {
  if (!assembly_ || data.train != last_ || !awaited_.contains(module)) return;
  awaited_.erase(module);
  const unsigned count = assembly_->frames();
  const std::size_t size = config_.detector.shape.frame_bytes();
  if (data.pattern != pattern_) {
    other_pattern_ = data.pattern;
  } else if (payload.size() == count * size && data.cells.size() == count &&
             data.modes.size() == count && crc32c(payload.span()) == data.crc) {
    std::vector<ReadFrame> frames;
    for (unsigned at = 0; at < count; ++at) {
      frames.push_back({payload.slice(at * size, size), data.cells[at], data.modes[at]});
    }
    assembly_->add_read_frames(module, frames);
    whole_.insert(module);
  }
  if (awaited_.empty()) finish();
}

void Sampler::begin(TrainId train, WallTime triggered) {
  const Shape& shape = config_.detector.shape;
  const std::uint32_t sent =
      pattern_.frames == 0 ? shape.frames : std::min(pattern_.frames, shape.frames);
  const auto frames = static_cast<std::uint32_t>(
      std::clamp<std::size_t>(kBytesPerModule / shape.frame_bytes(), 1, sent));
  assembly_ = analyst_.begin_sample(train, frames, pattern_);
  if (!assembly_) return;
  last_ = train;
  begun_ = host_.now();
  assembly_->set_time(triggered);
  awaited_ = whole_ = {};
  for (unsigned module = 0; module < shape.modules; ++module) {
    if (!host_.linked(frontend_node(module))) continue;
    awaited_.insert(module);
    host_.send(frontend_node(module), Peek{train, frames});
  }
}

void Sampler::finish() {
  if (!whole_.empty()) analyst_.conclude(*assembly_, whole_);
  assembly_.reset();
  const std::optional<FramePattern> other = std::exchange(other_pattern_, {});
  if (other && whole_.empty()) pattern_ = *other;
}

}  // namespace trainline
