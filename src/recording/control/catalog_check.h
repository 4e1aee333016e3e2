#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/catalog_keeper.h"
#include "control/hall_view.h"
#include "control/rival_logs.h"

namespace trainline {

// Makes sure that the log has not forgotten anything before its catalog is served.
//
// etcd cannot tell that its disks are old or empty. So every node says in its reports how far it
// has seen the catalog get. A control node that starts, or has been out of touch, serves the log
// once another, which is serving, has read the same log, or else once enough storage nodes have
// reported. If any node has seen more, its copy is first restored into the log. Of two logs that
// work at once, only one is served (rival_logs.h).
class CatalogCheck {
 public:
  CatalogCheck(Host& host, const Config& config, const HallView& view, CatalogKeeper& keeper)
      : host_(host), config_(config), view_(view), keeper_(keeper) {}

  // True if the message was for it.
  bool on_message(NodeId from, const Message& message, const Bytes& payload);
  void on_command(const Command& command);
  void on_tick();

  // Why the catalog is not served although the log works. Empty otherwise.
  [[nodiscard]] const std::string& hindrance() const { return hindrance_; }

 private:
  using Witnesses = std::map<NodeId, CatalogPosition>;
  // A witness or a rival is ahead, perhaps only because this node is slow to read the log.
  struct Doubt {
    Stamp stamp;
    Instant since;
    std::uint64_t barrier = 0;
    bool proven = false;  // The log has been read to its end since then.
  };
  struct Order {
    NodeId client;
    std::uint64_t request = 0;
    Instant received;
  };

  [[nodiscard]] Witnesses witnesses() const;
  [[nodiscard]] std::optional<HallId> rightful_hall(const Witnesses& all) const;
  [[nodiscard]] std::optional<NodeId> furthest_ahead(const Witnesses& all, HallId hall) const;
  [[nodiscard]] std::vector<Stamp> marks_ahead(const Witnesses& all) const;
  [[nodiscard]] std::string lack_of_witnesses(const Witnesses& all, HallId hall, bool lost) const;
  // See Confirm for these two.
  [[nodiscard]] std::uint32_t run_number_gap(const Witnesses& all, HallId hall) const;
  [[nodiscard]] WallTime restarted_at() const;
  [[nodiscard]] const FolderState& folder_of(NodeId node) const {
    return view_.peer(node).report.folder;
  }
  [[nodiscard]] RunId highest_folder(const Witnesses& all, HallId hall) const;
  [[nodiscard]] bool is_served_by_another() const;
  [[nodiscard]] bool is_ordered() const { return !orders_.empty(); }

  // Each returns what stands in the way of serving.
  std::string examine(const Witnesses& all);
  std::string watch(const Witnesses& all);
  [[nodiscard]] std::string await_rivals() const;

  void restore_from(NodeId witness);
  void propose(std::vector<Command> commands);
  void answer_orders();

  Host& host_;
  const Config& config_;
  const HallView& view_;
  CatalogKeeper& keeper_;
  std::string hindrance_;
  std::optional<Instant> began_;  // Since when the log has been working.
  std::optional<Doubt> doubt_;
  std::string snapshot_;  // A witness's, while it is being restored.
  Digest digest_;
  std::optional<CatalogPosition> restoring_;
  std::size_t proposed_offset_ = 0;
  Instant asked_{};
  Instant proposed_{};
  std::vector<Order> orders_;  // From `trainline recover`.
  bool is_settled_ = false;    // Nothing is left that an order could do.
};

}  // namespace trainline
