#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/range_reader.h"

namespace trainline {

// Rebuilds pieces from parity, for this node and for others. A rebuild reads the whole train, so a
// node that did all its own would take in several times what it stores. The nodes that have the
// train take turns instead, and pass on only the result.
class Rebuilder {
 public:
  using Done = std::function<void(std::optional<RangeReader::Pieces>)>;

  // It holds `memory_limit` bytes at most, or else one train.
  Rebuilder(Host& host, RangeReader& reader, std::uint64_t memory_limit)
      : host_(host), reader_(reader), memory_limit_(memory_limit) {}

  // As RangeReader::gather: it copies the parts, or has them rebuilt, or else rebuilds them.
  void obtain(const std::shared_ptr<Survey>& survey, const Verdict& verdict,
              const std::vector<Part>& wanted, const Done& done);

  // A piece that was rebuilt for another node. Only one node needs it, so it is then forgotten.
  std::optional<Piece> take(const PieceKey& key);

  // True if the message was for the rebuilder.
  bool on_message(NodeId from, const Message& message);
  void on_link(NodeId peer, bool up);
  void on_tick();
  [[nodiscard]] bool is_idle() const { return jobs_.empty(); }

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
  };
  struct Ready {
    Piece piece;
    Instant made;
  };

  void delegate(const std::shared_ptr<Survey>& survey, const Verdict& verdict,
                const std::vector<Part>& wanted, const Done& done);
  void accept(std::shared_ptr<Survey> survey, const Verdict& verdict, Order order);
  void start_jobs();
  void finish(std::list<Job>::iterator place, const std::optional<RangeReader::Pieces>& pieces);
  // False if a part is not ready.
  bool deliver(const Order& order, RangeKey range, const Verdict& verdict);
  void fail(const Order& order);
  void drop_oldest();

  Host& host_;
  RangeReader& reader_;
  std::uint64_t memory_limit_;
  std::list<Job> jobs_;  // Past its capacity, an order fails.
  std::uint64_t working_bytes_ = 0;
  // A train's other missing modules wait here too, as whoever gets them is seldom far behind.
  std::map<PieceKey, Ready> ready_;
  std::uint64_t ready_bytes_ = 0;
  Instant reassured_{};
};

}  // namespace trainline
