#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/protection.h"

// The hall's nodes, as the catalog has them. The invariants:
// - Each change names the revision that it follows, so of two at once only one takes effect.
// - Members, hosts, racks and what is to be survived follow the configuration file that most
//   control nodes have read (control/roster_desk.h). No other file counts.
// - A spare stands in for a front-end until it is released, or the file gives that another host.
// - A node is `drained` only on its own word, given at the revision that it then knew.
namespace trainline {

// `gone`: an operator has said that it will not return. Stored: add only at the end.
enum class Duty : std::uint8_t { serving, draining, drained, gone };

struct Roster {
  struct Member {
    std::string host;  // Nodes with the same one share a machine.
    std::string rack;  // Empty if there are no racks.
    Duty duty = Duty::serving;
    bool has_never_run = false;    // A storage node that was added. Its first SetDuty ends that.
    std::uint64_t drain_mark = 0;  // Of the folder that was drained, if known.
    std::string spare;             // The host that stands in for a front-end's own. Usually empty.

    [[nodiscard]] const std::string& present_host() const { return spare.empty() ? host : spare; }
  };

  std::uint64_t revision = 0;  // 0 in a catalog that has no roster yet, and for a file's.
  // Front-ends and device servers are listed only if the file gives them a host.
  std::map<NodeId, Member> members;
  bool redundancy = true;
  std::optional<Tolerance> survive;
  std::optional<Tolerance> at_least;
  Protection protection;  // Of new runs. `settle` works it out from the rest.

  void settle();

  [[nodiscard]] unsigned count(Role role) const;
  [[nodiscard]] Duty duty_of(NodeId node) const;  // `gone` if it is no member.
  // The front-ends that run on spares, with those hosts.
  [[nodiscard]] std::map<NodeId, std::string> stand_ins() const;
  // The front-end that runs on this host now, or the first of them.
  [[nodiscard]] std::optional<NodeId> frontend_on(const std::string& host) const;
  // The storage nodes that count: those that serve or are still draining.
  [[nodiscard]] StorageSet storage() const;
  // Those of them that were added, and have yet to report.
  [[nodiscard]] StorageSet awaited_storage() const;
  // The most storage nodes that a loss within the floor can take at once.
  [[nodiscard]] unsigned most_lost() const;
  // Of all that comes from a file. Never 0.
  [[nodiscard]] std::uint64_t fingerprint() const;
};

}  // namespace trainline
