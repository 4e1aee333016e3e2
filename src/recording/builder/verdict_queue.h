#pragma once

#include <map>
#include <vector>

#include "protocol/catalog_mirror.h"

namespace trainline {

// The verdicts on the trains that this builder has stored, until the catalog has them. A verdict
// that is slow to get there is also sent by way of a front-end, in case only this builder is cut
// off from the control nodes. What is sent each second does not grow with the queue's length.
class VerdictQueue {
 public:
  VerdictQueue(Host& host, CatalogMirror& mirror, unsigned frontends)
      : host_(host), mirror_(mirror), frontends_(frontends) {}

  void add(TrainKey train, Verdict verdict);
  // The train has a verdict, or is to be built again.
  void remove(TrainKey train);
  void remove_closed();
  void on_tick();

  // Those that were added since the last call, and are still waiting.
  std::vector<std::pair<TrainKey, ModuleSet>> take_news();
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
    Instant since;
  };

  Host& host_;
  CatalogMirror& mirror_;
  unsigned frontends_;
  std::map<TrainKey, Waiting> waiting_;
  std::vector<TrainKey> news_;
  Instant repeated_{};
  unsigned repeats_ = 0;
  std::size_t removed_ = 0;  // Since the last repeat.
};

}  // namespace trainline
