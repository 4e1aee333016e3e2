#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/roster.h"
#include "catalog/identity.h"
#include "catalog/phases.h"
#include "catalog/verdict.h"
#include "protocol/messages/frontend_report.h"
#include "protocol/messages/storage_report.h"
#include "protocol/storage_pace.h"

namespace trainline {

struct TrainSpan {
  TrainId first{};
  TrainId last{};
  Reason dropped = Reason::none;  // none: the node is still working on these trains.
};

struct BuilderReport {
  RunId constants{};  // The newest dark run that it has loaded.
  WaitsByNode storage_waits;
  std::vector<TrainTimes> under_way;  // So far, of the trains that have waited longest.
};

// How a node's process has fared during runs.
struct Vitals {
  Duration paused{};  // In all, since it started.
  // Of its busiest thread, as shares of the last second.
  float running = 0;
  float queued = 0;  // For a core.
};

struct ControlReport {
  Stamp log_end;  // The last entry that it has read.
  bool hears_no_storage = false;
  bool half_deaf = false;                      // It hears no front-end, or no builder.
  std::uint64_t roster_in_file = 0;            // Its fingerprint.
  std::map<unsigned, Duration> expected_back;  // As in AbsentStorage.
};

// Every node's heartbeat to every control node.
struct Report {
  WallTime now{};
  Duration uptime{};
  std::vector<TrainSpan> trains;  // Front-ends and builders: those with no verdict.
  bool overloaded = false;
  bool stalled = false;  // It answers, but does no work.
  Duty duty = Duty::serving;
  std::optional<CatalogPosition> position;  // Nothing until it has read its copy of the catalog.
  std::optional<Stamp> served;  // How far a control node that serves it has read its log.
  // A node fills in its own role's. The others take no room on the wire.
  FrontendReport frontend;
  BuilderReport builder;
  StorageReport storage;
  ControlReport control;
  std::string source;  // Of a client that hands in a source's arrays. It fills in `trains` too.
  Vitals vitals;
};

}  // namespace trainline
