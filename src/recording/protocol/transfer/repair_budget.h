#pragma once

#include <cstddef>

#include "protocol/node.h"

namespace trainline {

// How many bytes of repair a port may take in beside the beam.
//
// Senders that have a turn share a port equally, so it is not enough that repair comes last in
// line. Nor do waiting builders show that the port is full, since each feeds many ports at once. So
// repair gets what the beam's bytes leave of the port's speed, less a margin. If that is nothing,
// it gets a small share, which shrinks as builders queue up. It gets that only if the gaps
// between trains have not given it as much.
class RepairBudget {
 public:
  struct Port {
    double bytes_per_s = 0;  // What it is known to carry.
    std::size_t most_saved = 0;
    unsigned builders_waiting = 0;
    bool beam_is_due = false;
  };

  void earn(Instant now, const Port& port);
  void note_beam(std::size_t bytes);
  void spend(std::size_t bytes);
  [[nodiscard]] bool has_some() const { return spare_ >= 0 || (share_ >= 0 && from_gaps_ <= 0); }

 private:
  Instant earned_at_{};
  double spare_ = 0;  // Two accounts of bytes. A grant is charged to both.
  double share_ = 0;
  double from_gaps_ = 0;  // What it has had between trains beyond its share, of late.
  bool beam_is_due_ = false;
};

}  // namespace trainline
