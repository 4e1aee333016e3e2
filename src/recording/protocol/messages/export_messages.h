#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "catalog/export.h"

namespace trainline {

// ---- Between the control nodes and the exporters: a storage node has up to two

// An exporter's heartbeat, to every control node.
struct ExportPoll {
  std::uint32_t node = 0;       // The storage node that it works beside.
  ArchiveId archive{};          // None unless it has just read the label of this hall's archive.
  std::string archive_trouble;  // Why it has not. The exporter for orders gives neither.
  std::map<ExportId, std::string> troubles;  // Of the jobs that have failed lately.
  std::string archive_dir;                   // Where it has read that label.
  RunId newest_archived{};                   // Of this hall, when it first saw that archive.
};

// Each may be done twice, also by two exporters at once. It ends with a proposal.
struct ExportJob {
  enum class Kind : std::uint8_t {
    write,  // These modules' files of one range.
    list,   // Ranges whose files are all written, in the manifest.
    close,  // The tables and descriptions of a run that has nothing else to write.
    free,   // Ranges, if their files are still in the archive.
  };
  Kind kind{};
  RunId run{};
  ExportId id{};
  std::vector<std::uint32_t> ranges;
  ModuleSet modules;
  bool operator==(const ExportJob&) const = default;
};

// The coordinator's answer to a poll: what that exporter has to do, the most pressing first.
struct ExportJobs {
  std::uint64_t index = 0;  // Of the catalog that they follow from.
  std::vector<ExportJob> jobs;
};

// From a client. The Reply is `failed`, with the cause, if an exporter has trouble with the export.
struct ExportQuery {
  std::uint64_t request = 0;
  RunId run{};
  ExportId id{};
};

}  // namespace trainline
