#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "catalog/run_folder_name.h"
#include "client/stubborn_read.h"
#include "exporter/destination.h"
#include "files/folders/range_files.h"

namespace trainline::exporter {

// What the jobs of one exporter share.
struct Workshop {
  Session& session;
  std::int64_t room = 0;              // How many more bytes of frames may be asked for now.
  std::map<Digest, Bytes> constants;  // Those of the modules that were written last.
  // The latest listings in a row that have missed files of all their ranges.
  struct Misses {
    Instant since;
    unsigned count = 0;
  };
  std::map<ExportId, Misses> misses;
};

// Carries out one ExportJob.
class Job {
 public:
  using Outcome = std::optional<std::vector<Command>>;

  Job(Workshop& shop, ExportJob order, const Export& copy)
      : shop_(shop), order_(std::move(order)), destination_(shop.session, order_.run, copy) {}
  virtual ~Job() = default;

  // Is called until it gives what to propose, or throws std::runtime_error.
  virtual Outcome advance() = 0;
  // Asked for, and not yet written.
  [[nodiscard]] virtual std::uint64_t held_bytes() const { return 0; }
  [[nodiscard]] virtual bool has_frames_to_write() const { return false; }

 protected:
  [[nodiscard]] Workshop& shop() const { return shop_; }
  [[nodiscard]] Session& session() const { return shop_.session; }
  [[nodiscard]] const ExportJob& order() const { return order_; }
  [[nodiscard]] const Run& run() const { return session().run(order_.run); }
  [[nodiscard]] const Destination& destination() const { return destination_; }

  // One of the order's ranges, as its ledger was when the job began.
  struct Range {
    RangeFiles files;
    Digest ledger;
    Manifest::Batch batch;  // Without its files.
  };
  // Null until all their ledgers have been read.
  const std::shared_ptr<const std::vector<Range>>& ranges();
  [[nodiscard]] NoteExport note(const Range& range, NoteExport::Finding finding,
                                ModuleSet modules = {}) const;

 private:
  Workshop& shop_;
  ExportJob order_;
  Destination destination_;
  std::vector<std::pair<Digest, StubbornRead<LedgerBlock>>> reads_;
  std::shared_ptr<const std::vector<Range>> ranges_;
};

std::unique_ptr<Job> write_job(Workshop& shop, const ExportJob& order, const Export& copy);
// For the kinds `list` and `free`.
std::unique_ptr<Job> inspect_job(Workshop& shop, const ExportJob& order, const Export& copy);
std::unique_ptr<Job> close_job(Workshop& shop, const ExportJob& order, const Export& copy);

// Where a write job keeps its files until they have been read back.
inline std::string drafts_prefix(RunId run) { return ".drafts" + track_suffix(run) + "-"; }

}  // namespace trainline::exporter
