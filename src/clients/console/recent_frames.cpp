#include "console/recent_frames.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "client/error.h"
#include "client/runs/run_json.h"
#include "config/geometry_file.h"
#include "config/load.h"

namespace trainline::console {
namespace {

// Some seconds' worth, for viewers behind slow links.
constexpr std::size_t kMostFrames = 20;
constexpr std::size_t kMostImages = 150;  // Of all cameras.

void trim(auto& newest_first, std::size_t most, const auto& bytes_of) {
  constexpr std::size_t kLeast = 6;
  constexpr std::size_t kMostBytes = 128 << 20;
  std::size_t count = 0;
  for (std::size_t bytes = 0; count < std::min(newest_first.size(), most); ++count) {
    bytes += bytes_of(newest_first[count]);
    if (count >= kLeast && bytes > kMostBytes) break;
  }
  newest_first.resize(count);
}

// None if the configuration does not say where the pixels are.
std::vector<Panel> known_panels(const Config& config) try {
  if (!config.geometry || !is_oriented(*config.geometry)) return {};
  const Shape& shape = config.detector.shape;
  return panels_of(with_file_read(config.geometry, shape).value(), shape);
} catch (const ConfigError& error) {
  spdlog::warn("the detector's image is a schematic: {}", error.what());
  return {};
}

// Each as module, row and column. Null if none were sought.
Json spots_of(const LiveFrames& frames) {
  const std::optional<TrainResult>& result = frames.train.result;
  if (!result || result->by_frame.spots.empty()) return nullptr;
  Json spots = Json::array();
  for (const Spot& spot : frames.spots) spots.push_back({spot.module, spot.row, spot.col});
  return spots;
}

Json reason_of(const LiveFrames& frames) {
  const std::optional<TrainResult>& result = frames.train.result;
  const std::size_t at = frames.positions.front();
  if (!result || at >= result->by_frame.reasons.size()) return nullptr;
  return name_of(result->by_frame.reasons[at]);
}

Json fields_of(const LiveFrames& frames) {
  const LiveTrain& train = frames.train;
  return {{"train_id", raw(train.train)},
          {"triggered_at", unix_seconds(train.triggered)},
          {"position", frames.positions.front()},
          {"pulse_id", pulse_at(train.pulses, frames.positions.front()).id},
          {"hit", std::ranges::count(train.hits, frames.positions.front()) != 0},
          {"spots", spots_of(frames)},
          {"reason", reason_of(frames)},
          {"unit", frames.unit()}};
}

}  // namespace

RecentFrames::RecentFrames(const Config& config, Bulletin& bulletin)
    : shape_(config.detector.shape), panels_(known_panels(config)), bulletin_(bulletin) {}

Picture RecentFrames::picture_of(const LiveFrames& frames, unsigned longest_side) const {
  return panels_.empty() ? assemble(shape_, frames.pixels(), longest_side)
                         : assemble(shape_, panels_, frames.pixels(), longest_side);
}

void RecentFrames::publish(LiveFrames frames) {
  const auto newest = std::make_shared<const LiveFrames>(std::move(frames));
  {
    const std::lock_guard lock(mutex_);
    kept_.push_front(newest);
    trim(kept_, kMostFrames, [](const auto& it) { return it->pixels().size_bytes(); });
  }
  const Picture picture = picture_of(*newest, kLiveSide);
  bulletin_.publish(Topic::image, picture.described(fields_of(*newest)), picture.bytes());
}

void RecentFrames::withdraw() {
  bulletin_.withdraw(Topic::image);
  const std::lock_guard lock(mutex_);
  kept_.clear();
  images_.clear();
}

void RecentFrames::keep_image(const std::string& camera, const devices::Image& image) {
  const std::lock_guard lock(mutex_);
  std::erase_if(images_, [&](const auto& it) {
    return it.first == camera && it.second.number == image.number;
  });
  images_.emplace_front(camera, image);
  trim(images_, kMostImages,
       [](const auto& it) { return std::span(it.second.pixels).size_bytes(); });
}

std::optional<devices::Image> RecentFrames::kept_image(const std::string& camera,
                                                       std::uint64_t number) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [name, image] : images_) {
    if (name == camera && image.number == number) return image;
  }
  return std::nullopt;
}

std::string RecentFrames::whole(TrainId train) const {
  std::unique_lock lock(mutex_);
  if (kept_.empty()) throw ClientError(ClientError::Kind::refused, "no train has arrived yet");
  const auto found =
      std::ranges::find(kept_, train, [](const auto& it) { return it->train.train; });
  const auto frames = found == kept_.end() ? kept_.front() : *found;
  lock.unlock();
  const Picture picture = picture_of(*frames, kHeldSide);
  return message_of(picture.described(fields_of(*frames)), picture.bytes());
}

}  // namespace trainline::console
