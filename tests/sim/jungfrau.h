#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "sim/process.h"
#include "sources/jungfrau_packet.h"
#include "sources/source.h"

namespace trainline::sim {

// A detector whose modules have counters and clocks of their own, and send packets that go through
// the production sorter. A frame's first pixels name its trigger, and its place in the burst.
class Jungfrau {
 public:
  struct Options {
    bool has_clocks = true;
    bool has_even_frames = false;  // Each frame has a trigger of its own.
  };

  struct Packet {
    Duration arrived;
    jungfrau::Header header;
    std::uint32_t trigger = 0;
    std::uint16_t position = 0;
  };

  // Faults change these freely.
  struct Module {
    std::uint64_t counter = 1;
    std::optional<Duration> clock_began;  // None: at its next frame.
    double clock_rate = 1;
    std::int64_t id_offset = 0;
    unsigned to_miss = 0;  // Triggers.
    unsigned to_lose = 0;  // Packets.
    Duration delay{};
    Duration held_until{};
    std::vector<Packet> sent;
  };

  Jungfrau(World& world, const DetectorConfig& detector, Options options);

  [[nodiscard]] std::unique_ptr<Source> source_for(Process& frontend) const;

  // One module takes a trigger that the others do not get.
  void trigger_spuriously(unsigned module);
  // As PSI's software does it. The triggers pause meanwhile.
  void stop_and_start(Duration rest, bool resets_clocks);
  // Until the next trigger is this much longer. The facility may go on counting.
  void pause(Duration time, bool ids_count_on);

  [[nodiscard]] WallTime time_of(unsigned trigger) const { return triggers_.at(trigger); }
  [[nodiscard]] Duration interval() const;

  std::vector<Module> modules;
  std::uint64_t next_id = 21'000'000'000;
  double slowness = 1;  // Of the rate.
  bool is_on = true;

 private:
  void tick();
  void take(unsigned module, std::uint64_t id);

  World& world_;
  DetectorConfig detector_;
  Options options_;
  Duration pause_{};
  std::vector<WallTime> triggers_;
};

}  // namespace trainline::sim
