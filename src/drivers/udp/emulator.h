#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <stop_token>
#include <string>

#include "base/gain_mode.h"
#include "config/config.h"
#include "udp/lockstep.h"

namespace trainline {

// How an emulated JUNGFRAU module behaves. Trains are counted from 0, as they are sent.
struct Emulation {
  std::string host;  // Empty: where the front-end listens.
  bool replay = false;
  bool dark = false;
  std::optional<std::uint64_t> trains;
  double gbit_per_s = 10;  // Within a burst.
  bool offload = true;     // Whether the kernel gets several datagrams at a time.
  unsigned first_cell = 0;
  unsigned cells = 16;                   // Frames take them in turn.
  std::vector<std::uint16_t> positions;  // Of the frames of a full train that are sent. Empty: all.
  GainMode mode;  // In the headers. Synthetic pixels follow it too, and replayed ones do not.

  // The timing system.
  WallTime start{};
  TrainId first_train{};
  double drift_ppm = 0;
  std::map<std::uint64_t, double> pauses;       // Seconds, before that train.
  std::map<std::uint64_t, std::int64_t> jumps;  // Added to the ID from that train on.

  // The share of the packets that each fault befalls.
  double lose = 0;
  double repeat = 0;
  double reorder = 0;
  double delay = 0;  // Until after the next train.
  double shorten = 0;
  double foreign = 0;  // Another module's packet comes with it.
};

struct Emulated {
  std::uint64_t trains = 0;
  std::uint64_t packets = 0;
  std::uint64_t withheld = 0;     // Lost or shortened on purpose.
  std::uint64_t late_trains = 0;  // Begun over half a period late, for lack of CPU.
  Duration most_late{};
};

// Sends one module's trains as bursts of datagrams, whether or not anybody receives them.
// The module is that `member` of `lockstep`.
Emulated emulate_module(const Config& config, unsigned module, const Emulation& emulation,
                        Lockstep& lockstep, std::size_t member, const std::stop_token& stop);

}  // namespace trainline
