#pragma once

#include <array>
#include <optional>

#include "control/table/apportion.h"

namespace trainline {

// The pieces a train with which each storage node would be busy all the time.
struct StorageSpeeds {
  static constexpr double kEasyStrain = 0.8;  // It keeps a node's queue short.

  double usual = 0;  // Of a sound node.
  PieceSizes sizes;
  std::array<double, StorageSet::kCapacity> own{};
  StorageSet slow;  // Those that are relieved.

  // The part of its time that the node needs for what the table gives it.
  [[nodiscard]] double strain(const StorageTable& table, unsigned node) const;
  [[nodiscard]] double greatest_strain(const StorageTable& table) const;
  // It would take so long over a piece that it would hold its trains up.
  [[nodiscard]] bool is_no_help(unsigned node) const;
};

// How many of each train's pieces the table gives to the node, on average.
double pieces_of(const StorageTable& table, unsigned node);

// Shares out a train within the nodes' `rooms`, so that each can keep up if that is possible. Slow
// nodes rest, unless the others need their help. Nothing if a train does not fit.
std::optional<StorageTable> paced_table(const RunSettings& run, const Allowances& rooms,
                                        const StorageSpeeds& speeds, const Incumbents& incumbents,
                                        bool slow_ones_help);

}  // namespace trainline
