#pragma once

#include <array>
#include <cstdint>
#include <deque>

#include "base/time.h"
#include "sources/burst.h"

namespace trainline {

// The frames that a module was sending while this machine dropped packets.
//
// A socket tells only that it dropped some between two packets that it kept, so these are the
// frames from the one to the other. They go by number, because trains are not closed as they come.
class OwnDrops {
 public:
  void note_packet(unsigned port, std::uint64_t frame);
  // Since the port's last packet.
  void note_drops(unsigned port, Instant now);
  // Since a packet of this frame.
  void note_drops_from(std::uint64_t frame, unsigned port, Instant now);

  [[nodiscard]] bool hit(BurstExtent frames) const;
  // A module's counter can be set back, so old numbers must not be kept for ever.
  void forget_before(Instant time);

 private:
  struct Stretch {
    BurstExtent frames;  // They have no end until the port's next packet has come.
    unsigned port = 0;
    Instant noted;
  };
  struct Port {
    std::uint64_t frame = 0;  // Of its last packet.
    bool is_dropping = false;
  };

  std::array<Port, 2> ports_;
  std::deque<Stretch> stretches_;  // Oldest first.
};

}  // namespace trainline
