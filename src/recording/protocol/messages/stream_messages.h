#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "catalog/verdict.h"

namespace trainline {

// How a group of workers shares the saved trains (docs/architecture/live.md). Each message
// states all that its sender knows, so any may be lost or repeated.

inline constexpr Duration kStreamHeartbeat = 200ms;
inline constexpr Duration kStreamLease = 1s;  // A worker that is silent for longer loses its train.
inline constexpr Duration kShortestStreamLag = 100ms;
inline constexpr Duration kLongestStreamLag = 60s;
inline constexpr std::size_t kLongestGroupName = 100;

// One control node's spell as a group's dealer. Workers obey only the highest that they know.
struct DealerTerm {
  std::uint64_t number = 0;
  std::uint32_t control = 0;
  auto operator<=>(const DealerTerm&) const = default;
};

// What has become of a group's trains. Only the dealer changes it. Workers keep copies, from which
// the next dealer carries on.
struct GroupState {
  struct Hand {
    std::uint64_t turn = 0;
    TrainKey train;
    bool taken = false;         // For good: nobody else will get it.
    std::uint64_t skipped = 0;  // By the group, since it took the train before.
    bool unconfirmed = false;   // It is counted as such.
  };
  DealerTerm term;  // None until the group has begun.
  std::uint64_t changes = 0;
  RunId newest_run{};             // Later runs have not been looked at,
  std::map<RunId, TrainId> next;  // nor have the trains from these on.
  std::vector<TrainKey>
      open;  // The others that are neither taken nor skipped. One with a count was given back.
  std::map<std::uint32_t, Hand> hands;  // By the worker's client index.
  std::uint64_t taken = 0;
  std::uint64_t skipped = 0;
  std::uint64_t untold = 0;  // Of the skipped trains, those that no hand has counted yet.
  // Of the taken trains, those whose worker fell silent before it asked for the next or left.
  std::uint64_t unconfirmed = 0;

  [[nodiscard]] bool is_newer_than(const GroupState& other) const {
    return std::pair(term, changes) > std::pair(other.term, other.changes);
  }
};

// From a worker to every control node, at each step and each heartbeat.
struct StreamWish {
  enum class Step : std::uint8_t {
    idle,
    asking,   // It wants a train, or is fetching the one that it was dealt.
    taking,   // It has `train` ready, and asks whether that is still its own.
    failing,  // It cannot get `train`.
  };
  std::string group;
  Duration max_lag{};      // How long a saved train may wait for a worker.
  Duration age{};          // Since it joined. It has no devices' values for earlier trains.
  std::uint64_t turn = 0;  // Counts the trains that it has asked for.
  Step step = Step::idle;
  TrainKey train;
  WallTime sent;
  DealerTerm term;
  GroupState state;
  // The last trains of the block that it took in `rest_turn`, which its program has not had.
  TrainKey rest;
  std::uint64_t rest_turn = 0;
};

// From the dealer.
struct StreamDeal {
  DealerTerm term;
  WallTime answers;                 // When the last wish that the dealer has read was sent.
  std::optional<GroupState> state;  // None until the workers have accepted the term.
  std::optional<Verdict> verdict;   // Of the train in the receiver's hand.
  std::string refusal;              // Why the receiver cannot join.
};

}  // namespace trainline
