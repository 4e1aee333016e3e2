#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "catalog/layout.h"
#include "protocol/node.h"

namespace trainline {

// What the storage nodes hold of one range.
struct Survey {
  RangeKey range;
  StorageSet answered;
  StorageSet silent;  // Asked, but not heard from in time.
  StorageSet failed;  // Answered only that they could not look.
  std::map<PieceKey, Holding> pieces;
  std::map<unsigned, std::vector<std::string>> problems;  // By node.
  StorageSet withholding;  // Lacks a disk, or listed a piece which then did not come.

  // The copies of this verdict's attempt, leaving out those whose checksum is not the verdict's.
  [[nodiscard]] Copies copies_of(const Verdict& verdict) const;
};

class Surveyor {
 public:
  using Done = std::function<void(std::shared_ptr<Survey>)>;
  using Suffices = std::function<bool(const Survey&)>;

  // How often a node that is still at work on an answer says so.
  static constexpr Duration kReassureEvery = 400ms;

  explicit Surveyor(Host& host) : host_(host) {}

  // Ends when each of `nodes` has answered, lost its link, or stayed silent for `patience`.
  // It waits longer for a node with a slow disk, unless what the others have said `suffices`.
  // The next surveys then do not wait for that node at all, on the same condition.
  void survey(RangeKey range, StorageSet nodes, bool audit, Duration patience, Done done,
              Suffices suffices = {});

  // Likewise, for what one node rebuilds on request.
  void order(unsigned node, RebuildRequest request, Duration patience, Done done);

  bool on_message(NodeId from, const Message& message);
  void on_link(NodeId peer, bool up);
  void on_tick();

 private:
  struct Pending {
    Duration patience;
    Done done;
    Suffices suffices;
    std::shared_ptr<Survey> survey;
    Instant began{};
    std::map<unsigned, Instant> waiting;  // By node: when it was last heard.
  };
  template <class Request>
  void ask(StorageSet nodes, Request request, Pending pending);
  void do_without_slow_nodes(Pending& pending, Instant now);
  void finish_answered();

  Host& host_;
  std::map<std::uint64_t, Pending> pending_;
  std::map<unsigned, Instant> slow_until_;  // By node.
};

}  // namespace trainline
