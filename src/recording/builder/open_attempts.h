#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "builder/attempt.h"
#include "protocol/agenda.h"
#include "protocol/ranked_set.h"

namespace trainline {

// A builder's attempts, with the sums, indexes and deadlines that spare it from walking them. A
// long stall of storage opens thousands.
//
// An attempt is tended when something has happened to it, when one of its timeouts has come, and
// when a peer that it waits for has failed or returned. Attempts that wait for the same thing also
// form a *line*. Only its head can move, so that is watched all the time.
class OpenAttempts {
 public:
  // Where the indexes have an attempt.
  struct Listing {
    enum class Line : std::uint8_t { none, assembling, storing, overdue };
    Line line = Line::none;
    std::int64_t backlog = 0;  // In millionths of a train, so that sums do not drift.
    std::int64_t unstored = 0;
    std::uint64_t reserved = 0;
    bool is_spare = false;
    bool blocks = false;
    ModuleSet awaited;
    std::optional<unsigned> last_awaited;
  };
  struct Open {
    Attempt attempt;
    std::uint64_t memory = 0;  // That it needs until it is stored, if it keeps all frames.
    Listing listing;
    bool has_changed = false;
  };
  struct Load {
    double backlog = 0;  // These two are as in Quote.
    double unstored = 0;
    std::uint64_t reserved = 0;
    std::uint64_t spare = 0;  // Of that, what copies would give up.
    bool is_blocked = false;  // An attempt that should be storing is overdue.
    std::size_t assembling = 0;
    std::size_t storing = 0;  // They have been taken in, and wait to be stored.
  };
  using Tend = std::function<void(TrainKey)>;

  explicit OpenAttempts(const Config& config);

  // How long the front-ends can keep a fragment.
  void note_keep(Duration keep) { keep_ = keep; }
  [[nodiscard]] Duration keep() const { return keep_; }
  Attempt& add(TrainKey train, Attempt attempt, std::uint64_t memory);
  void erase(TrainKey train);
  // Null if there is none. The caller may change it, until its next call of another method.
  Attempt* change(TrainKey train);
  [[nodiscard]] const std::map<TrainKey, Open>& all() const { return all_; }
  // Of the attempt that made the piece, or else of one that might have.
  [[nodiscard]] TrainKey key_of(const PieceKey& piece) const;
  // In all of their blocks.
  [[nodiscard]] std::size_t trains() const { return trains_; }
  [[nodiscard]] std::size_t assembling_trains() const;  // It visits every attempt.

  [[nodiscard]] Load load();
  // Those that have yet to get this module or to do without it.
  [[nodiscard]] std::vector<TrainKey> awaiting(unsigned module);
  // The modules for which there are any.
  [[nodiscard]] ModuleSet awaited();
  // The memory of the trains that wait for only one module, by that module.
  [[nodiscard]] const std::map<unsigned, std::uint64_t>& held_up();
  [[nodiscard]] std::optional<TrainKey> newest_spare();
  // The heads of all lines.
  [[nodiscard]] std::set<TrainKey> heads();
  void report(std::vector<TrainSpan>& spans) const;

  // Calls `tend`, which may erase its attempt, for those that are due.
  void tend_due(Instant now, const Tend& tend);
  void make_due(TrainKey train) { timeouts_.plan_at_once(train); }
  void make_all_due();
  std::vector<TrainKey> take_claims_due(Instant now);
  // By module. `train_s` is how long the builder needs to take in a train.
  std::vector<Claim> renew_claims(TrainKey train, double train_s);

 private:
  [[nodiscard]] double backlog_through(TrainKey train);
  [[nodiscard]] bool is_queued(TrainKey train);
  void catch_up();
  void list(TrainKey train, Open& open, const Listing& listing);
  void count(const Listing& listing, int sign);
  void tend_while_they_leave(Listing::Line line, bool from_head, const Tend& tend);
  [[nodiscard]] RankedSet<TrainKey>& trains_in(Listing::Line line) { return lines_[line]; }

  Duration keep_;
  std::map<TrainKey, Open> all_;
  std::vector<TrainKey> changed_;  // Since they were listed. Some may be gone.
  Agenda<TrainKey> timeouts_;
  Agenda<TrainKey> claims_;
  std::uint64_t step_;
  std::size_t trains_ = 0;

  std::map<Listing::Line, RankedSet<TrainKey>> lines_;
  RankedSet<PullKey> pulling_;  // Those with a backlog.
  std::set<std::pair<unsigned, TrainKey>> awaiting_;
  std::set<TrainKey> spares_;
  std::map<unsigned, std::uint64_t> held_up_;
  std::int64_t backlog_ = 0;
  std::int64_t unstored_ = 0;
  std::uint64_t reserved_ = 0;
  std::uint64_t spare_ = 0;
  int blocking_ = 0;
};

}  // namespace trainline
