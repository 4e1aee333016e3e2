#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/beat.h"
#include "base/geometry.h"
#include "base/shape.h"
#include "base/time.h"
#include "base/trigger.h"

namespace trainline {

// A readout fault that the source acts out on every train whose ID is a multiple of `every`.
struct Glitch {
  enum class Kind : std::uint8_t { short_train, id_zero, id_repeat, id_back, id_jump };
  Kind kind{};
  unsigned module = 0;
  unsigned every = 10;
};

struct UdpConfig {
  enum class TrainIdType : std::uint8_t { integer, floating, frame_number };
  // How a module names itself in its packets. With two ports, this is the first.
  struct Sender {
    std::uint16_t module_id = 0;
    std::uint16_t row = 0;
    std::uint16_t column = 0;
    auto operator<=>(const Sender&) const = default;
  };
  std::string host;          // To receive on. Empty: where the front-end listens for the hall.
  unsigned port = 50004;     // Module 0's.
  unsigned second_port = 0;  // For the second half of each frame. 0 if there is none.
  TrainIdType train_id = TrainIdType::integer;
  std::vector<Sender> senders;  // By module. Empty: their IDs or positions give their numbers.

  [[nodiscard]] unsigned ports() const { return second_port == 0 ? 1 : 2; }
  // `half` is 0 or 1. Neighbouring ports for module 0 mean PSI's numbering, in steps of two.
  [[nodiscard]] unsigned port_of(unsigned module, unsigned half) const {
    const bool in_pairs = ports() == 2 && (second_port == port + 1 || port == second_port + 1);
    return (half == 0 ? port : second_port) + module * (in_pairs ? 2 : 1);
  }
};

struct DetectorConfig {
  enum class Source : std::uint8_t { synthetic, replay, udp, plugin, dectris };
  enum class Scene : std::uint8_t { sparse, bright, noise, crystals };
  std::string name{kDefaultDetectorName};
  Shape shape;
  bool are_stages_unstated = false;  // Neither the file nor the source tells `shape.gain_stages`.
  Beat beat;
  Duration buffer = 2s;
  std::optional<std::uint64_t> buffer_bytes;  // The exact size of a front-end's buffer, if given.
  // Otherwise it may grow this far beyond `buffer`. A front-end sets it from its machine's memory.
  std::uint64_t affordable_bytes = 0;
  Source source = Source::synthetic;
  std::string replay_file;  // Absolute once loaded; "{module}" is still in it.
  std::string replay_dataset = "/data";
  std::uint64_t seed = 1;       // Of the synthetic detector.
  Scene scene = Scene::sparse;  // What it sees while its shutter is open.
  std::vector<Glitch> glitches;
  // If a motor is named, synthetic hits are likeliest when it is at `sample_position`.
  std::string sample_motor;
  double sample_position = 0;
  double sample_width = 1;     // The standard deviation of the peak.
  bool sample_pumped = false;  // Only the frames at even positions can be hits.

  UdpConfig udp;
  std::string dectris_address;
  std::filesystem::path plugin;  // Absolute once loaded.
  std::string plugin_options_json = "{}";

  bool trust_frame_counter = false;  // A sender needs no timestamps.
  // How far two modules' clocks may differ on the time between two triggers.
  Duration timestamp_tolerance = 25us;
  double clock_tolerance = 200e-6;  // As a share of that time, on top.
  std::optional<Duration> arrival_tolerance;

  // Frames that span most of the period may each have a trigger of their own.
  [[nodiscard]] unsigned triggers_in_train(std::optional<Duration> span) const {
    return span > (beat.period - beat.period / shape.frames) * 3 / 4 ? shape.frames : 1;
  }
  // How far apart two modules may get the same train ID, for a run to start.
  [[nodiscard]] Duration arrivals_within(std::optional<Duration> span = std::nullopt) const {
    return arrival_tolerance.value_or(
        std::max<Duration>(beat.period / triggers_in_train(span) / 2, 5ms));
  }
  [[nodiscard]] IdentifiedBy identified_by() const {
    if (!gives_train_ids()) return IdentifiedBy::clock;
    if (sends_series()) return IdentifiedBy::image_number;
    return source == Source::udp && udp.train_id == UdpConfig::TrainIdType::frame_number
               ? IdentifiedBy::frame_number
               : IdentifiedBy::facility_id;
  }

  // If not, the IDs follow the clock.
  [[nodiscard]] bool gives_train_ids() const {
    return source == Source::udp || source == Source::plugin || sends_series();
  }
  // It numbers the images of each series from 0, and a run that is armed gives them their IDs.
  [[nodiscard]] bool sends_series() const { return source == Source::dectris; }
  // Whether a front-end that is restarted on purpose finds the last `buffer` of trains again.
  [[nodiscard]] bool keeps_trains_in_restart() const {
    return source != Source::plugin && !sends_series();
  }
  // The trains of `buffer`, at the configured rate.
  [[nodiscard]] std::size_t slots() const;
  // The most that a front-end makes room for if they come faster.
  [[nodiscard]] std::size_t most_slots() const;
  // The raw fragments that a front-end has room for: `buffer_bytes`, or else the more of `slots()`
  // and as many of `wanted` as it can afford. By default it wants three whole trains' bytes.
  [[nodiscard]] std::size_t room(std::size_t wanted = 0) const;
  // For an attempt, a second one and a margin.
  static constexpr unsigned kAttemptsOfRoom = 3;
  static constexpr std::size_t kMaxSlots = 100'000;
};

}  // namespace trainline
