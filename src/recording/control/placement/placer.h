#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/homes.h"
#include "control/hall_view.h"
#include "control/log/catalog_keeper.h"
#include "control/placement/absent_storage.h"
#include "control/placement/evening_out.h"
#include "control/placement/piece_finder.h"
#include "control/placement/worklist.h"
#include "control/runs/constants_reach.h"
#include "control/runs/readings_writer.h"
#include "control/table/storage_health.h"

namespace trainline {

// The coordinator's choice of storage nodes for each decided range. Pieces stay where they
// landed if they can (catalog/homes.h). A sealed range stays where it is until one of its nodes is
// gone. If that node is back before the others have rebuilt its share, the range returns to it. So
// a node that comes back, early or late, moves no data, unless the others are short of room for it
// (evening_out.h). A range is also placed anew if it falls short of its rule on the machines as
// they are now (Catalog::rule_for).
class Placer {
 public:
  Placer(Host& host, const Config& config, const HallView& view, const StorageHealth& health,
         CatalogKeeper& keeper, ReadingsWriter& readings, const AbsentStorage& absent)
      : host_(host),
        config_(config),
        view_(view),
        health_(health),
        keeper_(keeper),
        readings_(readings),
        absent_(absent) {}

  void on_command(const Command& command);
  void on_message(NodeId from, const Message& message) { finder_.on_message(from, message); }
  void on_link(NodeId peer, bool up) { finder_.on_link(peer, up); }
  // Call only on the coordinator.
  void on_tick();
  // Says what a run is waiting for, if its files take long to be sealed, and which runs would not
  // survive a machine although they should.
  void describe(nlohmann::json& status, std::vector<std::string>& warnings) const;
  [[nodiscard]] bool has_news() const { return changed_; }

 private:
  struct Storages {
    StorageSet working;
    StorageSet expected;  // Working, or not for so short a time that they are waited for.
    StorageSet dead;      // Or no longer in the hall.
    StorageSet lost;      // Dead for so long that nothing waits for them.
    StorageSet leaving;   // Draining, and not needed.
    StorageSet away;      // Stopped on purpose, and expected back. They may also be `dead`.
    StorageSet blocked;
    StorageSet full;
    StorageSet choked;  // Full, and so unable to get pieces or to seal.
    StorageSet slow;
    StorageSet sound;     // Working, and neither stalled nor blocked of late.
    Imbalance imbalance;  // None while any node is unwell, since repair comes first.
  };
  struct Scan {
    Storages storages;
    std::size_t moving = 0;
    std::size_t hopeless = 0;  // These move too, but only until their losses are recorded.
    std::vector<Command> commands;
    RangeKey ruled;  // The range that was last looked at, and its rule.
    RunSettings rule;
  };
  [[nodiscard]] Storages classify();
  [[nodiscard]] bool is_hopeless(RangeKey range, const Storages& storages) const;
  std::size_t& tally_for(RangeKey range, Scan& scan) const;
  void spot_degraded(const Storages& storages);
  void move_settled(Scan& scan);
  void rescue_constants(Scan& scan);
  void consider(RangeKey range, Scan& scan);
  [[nodiscard]] std::optional<Place> next_place(RangeKey range, const Run& run,
                                                const RunSettings& rule, const Placement& placement,
                                                Storages storages);
  [[nodiscard]] static std::optional<Place> return_to_former(RangeKey range,
                                                             const Placement& placement,
                                                             const Storages& storages);
  [[nodiscard]] Offers offers_of(const Run& run, StorageSet nodes, const Storages& storages) const;
  [[nodiscard]] Place place_on(RangeKey range, const Run& run, StorageSet nodes,
                               const Storages& storages) const;
  [[nodiscard]] std::optional<Place> add_spares(RangeKey range, const Run& run,
                                                const RunSettings& rule,
                                                const Storages& storages) const;
  [[nodiscard]] std::optional<Place> give_up_spares(RangeKey range, const Run& run,
                                                    const Placement& placement,
                                                    const Storages& storages);
  [[nodiscard]] std::optional<Place> leave_out_stragglers(RangeKey range, const Run& run,
                                                          const RunSettings& rule,
                                                          const Storages& storages) const;
  [[nodiscard]] std::optional<Place> relieve_choked(RangeKey range, const Run& run,
                                                    const Placement& placement,
                                                    const Storages& storages) const;
  [[nodiscard]] std::optional<Place> relieve_full(RangeKey range, const Run& run,
                                                  const Placement& placement,
                                                  const Storages& storages);
  [[nodiscard]] std::optional<Place> hand_back(RangeKey range, const Run& run,
                                               const RunSettings& rule,
                                               const Imbalance& imbalance) const;
  [[nodiscard]] std::string why_not_holding(unsigned node) const;
  [[nodiscard]] StorageSet choose(RangeKey range, const RunSettings& rule,
                                  const Placement& placement, const Storages& storages);

  Host& host_;
  const Config& config_;
  const HallView& view_;
  const StorageHealth& health_;
  CatalogKeeper& keeper_;
  ReadingsWriter& readings_;
  const AbsentStorage& absent_;
  std::map<RangeKey, Instant> placed_at_;  // For ranges that have not settled.
  std::map<RangeKey, Instant> proposed_at_;
  std::map<RangeKey, Instant> held_at_;  // The latest Hold of constants that have not settled.
  ConstantsReach constants_{keeper_.catalog(), view_};
  UnsettledRanges unsettled_;
  // Settled ranges that have lost nodes, with minus the number of those. So the worst come first.
  std::set<std::pair<int, RangeKey>> degraded_;
  RangeCursor spotter_;  // It finds those.
  RangeCursor mover_;    // For other reasons to move. It waits while enough ranges are moving.
  std::map<unsigned, Instant> doubted_until_;  // By storage node.
  PieceFinder finder_{host_};
  std::map<RangeKey, StorageSet> relieved_by_;  // The nodes that had room, until the range settles.
  bool changed_ = false;
  Instant scanned_{};
  Instant balanced_at_{};  // When it last saw no imbalance.
  Instant no_spares_until_{};
};

}  // namespace trainline
