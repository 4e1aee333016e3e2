#include "bridge/karabo.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include <algorithm>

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

}  // namespace

std::vector<zmq::message_t> encode_train(const DetectorConfig& detector, const LiveFrames& frames) {
  const Shape& shape = detector.shape;
  const std::string source = detector.name + "/CAL/APPEND_CORRECTED";
  const TrainId train = frames.train.train;
  const std::vector<std::uint32_t>& positions = frames.positions;
  const std::size_t count = positions.size();

  std::vector<zmq::message_t> parts;
  parts.push_back(packed({{"source", source},
                          {"content", "msgpack"},
                          {"metadata", metadata(source, train, frames.train.triggered)}}));
  parts.push_back(packed(scalars(detector, frames)));
  const auto add_array = [&](const char* path, const char* type,
                             const std::vector<std::size_t>& sizes, zmq::message_t payload) {
    parts.push_back(packed({{"source", source},
                            {"content", "array"},
                            {"path", path},
                            {"dtype", type},
                            {"shape", sizes}}));
    parts.push_back(std::move(payload));
  };

  auto* const pixels = new Bytes(frames.bytes);  // Shared until ZeroMQ has sent them.
  add_array("image.data", "float32", {count, shape.modules, shape.rows, shape.cols},
            zmq::message_t(
                pixels->data(), pixels->size(),
                [](void* /*data*/, void* held) { delete static_cast<Bytes*>(held); }, pixels));
  std::vector<std::uint16_t> cells;
  std::vector<std::uint64_t> pulses;
  for (const std::uint32_t position : positions) {
    const Pulse pulse = pulse_at(frames.train.pulses, position);
    cells.push_back(pulse.cell);
    pulses.push_back(pulse.id);
  }
  add_array("image.cellId", "uint16", {count}, zmq::message_t(cells));
  add_array("image.pulseId", "uint64", {count}, zmq::message_t(pulses));
  add_array("image.trainId", "uint64", {count},
            zmq::message_t(std::vector<std::uint64_t>(count, raw(train))));
  return parts;
}

}  // namespace trainline::bridge
