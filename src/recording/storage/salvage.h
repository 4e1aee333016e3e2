#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "storage/piece_store.h"
#include "storage/rebuilder.h"

namespace trainline {

// Completes a train that is on storage only in part, because its builder died or a storage node did
// not come back from an outage. Such a train has no verdict, and enough pieces to be read.
//
// The coordinator tells this node which pieces to add. It keeps doing so until the train would
// survive the loss of any node, and then calls it saved.
class Salvage {
 public:
  // `stored` is told of each piece that has been written.
  using Wanted = std::function<bool(const PieceKey&)>;
  using Stored = std::function<void(const PieceKey&)>;

  Salvage(Host& host, RangeReader& reader, Rebuilder& rebuilder, PieceStore& store, Wanted wanted,
          Stored stored)
      : host_(host),
        reader_(reader),
        rebuilder_(rebuilder),
        store_(store),
        wanted_(std::move(wanted)),
        stored_(std::move(stored)) {}

  // True if the message was for the salvage.
  bool on_message(NodeId from, const Message& message);
  [[nodiscard]] bool is_at_work_on(const PieceKey& key) const {
    return under_way_.contains({key.range.run, key.train});
  }

 private:
  void start_waiting();
  void obtain(const SalvageRequest& request);
  void rebuild_unknown(const SalvageRequest& request);
  void keep(TrainKey train, const RangeReader::Pieces& pieces);

  Host& host_;
  RangeReader& reader_;
  Rebuilder& rebuilder_;
  PieceStore& store_;
  Wanted wanted_;
  Stored stored_;
  std::map<TrainKey, SalvageRequest> waiting_;  // The latest request for each train.
  std::deque<TrainKey> turns_;                  // Those trains, in the order of their first.
  bool is_starting_ = false;
  std::multiset<TrainKey> under_way_;  // Once for each rebuild or write.
  std::size_t trains_in_memory_ = 0;
};

}  // namespace trainline
