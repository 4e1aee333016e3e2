#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/index_set.h"

// What stored data must survive. The invariants:
// - No train is called saved below its run's floor. The catalog refuses such a verdict.
// - Only `losses_survived` says what data survives, and it answers for the kind of domain that it
//   is asked about. `best_on` only chooses what to lay data out for.
namespace trainline {

// A kind of failure domain: storage nodes that can be lost together. Stored: add only at the end.
enum class Domain : std::uint8_t { node, machine, rack };
std::string_view domain_name(Domain domain);

inline constexpr unsigned kMostParityRows = 128;

// The loss of `any` domains of one kind, at once.
struct Tolerance {
  static constexpr unsigned kMost = 8;

  std::uint8_t any = 0;
  Domain of = Domain::node;

  [[nodiscard]] bool covers(Tolerance other) const { return any >= other.any && of >= other.of; }
  // The order of preference: larger domains first, and then more of them.
  [[nodiscard]] bool is_below(Tolerance other) const {
    return of == other.of ? any < other.any : of < other.of;
  }
  // The fewest with which a train survives it on so many domains, which must be more than `any`.
  [[nodiscard]] unsigned parity_rows(unsigned modules, unsigned domains) const {
    return any * ((modules + domains - any - 1) / (domains - any));
  }
  [[nodiscard]] std::string text() const;  // "any two storage machines"
  bool operator==(const Tolerance&) const = default;
};

struct Protection {
  Tolerance aim{1, Domain::node};    // New trains and repair work towards it.
  Tolerance floor{1, Domain::node};  // The promise.
  // The storage nodes of each. One that is not listed is a domain of its own.
  std::vector<StorageSet> machines;
  std::vector<StorageSet> racks;
  // Tolerances of different kinds do not rank, so stored data may have several aims.
  std::vector<Tolerance> further_aims;

  [[nodiscard]] std::vector<StorageSet> domains(Domain kind, StorageSet nodes) const;
  // Whether data can be laid out on these nodes to survive that. So does a whole copy on each.
  [[nodiscard]] bool can_meet(Tolerance tolerance, StorageSet nodes) const;
  // The aim, or else the nearest to it that these nodes can meet. One that covers the floor comes
  // before all that do not.
  [[nodiscard]] Tolerance best_on(StorageSet nodes) const;
  // That, and then the nearest to each further aim, unless an earlier one covers it.
  [[nodiscard]] std::vector<Tolerance> goals_on(StorageSet nodes) const;
  // Whether `others` come nearer than `nodes` to any of the aims.
  [[nodiscard]] bool falls_short_on(StorageSet nodes, StorageSet others) const;
  // How many domains of this kind can be lost, whichever they are, and leave `needed` of these
  // pieces. Each is given by the nodes that have a copy. -1 if there are too few as it is.
  [[nodiscard]] int losses_survived(Domain kind, std::span<const StorageSet> pieces,
                                    unsigned needed) const;
  bool operator==(const Protection&) const = default;
};

}  // namespace trainline
