#include "bridge/karabo.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>

namespace trainline::bridge {
namespace {

using nlohmann::json;

zmq::message_t packed(const json& value) { return zmq::message_t(json::to_msgpack(value)); }

json metadata(const std::string& source, TrainId train, WallTime trigger) {
  const Duration since_epoch = trigger.time_since_epoch();
  return {{"source", source},
          {"timestamp", to_seconds(trigger)},
          {"timestamp.tid", raw(train)},
          {"timestamp.sec", std::to_string(since_epoch / 1s)},
          // Attoseconds.
          {"timestamp.frac", fmt::format("{:09}000000000", (since_epoch % 1s).count())}};
}

json scalars(const DetectorConfig& detector, const LiveFrames& frames) {
  const LiveTrain& train = frames.train;
  json values{{"run", raw(train.run)}, {"image.unit", frames.unit()}};
  for (unsigned module = 0; module < detector.shape.modules; ++module) {
    values["modulesPresent"].push_back(train.modules.contains(module));
    values["sources"].push_back(fmt::format("{}/DET/{}CH0:xtdf", detector.name, module));
  }
  if (train.result && train.result->is_measured()) {
    values["hitRate"] = train.result->hit_rate();
    for (const std::uint32_t position : frames.positions) {
      values["image.isHit"].push_back(std::ranges::count(train.hits, position) != 0);
    }
  }
  return values;
}

std::string corrected_source(const std::string& detector) {
  return detector + "/CAL/APPEND_CORRECTED";
}

zmq::message_t shared(const Bytes& bytes) {
  if (bytes.empty()) return {};
  auto* const held = new Bytes(bytes);  // Until ZeroMQ has sent them.
  return {held->data(), held->size(),
          [](void* /*data*/, void* it) { delete static_cast<Bytes*>(it); }, held};
}

// One train's message. Each source's arrays follow its values.
class Encoder {
 public:
  explicit Encoder(const LiveTrain& train) : train_(train.train), trigger_(train.triggered) {}

  void begin_source(std::string name, const json& values) {
    source_ = std::move(name);
    parts_.push_back(packed({{"source", source_},
                             {"content", "msgpack"},
                             {"metadata", metadata(source_, train_, trigger_)}}));
    parts_.push_back(packed(values));
  }

  void add_array(std::string_view path, std::string_view type,
                 const std::vector<std::size_t>& sizes, zmq::message_t payload) {
    parts_.push_back(packed({{"source", source_},
                             {"content", "array"},
                             {"path", path},
                             {"dtype", type},
                             {"shape", sizes}}));
    parts_.push_back(std::move(payload));
  }

  void add_frames(std::size_t count, const Shape& shape, const Bytes& pixels) {
    add_array("image.data", "float32", {count, shape.modules, shape.rows, shape.cols},
              shared(pixels));
    add_array("image.trainId", "uint64", {count},
              zmq::message_t(std::vector<std::uint64_t>(count, raw(train_))));
  }

  std::vector<zmq::message_t> take() { return std::move(parts_); }

 private:
  TrainId train_;
  WallTime trigger_;
  std::string source_;
  std::vector<zmq::message_t> parts_;
};

void add_pulses(Encoder& encoder, const LiveFrames& frames) {
  std::vector<std::uint16_t> cells;
  std::vector<std::uint64_t> pulses;
  for (const std::uint32_t position : frames.positions) {
    const Pulse pulse = pulse_at(frames.train.pulses, position);
    cells.push_back(pulse.cell);
    pulses.push_back(pulse.id);
  }
  encoder.add_array("image.cellId", "uint16", {cells.size()}, zmq::message_t(cells));
  encoder.add_array("image.pulseId", "uint64", {pulses.size()}, zmq::message_t(pulses));
}

void add_further(Encoder& encoder, const StreamedSource& source) {
  if (source.specs.empty()) {
    encoder.begin_source(corrected_source(source.name), json::object());
    return encoder.add_frames(source.shape.frames, source.shape, source.pixels);
  }
  encoder.begin_source(source.name, json::object());
  for (std::size_t index = 0; index < source.specs.size(); ++index) {
    const ArraySpec& spec = source.specs[index];
    const Bytes& array = source.arrays.at(index);
    std::vector<std::size_t> sizes;
    if (spec.varies) sizes.push_back(array.size() / spec.row_bytes());
    for (const std::uint32_t size : spec.row) sizes.push_back(size);
    encoder.add_array(spec.key, name_of(spec.type), sizes, shared(array));
  }
}

json reasons_for_missing(const std::vector<StreamedSource>& sources) {
  json reasons = json::object();
  for (const StreamedSource& source : sources) {
    if (!source.why_missing.empty()) reasons[source.name] = source.why_missing;
  }
  return reasons;
}

}  // namespace

std::vector<zmq::message_t> encode_train(
    const DetectorConfig& detector, const LiveFrames& frames,
    const std::optional<std::vector<StreamedSource>>& further) {
  json values = scalars(detector, frames);
  if (further) values["missingSources"] = reasons_for_missing(*further);

  Encoder encoder(frames.train);
  encoder.begin_source(corrected_source(detector.name), values);
  encoder.add_frames(frames.positions.size(), detector.shape, frames.bytes);
  add_pulses(encoder, frames);
  if (!further) return encoder.take();
  for (const StreamedSource& source : *further) {
    if (source.why_missing.empty()) add_further(encoder, source);
  }
  return encoder.take();
}

}  // namespace trainline::bridge
