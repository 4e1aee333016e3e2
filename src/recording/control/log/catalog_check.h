#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/log/catalog_keeper.h"
#include "control/log/recovery_orders.h"
#include "control/log/witnesses.h"

namespace trainline {

// Decides when the log's catalog may be served. etcd cannot tell that its disks are old or empty,
// or that a second cluster is at work, so the storage nodes' copies decide. With f for the number
// of them that the hall is to survive (quorum.h), the invariant is:
//
//   Every catalog that is served has all that was ever confirmed, as long as the absent, empty and
//   old storage nodes together number at most f, and lie within the floor.
//
// It rests on these rules, and on no clock:
// 1. A change is confirmed once f + 1 storage nodes have it on disk (copy_desk.h).
// 2. The catalog is served in epochs. A control node that starts, or has been out of touch, joins
//    the epoch of one that is serving the same log. Otherwise it must begin a later one.
// 3. An epoch begins only when all but f storage nodes, and more than half, have promised it. A
//    node that has promised copies nothing more of earlier epochs (storage/catalog_guard.h).
// 4. It begins with the catalog that has the latest epoch, and then the most changes, of all that
//    any node reports once it has promised. What others have beyond that was never confirmed, and
//    is dropped.
//
// Only an operator can overrule rule 3, by writing nodes off (recovery_orders.h).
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
  // A witness's catalog, which is further than the log's.
  struct Copy {
    Catalog catalog;
    std::string snapshot;
    Digest digest;
  };

  [[nodiscard]] const Catalog& furthest() const {
    return copy_ ? copy_->catalog : keeper_.catalog();
  }
  [[nodiscard]] bool is_served_by_another() const;
  // Returns what an operator must mend, if anything.
  std::string examine(const Witnesses& all, HallId hall, const Attendance& storage);
  [[nodiscard]] bool has_waited_for(const Attendance& storage) const;
  bool fetch_a_further_copy(const Witnesses& all, HallId hall);
  void on_copy(NodeId from, const Bytes& payload);
  std::string ask_for_promises(HallId hall, StorageSet nodes);
  void call_epoch(const Witnesses& all, HallId hall, std::optional<CatalogPosition> lacking = {});
  void begin_epoch(const Witnesses& all, HallId hall, const Attendance& storage,
                   const RecoverRequest* order);
  void watch(const Witnesses& all);
  void propose(std::vector<Command> commands);
  void forget_copies();

  Host& host_;
  const Config& config_;
  const HallView& view_;
  CatalogKeeper& keeper_;
  RecoveryOrders orders_{host_, config_};
  std::uint64_t order_while_served_ = 0;  // The last such. It makes the hall forget nothing.
  std::string hindrance_;
  Instant began_{};  // Since when the log has been working.
  // A witness was this far ahead at the last look, perhaps only as this node is slow to read.
  std::optional<CatalogPosition> doubt_;
  std::optional<Copy> copy_;
  PartReceiver parts_;
  std::map<NodeId, Stamp> astray_;  // Witnesses whose copies lack something of the furthest.
  Instant asked_{};
  Instant called_{};
  Instant promises_asked_{};
  Instant proposed_{};
  Instant watched_{};
};

}  // namespace trainline
