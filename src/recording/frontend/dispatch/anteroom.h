#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "frontend/dispatch/fragment.h"
#include "protocol/indexed_map.h"
#include "protocol/mirror/closed_trains.h"
#include "protocol/stretches.h"

namespace trainline {

// Where a pressed buffer keeps the small fragments that nobody has asked for, and remembers those
// that it has shed from here. They are in no index and have no deadline. In an overload most are
// shed, and that must cost far less than saving them.
class Anteroom {
 public:
  using Entry = SharedTrain;

  explicit Anteroom(std::uint64_t step) : step_(step), order_(step), shed_(step) {}

  void add(TrainKey train, Entry entry);
  std::optional<Entry> take(TrainKey train);
  void note_shed(TrainKey train, Reason reason);
  // Forgets that the train was shed, and returns why it was.
  std::optional<Reason> take_shed(TrainKey train);

  [[nodiscard]] bool knows(TrainKey train) const;
  [[nodiscard]] std::optional<TrainKey> oldest() const;
  [[nodiscard]] std::optional<TrainKey> newest() const;
  [[nodiscard]] Instant since(TrainKey train) const { return entries_.at(train)->since; }
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

  // These two are of both the waiting and the shed.
  [[nodiscard]] std::vector<TrainSpan> spans() const;
  [[nodiscard]] std::vector<TrainKey> closed(const Catalog& catalog, CatalogChange change) const;

 private:
  std::uint64_t step_;
  HashMap<TrainKey, Entry> entries_;
  Stretches<Reason> order_;  // Of the entries. They have no reason.
  Stretches<Reason> shed_;
  std::size_t bytes_ = 0;
  TrainId greatest_{};  // That has been here.
};

}  // namespace trainline
