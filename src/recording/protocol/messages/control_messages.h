#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "catalog/commands.h"
#include "protocol/messages/report.h"

namespace trainline {

// ---- To and from control nodes

struct Subscribe {
  std::uint64_t identity = 0;      // 0 asks for a snapshot.
  std::uint64_t index = 0;         // The last entry that the subscriber has.
  std::optional<RunId> values_of;  // If set, it needs no other run's device values.
};

struct Unsubscribe {};

struct CatalogEntry {
  std::uint64_t history = 0;  // The catalog's, before this entry.
  std::uint64_t index = 0;
  std::string entry;
  // Of the ranges that it places, for a subscriber that lacks the values to compute them from.
  std::map<RangeKey, Digest> ledgers;
};

struct CatalogSnapshot {};  // + payload

// There is no reply: the sender watches the catalog, and repeats itself.
struct Propose {
  std::vector<Command> commands;
};

// To every node and client, as it links and when the roster changes.
struct RosterNews {
  std::uint64_t identity = 0;  // The catalog's. Revisions can be compared only within one.
  Roster roster;
};

// The answer to a report.
struct ControlBeat {
  std::uint64_t identity = 0;
  std::uint64_t index = 0;
  bool writable = false;  // Its appends to the log are going through, and its catalog is served.
  std::string hindrance;  // Why it is not served, if the log itself works.
  std::optional<Anchor> newest_train;  // Of a detector that gives its own IDs. See Beam::newest.
  std::optional<WallTime> hall_time;   // Nothing if it cannot tell yet.
  Stamp log_end;
  Watermark confirmed;
  ModuleSet frontends;  // Those that it has lately heard from.
  WallTime asked_at{};  // The report's own time.
};

// A storage node's last word when it is stopped on purpose. A control node answers with the same.
struct Farewell {};

// A spare machine's heartbeat.
struct SpareOffer {
  std::string host;
  std::string trouble;  // Why a module's packets could not be redirected.
};

// Asks for a Reply once storage nodes' disks have this change. A control node passes it on to them.
struct CopyRequest {
  std::uint64_t request = 0;
  Stamp change;
  // If set, only so many of the catalog's changes matter, so copies from an earlier epoch may do.
  std::optional<std::uint64_t> first_changes;
};

// Asks a storage node to copy nothing more of earlier epochs. Its reports show when it has
// promised.
struct PromiseRequest {
  HallId hall{};
  Epoch epoch{};
};

// A control node asks for all that a node's CatalogPosition stands for.
struct WitnessCopyRequest {};

struct WitnessCopy {};  // + payload: a snapshot

// + payload. See catalog_parts.h.
struct CatalogPart {
  using Head = std::variant<CatalogEntry, CatalogSnapshot, WitnessCopy>;
  Head head;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;  // Of the whole.
};

// A mirror sends it back, which tells its feed how much has arrived.
struct FeedMark {
  std::uint64_t bytes = 0;
  bool has_more = false;  // The feed had more to send at the time.
};

// ---- Between other nodes, while the control nodes are out of reach (catalog_gossip.h)

struct CatalogQuery {
  HallId hall{};  // None if the sender does not know its hall.
  Stamp last_change;
  std::uint64_t index = 0;  // The last entry that the sender has.
  Epoch epoch{};
};

struct CatalogOffer {
  CatalogPosition has;
};

struct CatalogRequest {};  // Answered with a CatalogSnapshot.

}  // namespace trainline
