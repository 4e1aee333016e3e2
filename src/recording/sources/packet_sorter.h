#pragma once

#include <array>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "sources/burst.h"
#include "sources/burst_cutter.h"
#include "sources/own_drops.h"
#include "sources/source.h"

namespace trainline {

struct PacketCounts {
  std::uint64_t received = 0;
  std::uint64_t lost_on_wire = 0;
  std::uint64_t lost_here = 0;  // Missing while this machine was dropping packets.
  std::uint64_t repeated = 0;
  std::uint64_t late = 0;     // Their train had been given up.
  std::uint64_t foreign = 0;  // Short, malformed, or from another sender.
  std::uint64_t without_id = 0;
  std::uint64_t surplus = 0;  // Of frames or rows beyond those that a train has.
};

// Sorts one module's JUNGFRAU datagrams into trains. It copies no pixels, but notes where they lie.
class PacketSorter {
 public:
  struct Frame {
    std::vector<const std::byte*> packets;  // The pixels of each. Null if it has not come.
    std::uint8_t cell = 0;
    GainMode mode;
    std::uint64_t stamp = 0;
  };
  struct Train {
    TrainId id{};
    std::vector<Frame> frames;  // In order. Empty if it has a fault.
    std::optional<ReadoutFault> fault;
    Sighting sighting;  // But for the wall clock. It has no header if the train has a fault.
  };
  struct Run {
    TrainId first{};
    TrainId last{};
    unsigned frames = 0;
  };
  // Gets the trains in the order in which they were sent.
  using Sink = std::function<void(const Train&)>;

  PacketSorter(const DetectorConfig& detector, unsigned module, Sink sink);
  PacketSorter(const PacketSorter&) = delete;
  PacketSorter& operator=(const PacketSorter&) = delete;

  // `port` is 0 or 1. The datagram must stay where it is until its train has gone to the sink.
  void add(std::span<const std::byte> datagram, unsigned port, Instant arrived);
  // Every packet that came before `now` has been added. Gives up on trains that have gone quiet.
  void advance(Instant now);
  // This machine has dropped packets of this port since the last one that was added.
  void note_drops(unsigned port, Instant now) { drops_.note_drops(port, now); }
  // The datagrams that were added are gone.
  void forget_packets();
  // A run's trains must have its number of frames. Others may have fewer than the configuration
  // says, once the module's counter vouches for that. While a run is open, no other sender takes
  // the module's place.
  void set_runs(std::vector<Run> runs) { runs_ = std::move(runs); }

  [[nodiscard]] const PacketCounts& counts() const { return counts_; }
  // What has lately come in place of packets that belong to a train. Nothing if nothing has.
  [[nodiscard]] std::optional<ReadoutFault> unusable(Instant now) const;
  // When the oldest datagram came that it still refers to.
  [[nodiscard]] std::optional<Instant> open_since() const;

 private:
  struct Open {
    Burst burst;
    std::map<std::uint64_t, Frame> frames;  // By frame number.
  };
  // The last packet on a port that was not the module's.
  struct Stranger {
    UdpConfig::Sender sender;
    Instant heard;
  };
  // The last datagram that was of no use.
  struct Reject {
    std::size_t bytes = 0;
    jungfrau::Header header;
    Instant heard;
  };

  [[nodiscard]] bool counts_frames() const {
    return detector_.udp.train_id == UdpConfig::TrainIdType::frame_number;
  }
  bool lacks_timestamps(const jungfrau::Header& header);
  void count_gap(const Burst& before, const Burst& burst, Sighting& sighting);
  void sort(const BurstCutter::Packet& packet, const BurstCutter::Cut& cut);
  void close_ready(Instant now);
  void add_stranger(const jungfrau::Header& header, unsigned port, Instant now);
  void end_strangers_burst();
  [[nodiscard]] bool belongs(const Burst& burst, TrainId id, const jungfrau::Header& header,
                             Instant now) const;
  bool add_to_closed(TrainId id, const jungfrau::Header& header, unsigned port, Instant now);
  Open& open(TrainId id, const jungfrau::Header& header, unsigned port, Instant now);
  std::optional<unsigned> note(Burst& burst, const jungfrau::Header& header, unsigned port,
                               Instant now) const;
  [[nodiscard]] bool has_ended(const Burst& burst, Instant now) const;
  [[nodiscard]] bool is_ready(const Burst& burst, Instant now) const;
  [[nodiscard]] bool is_plausible(const Burst& burst) const;
  [[nodiscard]] std::optional<ReadoutFault> fault_of(const Burst& burst) const;
  [[nodiscard]] std::uint32_t packets_of(const Burst& burst) const;
  [[nodiscard]] std::optional<unsigned> length_in_run(TrainId id) const;
  bool follow_length(Burst& burst);
  void close(Open train);
  void follow_numbering(Open& train, std::uint32_t packet) const;

  const DetectorConfig detector_;
  const unsigned packets_per_port_;
  const Sink sink_;
  Cabling cabling_;
  BurstCutter cutter_;
  unsigned first_packet_ = 0;    // As in the last burst that was stored.
  std::list<Open> open_;         // Oldest first.
  std::deque<Burst> closed_;     // The last few, oldest first.
  Instant heard_{};              // The module's last packet that had an ID.
  Instant acquisition_began_{};  // The bursts from before then may have the same numbers.
  std::array<std::optional<Stranger>, 2> strangers_;
  std::optional<Burst> strangers_burst_;
  std::optional<Reject> reject_;
  std::optional<std::uint64_t> unstamped_from_;  // Every frame since this one has had the time 0.
  std::vector<Run> runs_;                        // Oldest first.
  unsigned length_;                              // The frames of a burst, as far as is known.
  OwnDrops drops_;
  PacketCounts counts_;
};

}  // namespace trainline
