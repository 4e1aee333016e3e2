#pragma once

#include <map>
#include <vector>

#include "catalog/catalog.h"
#include "protocol/node.h"

namespace trainline {

// Saved trains that may still be dealt. The catalog lets go of a verdict too early for that.
struct RecentVerdict {
  Verdict verdict;
  Instant came;
  std::vector<BlockSpan> worth;  // Its trains that have a module in step. They are dealt together.
};
using RecentVerdicts = std::map<TrainKey, RecentVerdict>;  // By the first of those, with no count.

// One group of workers, as a control node sees it. As their dealer, it settles each train of each
// run once: a worker takes it, or it counts as skipped. A taken train has reached its worker's
// program, or is with a worker that is being heard, or counts as unconfirmed.
class StreamGroup {
 public:
  StreamGroup(Host& host, const Catalog& catalog, const RecentVerdicts& recent)
      : host_(host), catalog_(catalog), recent_(recent) {}

  void note(std::uint32_t worker, const StreamWish& wish);
  void remove(std::uint32_t worker) { workers_.erase(worker); }
  // Does what the dealer has to, and tells the workers.
  void deal();
  void stand_down() { duty_ = Duty::follows; }

  [[nodiscard]] bool empty() const { return workers_.empty(); }
  [[nodiscard]] Duration max_lag() const;

 private:
  enum class Duty : std::uint8_t { follows, canvasses, deals };
  struct Worker {
    StreamWish wish;
    WallTime joined;
    Instant heard;
    WallTime heard_by_wall;  // This clock goes on while the node is paused.
    Instant asked;           // When its turn began.
    bool is_owed_news = true;
  };

  [[nodiscard]] bool is_awake(const Worker& worker) const;
  void take_office();
  void begin();
  void review_hands();
  void note_confirmation(GroupState::Hand& hand, bool is_silent);
  void take_back(const GroupState::Hand& hand, TrainKey trains);
  void review_trains();
  // False if the train has to wait, for its verdict or for a worker.
  bool settle_at_once(TrainKey train, const Run& run);
  [[nodiscard]] const RecentVerdict* recent_with(TrainKey train) const;
  void hand_out(TrainKey train, const Run& run);
  [[nodiscard]] bool is_waiting(std::uint32_t id, const Worker& worker) const;
  [[nodiscard]] bool anyone_waits() const;
  void count_skip(std::uint64_t trains = 1);
  void tell_workers(bool all);

  Host& host_;
  const Catalog& catalog_;
  const RecentVerdicts& recent_;
  Instant known_since_ = host_.now();
  std::map<std::uint32_t, Worker> workers_;
  Duty duty_ = Duty::follows;
  DealerTerm term_;
  Instant term_began_{};
  GroupState state_;
  // The last train and the step of each run that it has yet to get through, in case that is
  // deleted.
  std::map<RunId, std::pair<TrainId, std::uint64_t>> ends_;
};

}  // namespace trainline
