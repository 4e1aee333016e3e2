#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/protection.h"
#include "catalog/export.h"
#include "catalog/identity.h"
#include "catalog/loss.h"
#include "catalog/places.h"

namespace trainline {

// The fields of a placement that say where its pieces lie.
struct Arrangement {
  StorageSet nodes;
  Homes homes;
  StorageSet takers;
  std::optional<Protection> protection;
  ModuleSet scattered;
};

// What one node cannot get of its share.
struct LossNote {
  std::uint32_t revision = 0;
  Loss loss;
};

// Which storage nodes keep a range. With its ledger, that places each of its pieces (layout.h).
struct Placement {
  std::uint32_t version = 0;  // 0 until the range is placed.
  StorageSet nodes;
  StorageSet holding;    // Those that hold all that this version gives them, but for losses.
  bool sealed = false;   // This or an earlier version has settled.
  Digest ledger;         // Of its ledger block. Unused for constants.
  Homes homes;           // Empty for constants, and if a release up to 0.2.0 placed the range.
  StorageSet takers;     // Those that are given the parity that cannot stay where it landed.
  ExportId freed_for{};  // Set once the frames are only in that export. The nodes keep the ledger.
  std::optional<Protection> protection;  // That it is laid out for. If none, the run's.

  // Where it last settled. Nothing is deleted there until it settles again. After that this is kept
  // only while nodes that could not be read may have what is lost, so that it can go back to them.
  std::optional<Arrangement> former;
  bool degraded = false;  // It is moving because it survives less than it should.

  std::map<std::uint32_t, LossNote> losses;  // By node, under this version.
  Loss earlier_loss;                         // Under earlier ones, until this one settles.

  // In which this version was placed. An earlier epoch may have used its number, unconfirmed.
  Epoch epoch{};

  // Nodes that have frames although it is freed. They keep them until it is freed again.
  StorageSet leftovers;

  // These modules' pieces stay where they landed, in files that are not HDF5. A later version
  // gathers them in their homes.
  ModuleSet scattered;
  // How many of the nodes keep the ledger (ledger_copies.h), under every version. 0 means all.
  std::uint8_t ledger_copies = 0;

  [[nodiscard]] bool is_freed() const { return freed_for != ExportId{}; }
  [[nodiscard]] bool has_frames() const { return !is_freed() || !leftovers.empty(); }
  [[nodiscard]] bool settled() const { return version != 0 && holding == nodes; }
  // The nodes on which it last settled.
  [[nodiscard]] StorageSet keepers() const { return settled() || !former ? nodes : former->nodes; }
  [[nodiscard]] bool is_moving() const { return sealed && !settled(); }
  // The node keeps a share, or kept one that the others have yet to take over.
  [[nodiscard]] bool depends_on(unsigned node) const;
  [[nodiscard]] Loss loss() const;
  [[nodiscard]] LossNote note_of(unsigned node) const;
};

}  // namespace trainline
