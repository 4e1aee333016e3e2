#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sim/world.h"

namespace trainline::sim {

// One run of a large hall, on links that take as long over its tiny frames as real links do over
// real ones. W is the time that a train's stored bytes need to enter a builder.
struct Trial {
  enum class Links : std::uint8_t {
    equal,
    uneven,       // Storage links are spread evenly from 2/3 to 4/3 of the others' speed.
    halves,       // Every other storage link has 2/3, and the rest have 4/3.
    varying,      // Each storage and builder link draws anew from that spread, about every 5 W.
    all_varying,  // Front-ends' links do so too.
  };

  unsigned modules = 56;
  unsigned builders = 112;
  unsigned storage = 56;
  unsigned trains = 768;
  unsigned trains_per_file = 256;
  double gbit_s = 2.2;
  bool bright = false;
  bool dark = false;  // It is then sealed once its constants are, and computing those takes 1 s.
  double load = 0.8;  // Of all storage links together, before any fault. It sets the train rate.
  double buffer_w = 3;
  Links links = Links::equal;
  double queue_s = 0;  // Network::Options::longest_queue. With one, paths are long too.

  // These are switched off for good, one second apart.
  unsigned lost_storage = 0;
  unsigned lost_builders = 0;
  unsigned lost_control = 0;
  unsigned slowed_storage = 0;  // And these keep a third of their speed.
  // So often a second, a builder hears nothing from some storage node for a while, and parks.
  double silences_hz = 0;
  unsigned faults_at = 64;  // The train at whose trigger the faults begin.

  std::uint64_t seed = 1;
};

struct Figures {
  double w_s = 0;
  double rate_hz = 0;
  std::uint64_t lost = 0;
  std::uint64_t partial = 0;
  std::vector<double> saved_w;     // From trigger to verdict, for each saved train. Rising.
  std::vector<double> entering_w;  // Likewise, until the last grant of a fragment,
  std::vector<double> storing_w;   // and from then on.
  double attempts = 0;             // For a train.
  std::uint64_t parkings = 0;
  // For each byte saved, what front-ends, builders and storage nodes have sent.
  double from_frontends = 0;
  double from_builders = 0;
  double from_storage = 0;
  // By storage node that is left: its part of what builders sent, over its part of the speed.
  std::vector<double> shares;
  double sealed_w = 0;    // After the last verdict.
  double gathered_w = 0;  // Likewise, until every module's files are HDF5.
  double files = 0;       // For a module and range.
  std::string failure;    // A broken promise, or what never ended.
};

Figures play(const Trial& trial, Trace trace);

}  // namespace trainline::sim
