#pragma once

#include <functional>
#include <set>

#include "storage/piece_store.h"
#include "storage/rebuilder.h"

namespace trainline {

// Finishes the work of a builder that died after its train's modules were stored, but before the
// parity was. The coordinator says which parts this node should add. It repeats itself until the
// train would survive the loss of any node, and then calls it saved.
class Salvage {
 public:
  // `stored` is told of each piece that has been written.
  using Wanted = std::function<bool(const PieceKey&)>;
  using Stored = std::function<void(const PieceKey&)>;

  Salvage(Rebuilder& rebuilder, PieceStore& store, Wanted wanted, Stored stored)
      : rebuilder_(rebuilder),
        store_(store),
        wanted_(std::move(wanted)),
        stored_(std::move(stored)) {}

  // True if the message was for the salvage.
  bool on_message(NodeId from, const Message& message);

 private:
  void keep(TrainKey train, const RangeReader::Pieces& pieces);

  Rebuilder& rebuilder_;
  PieceStore& store_;
  Wanted wanted_;
  Stored stored_;
  std::multiset<TrainKey> under_way_;  // Once for each rebuild or write.
};

}  // namespace trainline
