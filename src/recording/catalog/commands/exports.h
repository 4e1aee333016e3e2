#pragma once

#include <cstdint>
#include <string>

#include "catalog/run.h"

namespace trainline {

// Has the storage nodes write the run to a folder. An operator's order replaces an earlier one for
// that folder, once that has ended. A run has one export to each archive, whose path may change.
struct BeginExport {
  RunId run{};
  ExportId id{};
  std::string folder;
  ArchiveId archive{};
  bool reads_all = false;  // An order for an archive's folder is an export of its own.
};

// What an exporter has found of a range's files. It takes effect only while the range has the
// ledger that they were checked against.
struct NoteExport {
  enum class Finding : std::uint8_t { written, listed, missing, written_with_gaps };
  RangeKey range;
  ExportId id{};
  Digest ledger;
  Finding finding{};
  ModuleSet modules;
};

// The folder has all that the hall can give it, of a run with this tally.
struct FinishExport {
  RunId run{};
  ExportId id{};
  Tally tally;
};

// Ends an operator's export that has not finished. Its files stay.
struct WithdrawExport {
  RunId run{};
  ExportId id{};
};

// The order on which storage removes a range's frames. An exporter gives it when it has just found
// their verified files in the archive, with the pieces that this ledger names. Nothing undoes it.
// A node obeys it only once, and only while it is new.
struct FreeRange {
  RangeKey range;
  ExportId id{};
  Digest ledger;
  WallTime proved_at{};  // In the hall's time. Zero up to release 0.5.0.
};

// Whether a storage node has frames of a freed range, and no new order to remove them. It was away
// for the last one, or they have been restored, so the archive may have lost its own since.
struct NoteLeftovers {
  RangeKey range;
  std::uint32_t node = 0;
  bool has_any = false;
};

}  // namespace trainline
