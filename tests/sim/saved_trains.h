#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/messages.h"
#include "sim/archive.h"
#include "sim/disk.h"
#include "sim/world.h"

namespace trainline::sim {

// The invariant that no combination of faults excuses. Once any log has called a train saved, a
// client may have been told so. From then on a node removes its bytes only if its run has been
// deleted, under a keep promise, or if they were ordered freed and the archive has the whole train.
// This never asks what the catalog says now, and forgets nothing when the catalog does.
class SavedTrains {
 public:
  SavedTrains(World& world, const std::deque<Disk>& disks) : world_(world), disks_(disks) {}

  Archive archive;

  void on_saved(const Run& run, const Verdict& verdict);
  void on_deleted(RunUid run);
  // The catalog need no longer call its trains saved. Their pieces must stay all the same.
  void on_given_up(RunUid run) { given_up_.insert(run); }
  void on_freed(RangeKey range) { freed_.insert(range); }
  [[nodiscard]] bool is_freed(RangeKey range, const Verdict& verdict) const {
    return freed_.contains(range) && archive.has(range, verdict);
  }
  [[nodiscard]] bool was_freed(RangeKey range) const { return freed_.contains(range); }
  void on_sent(NodeId from, NodeId to, const Message& message);
  // The node has removed these pieces, which were intact.
  void on_removed(unsigned node, const std::vector<PieceKey>& pieces);

  // For a hall at rest. Names a saved train of which `now` gives fewer modules, or else is empty.
  [[nodiscard]] std::string disowned(const std::function<ModuleSet(TrainKey)>& now) const;

 private:
  struct Saved {
    RunUid run{};
    Verdict verdict;
    std::uint64_t step = 1;
  };

  [[nodiscard]] bool exists_anywhere(const PieceKey& key) const;
  [[nodiscard]] bool is_promised(unsigned node, const PieceKey& key) const;
  [[nodiscard]] bool is_destroyed_by(const std::vector<PieceKey>& removed, RangeKey range,
                                     const Verdict& verdict) const;

  World& world_;
  const std::deque<Disk>& disks_;
  std::multimap<TrainKey, Saved> saved_;  // A second verdict may name another attempt.
  std::set<RunUid> deleted_;  // A catalog that has forgotten the order may save more of them.
  std::set<RunUid> given_up_;
  std::set<RangeKey> freed_;                                             // By any log.
  std::map<std::uint64_t, KeepRequest> requests_;                        // By token.
  std::multimap<std::pair<unsigned, RangeKey>, std::uint64_t> granted_;  // By the node that asked.
};

}  // namespace trainline::sim
