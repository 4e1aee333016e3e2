#pragma once

#include <map>
#include <optional>
#include <set>

#include "catalog/keys.h"
#include "catalog/loss.h"
#include "protocol/node.h"

namespace trainline {

// How a loss beyond parity ends. A node that can neither find nor rebuild part of its share notes
// that in the catalog, and then seals and holds the rest. The invariants:
//
// - A node speaks only of its own share, and only if all nodes of the placement answer it. So one
//   that is cut off calls nothing lost, and two with different views do not undo each other's word.
// - No file is shown without a saved train, and no share is held without a piece, unless the
//   catalog has named that loss before.
// - A note permits no deletion, so a wrong one destroys nothing. No node promises to keep a piece
//   that it lacks, and only one that drains gives up any part of such a range.
// - The node goes on looking, and takes its note back once it has the pieces.
//
// This class decides when a finding is firm enough to be noted, and when to look again.
class LossWatch {
 public:
  // Nodes that cannot be read are waited for as long as `patience`, once for all ranges.
  LossWatch(Host& host, Duration patience) : host_(host), patience_(patience), born_(host.now()) {}

  void on_link(NodeId peer, bool up);

  // A pass has found this. True if it is time to note it.
  bool confirms(RangeKey range, const Loss& found);
  // A pass has ended without such a finding.
  void drop_suspicion(RangeKey range) { suspicions_.erase(range); }

  // After a pass that got through, with or without all of the share.
  void set_has_gaps(RangeKey range, bool has_gaps);
  // Ranges with gaps take turns, so looking again costs the same however many there are. All
  // are due when a node comes back.
  std::optional<RangeKey> next_to_recheck();

 private:
  struct Suspicion {
    Loss loss;
    Instant since;
  };
  struct Spell {
    Instant since;
    Instant last;
  };
  Instant unheard_since(unsigned node);

  Host& host_;
  Duration patience_;
  Instant born_;
  std::map<RangeKey, Suspicion> suspicions_;
  std::map<unsigned, Instant> unlinked_at_;
  std::map<unsigned, Spell> unreadable_;  // Nodes that are linked, but do not show all they have.
  std::set<RangeKey> with_gaps_;
  std::size_t due_at_once_ = 0;
  RangeKey rechecked_;
  Instant rechecked_at_{};
};

}  // namespace trainline
