#include "builder/live_desk.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <limits>
#include <ranges>
#include <utility>

#include "processing/calibration/constants.h"
#include "processing/calibration/corrector.h"
#include "processing/plain/plain_values.h"
#include "protocol/live_choice.h"

namespace trainline {
namespace {

constexpr Duration kLease = 2s;
constexpr Duration kKeepNewestFor = 1s;
constexpr std::size_t kMostViewers = 256;
constexpr std::size_t kMostQuestions = 256;
constexpr std::size_t kMostReplyBytes = 1 << 30;
constexpr float kNoValue = std::numeric_limits<float>::quiet_NaN();

// Turns a stored frame into what viewers see. It may change `stored`.
void render_frame(const BuiltTrain& train, unsigned module, const Chunk& chunk,
                  std::span<std::uint16_t> stored, std::span<float> out) {
  const Recipe& recipe = *train.recipe;
  if (!train.has_constants) {
    std::ranges::copy(stored.first(out.size()), out.begin());
    return;
  }
  const RunSettings& settings = recipe.settings;
  const Bytes& constants = recipe.constants[module].bytes;
  if (settings.processing == Processing::photons) {
    const auto mask =
        frame_mask_in(settings.shape, constants, chunk.row(), chunk.cell(), chunk.mode);
    for (std::size_t i = 0; i < out.size(); ++i) {
      out[i] =
          mask[i] != 0 || stored[i] == kUnknownCount ? kNoValue : static_cast<float>(stored[i]);
    }
    return;
  }
  if (settings.processing == Processing::offset) {
    const auto offsets = offsets_in(settings.shape, constants).subspan(chunk.row() * stored.size());
    for (std::size_t i = 0; i < stored.size(); ++i) stored[i] += offsets[i];
  }
  recipe.modules[module]->corrector().render(std::as_bytes(stored), chunk.row(), out, chunk.cell(),
                                             chunk.mode);
}

Bytes render(const BuiltTrain& train, std::span<const std::uint32_t> positions) {
  const Shape& shape = train.recipe->settings.shape;
  const std::size_t pixels = shape.frame_pixels();
  Bytes frames = Bytes::allocate(positions.size() * live_frame_bytes(shape));
  std::vector<std::uint16_t> stored(
      shape.as_stored(train.recipe->settings.processing).frame_words());
  for (unsigned module = 0; module < shape.modules; ++module) {
    const auto render_chunk = [&](const Chunk& chunk, std::span<float> out) {
      const std::span bytes = train.modules[module].bytes.span().subspan(chunk.offset, chunk.size);
      if (!shape.takes_constants()) {
        return PlainValues(shape, module, train.recipe->settings.series).render_chunk(bytes, out);
      }
      if (!decode_chunk(bytes, stored)) return false;
      render_frame(train, module, chunk, stored, out);
      return true;
    };
    const std::vector<Chunk>& chunks = train.modules[module].chunks;
    for (std::size_t i = 0; i < positions.size(); ++i) {
      const std::span out(
          reinterpret_cast<float*>(frames.data()) + (i * shape.modules + module) * pixels, pixels);
      if (positions[i] >= chunks.size() || !render_chunk(chunks[positions[i]], out)) {
        std::ranges::fill(out, kNoValue);
      }
    }
  }
  return frames;
}

bool can_answer(const BuiltTrain& train, const FramesRequest& request) {
  const Shape& shape = train.recipe->settings.shape;
  return request.positions.size() <= most_live_frames(shape) &&
         live_frame_bytes(shape) <= kMostReplyBytes && are_at_hand(train.live, request.positions);
}

}  // namespace

void LiveDesk::on_message(NodeId from, const Message& message) {
  if (const auto* watch = std::get_if<Watch>(&message)) {
    if (viewers_.size() < kMostViewers || viewers_.contains(from)) {
      viewers_[from] = {*watch, host_.now()};
    }
  } else if (const auto* request = std::get_if<FramesRequest>(&message)) {
    if (questions_.size() == kMostQuestions) return host_.send(from, FramesReply{request->token});
    questions_.push_back({from, *request});
    answer_next();
  }
}

void LiveDesk::on_unlinked(NodeId viewer) {
  viewers_.erase(viewer);
  std::erase_if(questions_, [&](const Question& question) { return question.from == viewer; });
}

void LiveDesk::on_tick() {
  const Instant now = host_.now();
  std::erase_if(viewers_, [&](const auto& entry) { return now - entry.second.renewed > kLease; });
  if (now - newest_at_ > kKeepNewestFor) newest_.clear();
  answer_next();
}

void LiveDesk::publish(std::shared_ptr<const BuiltTrain> train) {
  bool keep = false;
  for (const auto& [id, viewer] : viewers_) {
    host_.send(id, train->live);
    keep |= viewer.watch.frames;
  }
  const TrainId id = train->live.train;
  const TrainId first = id - train->offset * train->recipe->settings.beat.step;
  if (!keep || (!newest_.empty() && newest_first_ > first)) return;
  if (std::exchange(newest_first_, first) != first) newest_.clear();
  newest_[id] = std::move(train);
  newest_at_ = host_.now();
}

bool LiveDesk::wants_alignment() const {
  return std::ranges::any_of(viewers_ | std::views::values,
                             [](const Viewer& viewer) { return viewer.watch.align; });
}

bool LiveDesk::wants_pixels() const {
  return std::ranges::any_of(viewers_ | std::views::values, [](const Viewer& viewer) {
    return viewer.watch.frames || viewer.watch.align;
  });
}

std::vector<std::uint32_t> LiveDesk::wishes(const LiveTrain& train, const Shape& shape) const {
  std::vector<std::uint32_t> all;
  for (const Viewer& viewer : viewers_ | std::views::values) {
    if (!viewer.watch.frames) continue;
    std::ranges::copy(chosen_frames(viewer.watch.choice, train, shape), std::back_inserter(all));
  }
  return all;
}

std::map<NodeId, std::uint32_t> LiveDesk::groups() const {
  std::map<NodeId, std::uint32_t> groups;
  for (const auto& [id, viewer] : viewers_) {
    if (viewer.watch.group) groups[id] = *viewer.watch.group;
  }
  return groups;
}

// One job at a time, whose frames go to all who have asked for the same ones by its end.
void LiveDesk::answer_next() {
  while (!rendering_ && !questions_.empty()) {
    const FramesRequest request = questions_.front().request;
    const auto found = newest_.find(request.train);
    const std::shared_ptr<const BuiltTrain> train =
        found == newest_.end() ? nullptr : found->second;
    if (!train || !can_answer(*train, request)) {
      host_.send(questions_.front().from, FramesReply{request.token});
      questions_.pop_front();
      continue;
    }
    if (train->has_constants &&
        !train->recipe->equip(train->live.modules, constants_, ConstantsLoader::Use::viewing)) {
      return;
    }
    rendering_ = true;
    const auto frames = std::make_shared<Bytes>();
    std::vector<Spot> spots;
    std::ranges::copy_if(train->spots, std::back_inserter(spots), [&](const Spot& spot) {
      return std::ranges::count(request.positions, spot.position) != 0;
    });
    host_.offload(
        Host::Pool::read, [frames, train, request] { *frames = render(*train, request.positions); },
        [this, frames, request, spots](const std::exception_ptr& /*error*/) {
          std::erase_if(questions_, [&](const Question& it) {
            const bool same =
                it.request.train == request.train && it.request.positions == request.positions;
            if (same) host_.send(it.from, FramesReply{it.request.token, spots}, *frames);
            return same;
          });
          rendering_ = false;
          answer_next();
        });
  }
}

}  // namespace trainline
