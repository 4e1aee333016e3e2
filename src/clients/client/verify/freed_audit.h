#pragma once

#include "client/fetch/batch_fetch.h"

namespace trainline {

// Where a range that the storage nodes no longer have may be: first where it was freed to, and
// then in the run's other archives and exports.
std::vector<std::filesystem::path> folders_with(const Session& session, RangeKey range);

// Checks the archive's files of a range that the hall has freed.
class FreedAudit {
 public:
  struct Findings {
    std::vector<std::string> shortfalls;
    std::uint64_t unreadable_trains = 0;  // Even from other folders than the archive.
  };

  // Without `read_all`, it takes the archive's word.
  FreedAudit(Session& session, RangeKey range, const LedgerBlock& verdicts, bool read_all);

  // Null until it has ended.
  [[nodiscard]] const Findings* findings() const { return findings_.result(); }

 private:
  DiskWork<Findings> findings_;
};

}  // namespace trainline
