#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/homes.h"
#include "control/catalog_keeper.h"
#include "control/evening_out.h"
#include "control/hall_view.h"
#include "control/piece_finder.h"
#include "control/readings_writer.h"
#include "control/storage_health.h"

namespace trainline {

// The coordinator's choice of storage nodes for each decided range. Pieces stay where they
// landed if they can (catalog/homes.h). A sealed range stays where it is until one of its nodes is
// gone. If that node is back before the others have rebuilt its share, the range returns to it. So
// a node that comes back, early or late, moves no data, unless the others are short of room for it
// (evening_out.h). A range is also placed anew if it falls short of its rule on the machines as
// they are now (protocol/present_rule.h).
class Placer {
 public:
  Placer(Host& host, const Config& config, const HallView& view, const StorageHealth& health,
         CatalogKeeper& keeper, ReadingsWriter& readings)
      : host_(host),
        config_(config),
        view_(view),
        health_(health),
        keeper_(keeper),
        readings_(readings) {}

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
    StorageSet leaving;   // Draining, and not needed.
    StorageSet blocked;
    StorageSet full;
    StorageSet choked;  // Full, and so unable to get pieces or to seal.
    StorageSet slow;
    StorageSet sound;     // Working, and neither stalled nor blocked of late.
    Imbalance imbalance;  // None while any node is unwell, since repair comes first.
  };
  [[nodiscard]] Storages classify();
  [[nodiscard]] std::optional<Place> next_place(RangeKey range, const Run& run,
                                                const RunSettings& rule, const Placement& placement,
                                                Storages storages);
  [[nodiscard]] std::optional<Place> return_to_former(RangeKey range, const Placement& placement,
                                                      const Storages& storages) const;
  [[nodiscard]] Offers offers_of(const Run& run, StorageSet nodes, const Storages& storages) const;
  [[nodiscard]] Place place_on(RangeKey range, const Run& run, StorageSet nodes,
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
  // They are to survive a machine, and part of them may not.
  [[nodiscard]] std::set<RunId> exposed_runs() const;
  [[nodiscard]] std::string why_not_holding(unsigned node) const;
  [[nodiscard]] StorageSet choose(RangeKey range, const RunSettings& rule,
                                  const Placement& placement, const Storages& storages);

  Host& host_;
  const Config& config_;
  const HallView& view_;
  const StorageHealth& health_;
  CatalogKeeper& keeper_;
  ReadingsWriter& readings_;
  std::map<RangeKey, Instant> placed_at_;  // For ranges that have not settled.
  std::map<RangeKey, Instant> proposed_at_;
  // Where ranges had settled before they lost a node. Another coordinator does without this.
  std::map<RangeKey, Placement> former_;
  std::map<unsigned, Instant> doubted_until_;  // By storage node.
  // The versions that ranges are moving to from where they survived a machine already.
  std::map<RangeKey, std::uint32_t> safe_moves_;
  PieceFinder finder_{host_};
  std::map<RangeKey, StorageSet> relieved_by_;  // The nodes that had room, until the range settles.
  bool changed_ = false;
  Instant scanned_{};
  Instant balanced_at_{};  // When it last saw no imbalance.
};

}  // namespace trainline
