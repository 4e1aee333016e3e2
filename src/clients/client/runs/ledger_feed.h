#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <variant>

#include "client/runs/ledger_pages.h"

namespace trainline {

using LedgerSink = std::function<void(const RunSettings&, std::span<const LedgerRow>)>;

// The step that gives each row of a run's ledger to a sink, once: those so far in train order, and
// with `follow` the rest in the order of decision. It needs a synced session.
class LedgerFeed {
 public:
  LedgerFeed(Session& session, RunId run, bool follow, LedgerSink sink)
      : session_(session), run_(run), follow_(follow), sink_(std::move(sink)) {}

  bool operator()();

 private:
  // All verdicts that the run had at one moment, wherever they are kept by the time they are read.
  struct Backlog {
    std::unique_ptr<const Run> then;
    bool in_order_of_decision = false;
  };

  void begin();
  void queue_backlog(bool in_order_of_decision);
  bool deliver(const Backlog& backlog);
  void deliver(LedgerRows rows);
  bool is_new(TrainId train);

  Session& session_;
  RunId run_;
  bool follow_;
  LedgerSink sink_;

  bool begun_ = false;
  std::deque<std::variant<Backlog, LedgerBlock>> queue_;
  std::optional<LedgerPages> pages_;  // Of the backlog at the queue's front.
  TrainId oldest_unshown_{};
  std::set<TrainId> shown_;  // Those after `oldest_unshown_`.
};

}  // namespace trainline
