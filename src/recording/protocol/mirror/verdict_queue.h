#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/mirror/catalog_mirror.h"
#include "protocol/mirror/closed_trains.h"

namespace trainline {

// Verdicts on stored trains, until the catalog has them. A builder also gives a verdict that is
// slow to get there to a front-end, which has a queue too. That helps if only the builder is cut
// off from the control nodes, and keeps the train's results if the builder dies. Only one batch of
// repeats is under way at a time, however long the queue is.
class VerdictQueue {
 public:
  // `frontends` is 0 for a front-end's own.
  VerdictQueue(Host& host, CatalogMirror& mirror, unsigned frontends)
      : host_(host), mirror_(mirror), frontends_(frontends) {}

  void add(TrainKey train, Verdict verdict, const TrainTimes& times = {});
  // Likewise, for one that has just been proposed.
  void keep(TrainKey train, Verdict verdict, const TrainTimes& times);
  // The train has a verdict, or is to be built again.
  void remove(TrainKey train);
  void remove_closed(CatalogChange change);
  void remove_closed(const Decide& by);
  // Those that the catalog would refuse because the tuning has changed.
  void remove_out_of_tune();
  void on_tick();

  // Those that were added since the last call, and are still waiting. They last until the queue
  // changes.
  std::vector<std::pair<TrainKey, const Verdict*>> take_news();
  // Calls `visit` with each train and its verdict, which it may change.
  template <class Visit>
  void for_each(Visit&& visit) {
    for (auto& [train, waiting] : waiting_) visit(train, waiting.verdict);
  }
  void report(std::vector<TrainSpan>& spans) const;

  [[nodiscard]] bool contains(TrainKey train) const { return waiting_.contains(train); }
  [[nodiscard]] std::size_t size() const { return waiting_.size(); }
  // How long the oldest has waited.
  [[nodiscard]] Duration waited() const;

 private:
  struct Waiting {
    Verdict verdict;
    TrainTimes times;
    Instant since;
  };

  // The first of these trains' verdicts that are slow, as far as one message holds them.
  [[nodiscard]] Propose batch_of(auto&& trains, std::size_t most) const;
  [[nodiscard]] std::optional<NodeId> next_frontend() const;
  // False if the batch is empty.
  bool share(NodeId frontend, const Propose& batch);

  Host& host_;
  CatalogMirror& mirror_;
  unsigned frontends_;
  std::map<TrainKey, Waiting> waiting_;
  std::vector<TrainKey> news_;
  std::set<TrainKey> unshared_;  // No front-end has been given these.
  Instant repeated_{};
  Instant moved_at_ = host_.now();        // Or was empty, or out of touch with the control nodes.
  std::optional<TrainKey> end_of_batch_;  // The last that was repeated then.
  unsigned repeats_ = 0;
  std::size_t removed_ = 0;  // Since the last repeat.
};

}  // namespace trainline
