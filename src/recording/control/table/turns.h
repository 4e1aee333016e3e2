#pragma once

#include <array>
#include <optional>
#include <vector>

#include "control/table/pacing.h"

namespace trainline {

// Deals modules by turns, where whole modules would give some storage node more than it can take.
//
// With 56 modules on 54 nodes, two nodes have two modules. Here each has that only for a *stint*
// of about ten trains, and then hands one on. It works off its backlog while others have their
// turn. A stint's trains are consecutive, so they are sealed where they lie, as a file of their
// own. A node hands on the module that has had the fewest files, so that none of them needs many.
class Turns {
 public:
  // Nothing if `whole` strains no node, or if turns would hardly ease that.
  static std::optional<Turns> instead_of(const StorageTable& whole, const RunSettings& rule,
                                         const Allowances& rooms, const StorageSpeeds& speeds,
                                         bool are_many_slow = false);

  // The nodes that take turns.
  [[nodiscard]] StorageSet takers() const { return takers_in(nodes_); }

  // Of the busiest of them, over many stints.
  [[nodiscard]] double strain() const { return strain_; }

  // The first train after this one with which a stint may begin.
  [[nodiscard]] static TrainId next_stint(const Run& run, TrainId after);

  struct Trains {
    TrainId first{};
    TrainId
        unsent{};    // Pieces of earlier ones are on their way, and leave only unfit or slow nodes.
    TrainId last{};  // No stint is planned that begins after it.
  };
  // A table for each stint, to follow those that the run has before `trains.first`. Only their
  // modules, parity and first trains are set.
  [[nodiscard]] std::vector<StorageTable> plan(const Run& run, Trains trains) const;

 private:
  class Rota;

  Turns(const RunSettings& rule, const StorageSpeeds& speeds) : rule_(rule), speeds_(speeds) {}
  static std::optional<Turns> among(const RunSettings& rule, const Allowances& nodes,
                                    const StorageSpeeds& speeds);

  RunSettings rule_;
  StorageSpeeds speeds_;
  Allowances nodes_;
  unsigned rows_ = 0;
  double strain_ = 0;
  double bearable_ = 0;  // Up to this strain, no node is taken to get a backlog.
};

}  // namespace trainline
