#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "catalog/catalog.h"
#include "protocol/survey/range_reader.h"

namespace trainline {

// Rebuilds pieces from parity, for this node and for others. A rebuild reads the whole train, so a
// node that did all its own would take in several times what it stores. The nodes that have the
// train take turns instead, and pass on only the result. Small, fast trains cost round trips rather
// than bytes, so a node gathers those itself, many at once.
class Rebuilder {
 public:
  using Done = std::function<void(std::optional<RangeReader::Pieces>)>;
  using IsNeeded = std::function<bool()>;

  // It holds `memory_limit` bytes at most, or else one train.
  Rebuilder(Host& host, const Catalog& catalog, RangeReader& reader, std::uint64_t memory_limit)
      : host_(host), catalog_(catalog), reader_(reader), memory_limit_(memory_limit) {}

  // As RangeReader::gather: it copies the parts, or has them rebuilt, or else rebuilds them.
  // No rebuild begins once `is_needed` says no.
  void obtain(
      const std::shared_ptr<Survey>& survey, const Verdict& verdict,
      const std::vector<Part>& wanted, const Done& done,
      const IsNeeded& is_needed = [] { return true; });

  // How many trains a pass should have under way while no beam is on.
  [[nodiscard]] unsigned most_trains(RangeKey range) const;
  // And beside the beam. Each waits for gaps at several ports, so one at a time leaves those idle.
  // But a run's first seal may queue behind them. So they are no more than have lately been
  // obtained in a few seconds, unless there are so many nodes that each has a helper to itself.
  [[nodiscard]] unsigned trains_beside_beam(RangeKey range) const;

  // A piece that was rebuilt for another node. Only one node needs it, so it is then forgotten.
  std::optional<Piece> take(const PieceKey& key);

  // True if the message was for the rebuilder.
  bool on_message(NodeId from, const Message& message);
  void on_link(NodeId peer, bool up);
  void on_tick();
  // Fails the rebuilds whose ranges have been placed anew. Beside the beam, they would take the
  // little that the link can spare from the pieces that the new placement needs.
  void drop_outdated();
  [[nodiscard]] bool is_idle() const { return jobs_.empty() && bundles_.empty(); }

 private:
  struct Order {
    NodeId from;
    std::uint64_t token = 0;  // Another node's.
    std::vector<Part> wanted;
    Done done;  // This node's.
  };
  struct Job {
    std::shared_ptr<Survey> survey;
    Verdict verdict;
    std::vector<Part> parts;
    std::vector<Order> orders;
    Instant queued;
    bool started = false;
    std::uint64_t placement = 0;  // Its version when the job came, or 0 if there was none.
  };
  struct Ready {
    Piece piece;
    Instant made;
  };

  struct Bundle {
    std::vector<std::function<void()>> waiting;
    std::size_t under_way = 0;
    unsigned size = 0;  // The most that should wait.
  };

  // How many of the range's trains travel together. 0 if each goes alone.
  [[nodiscard]] unsigned bundle_size(RangeKey range, const Verdict& verdict) const;
  [[nodiscard]] unsigned helpers_for(RangeKey range) const;
  void send_bundles();
  void delegate(const std::shared_ptr<Survey>& survey, const Verdict& verdict,
                const std::vector<Part>& wanted, const Done& done, const IsNeeded& is_needed);
  void accept(std::shared_ptr<Survey> survey, const Verdict& verdict, Order order);
  [[nodiscard]] std::uint64_t placement_of(RangeKey range) const;
  void start_jobs();
  void finish(std::list<Job>::iterator place, const std::optional<RangeReader::Pieces>& pieces);
  // False if a part is not ready.
  bool deliver(const Order& order, RangeKey range, const Verdict& verdict);
  void fail(const Order& order);
  void drop_oldest();

  Host& host_;
  const Catalog& catalog_;
  RangeReader& reader_;
  std::uint64_t memory_limit_;
  std::list<Job> jobs_;  // Past its capacity, an order fails.
  std::uint64_t working_bytes_ = 0;
  // A train's other missing parts wait here too, as whoever gets them is seldom far behind.
  std::map<PieceKey, Ready> ready_;
  std::uint64_t ready_bytes_ = 0;
  std::deque<Instant> obtained_at_;  // The last few, oldest first.
  std::map<RangeKey, Bundle> bundles_;
  Instant reassured_{};
};

}  // namespace trainline
