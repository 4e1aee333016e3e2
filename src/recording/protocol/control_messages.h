#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "catalog/commands.h"
#include "protocol/id_stretch.h"
#include "protocol/storage_pace.h"

namespace trainline {

// ---- To and from control nodes

struct Subscribe {
  std::uint64_t identity = 0;
  std::uint64_t index = 0;  // The last entry that the subscriber has.
};

struct Unsubscribe {};

struct CatalogEntry {
  std::uint64_t history = 0;  // The catalog's, before this entry.
  std::uint64_t index = 0;
  std::string entry;
};

struct CatalogSnapshot {};  // + payload

// There is no reply: the sender watches the catalog, and repeats itself.
struct Propose {
  std::vector<Command> commands;
};

struct TrainSpan {
  TrainId first{};
  TrainId last{};
  Reason dropped = Reason::none;  // none: the node is still working on these trains.
};

enum class Duty : std::uint8_t { serving, draining, drained };

// What a storage node found in its folder when it started, or when the folder was put in its place.
struct FolderState {
  Duration age{};                              // Since then, without the node's pauses.
  HallId hall{};                               // As its label says.
  RunId highest_run{};                         // That has a folder there, then or since.
  std::optional<RunId> knew_run;               // The newest of which it knew. None if it was blank.
  std::map<RunId, std::uint32_t> last_ranges;  // The last with a file, of runs that may go on.
  std::optional<RunId> joined_after;           // The newest run when it was first checked.
  bool is_checked = false;  // It is the node's own, and the catalog has all that it knew.
  WallTime lacks_until{};   // Until then, it may have stored on a disk that it cannot read now.
};

// How far a control node whose log works has read it, as another node last heard.
struct HeardLog {
  std::uint32_t control = 0;
  Stamp end;
  bool is_served = false;
};

// Every node's heartbeat to every control node.
struct Report {
  WallTime now{};
  Duration uptime{};
  std::vector<TrainSpan> trains;  // Front-ends and builders: those with no verdict.
  TrainId read_through{};         // Front-ends: it will read out no train up to this one.
  RunId constants{};              // Builders: the newest dark run that it has loaded.
  std::uint64_t free_bytes = 0;   // Storage.
  std::uint64_t device = 0;       // Storage: which of its host's disks those are on.
  bool overloaded = false;
  bool stalled = false;  // It answers, but does no work.
  bool failing = false;  // Storage: that is so now, and not only suspected after a failed write.
  bool blocked = false;  // Storage cannot get pieces that it should hold; control hears nobody.
  bool wrong_folder = false;  // Storage: its folder is another node's or hall's.
  Duty duty = Duty::serving;
  std::uint64_t room_bytes = 0;  // Storage: the part of `free_bytes` that new trains may use.
  bool full = false;             // Storage: it refuses new trains for lack of room.
  std::optional<CatalogPosition> position;  // Nothing until it has read its copy of the catalog.
  Stamp log_end;                            // Control: the last entry that it has read.
  std::optional<Timing> timing;             // Front-ends, if the detector gives its own train IDs.
  std::map<TrainId, std::uint32_t> lost_packets;  // Front-ends: of the trains that have no verdict.
  std::map<TrainId, std::string>
      details;                   // Likewise. Each holds for its train and those up to the next.
  std::string complaint;         // Front-ends: why the detector's trains cannot be recorded.
  WaitsByNode storage_waits;     // Builders.
  StoragePace pace;              // Storage.
  FolderState folder;            // Storage.
  std::optional<IdStretch> ids;  // Front-ends, if the detector gives its own train IDs.
  bool half_deaf = false;        // Control: it hears no front-end, or no builder.
  bool has_builders = false;     // Storage: it is linked to one.
  std::vector<HeardLog> logs;
};

// The answer to a report.
struct ControlBeat {
  std::uint64_t identity = 0;
  std::uint64_t index = 0;
  bool writable = false;  // Its appends to the log are going through, and its catalog is served.
  std::string hindrance;  // Why it is not served, if the log itself works.
  std::optional<IdRuling> ids;        // On those of the report. Nothing if it cannot tell yet.
  std::optional<WallTime> hall_time;  // Likewise.
  std::optional<Stamp> log_end;       // Nothing without a quorum.
};

// Asks for a Reply once storage nodes' disks have this change. A control node passes it on to them.
struct CopyRequest {
  std::uint64_t request = 0;
  Stamp change;
};

// A control node asks for all that a node's CatalogPosition stands for.
struct WitnessCopyRequest {};

struct WitnessCopy {};  // + payload: a snapshot

// ---- Between other nodes, while the control nodes are out of reach (catalog_gossip.h)

struct CatalogQuery {
  HallId hall{};  // None if the sender does not know its hall.
  Stamp last_change;
  std::uint64_t index = 0;  // The last entry that the sender has.
};

struct CatalogOffer {
  CatalogPosition has;
};

struct CatalogRequest {};  // Answered with a CatalogSnapshot.

}  // namespace trainline
