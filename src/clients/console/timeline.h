#pragma once

#include <map>
#include <optional>

#include "base/tuning.h"
#include "catalog/catalog.h"
#include "catalog/ledger_row.h"
#include "catalog/phase_sums.h"
#include "console/json.h"

namespace trainline::console {

// What became of the last minute's trains, and the last five minutes' figures by the second.
class Timeline {
 public:
  static constexpr unsigned kCells = 600;
  static constexpr std::int64_t kSeconds = 300;

  Timeline(Beat beat, WallTime began) : beat_(std::move(beat)), began_(began) {}

  // A detector that gives its own train IDs may change their timing.
  void follow(const Beat& beat) { beat_ = beat; }

  // A row may be repeated.
  void add(std::size_t fragment_bytes, const LedgerRow& row, RunId run = {});
  void add_missing_source(RunId run, TrainId train);
  void add(TrainId train, const TrainResult& result);
  void add(WallTime decided_at, const TrainWaits& waits);
  // Throughput from before `time` may be incomplete.
  void doubt_until(WallTime time) { began_ = time; }
  void forget_old(WallTime now);

  // `cells` has a letter for each 0.1 s or each train, whichever is longer, up to `now`. It gives
  // the worst of its trains: L lost, P partial, S without a source, w waiting, C complete, ?
  // decided unseen, . no run.
  [[nodiscard]] Json strip(const Catalog& catalog, WallTime now) const;
  // Columns of equal length, with null where nothing is known.
  [[nodiscard]] Json series(WallTime now) const;

 private:
  struct Second {
    bool counted = false;  // Every verdict of this second is in the bytes.
    std::uint64_t raw_bytes = 0;
    std::uint64_t stored_bytes = 0;
    std::uint64_t frames = 0;
    std::uint64_t hits = 0;
    std::optional<TrainWaits> slowest;
  };

  struct Decision {
    Outcome outcome{};
    WallTime at;
    bool lacks_source = false;
  };

  [[nodiscard]] std::uint64_t trains_per_cell() const;
  // The run's newest train, and how many IDs ago that was.
  [[nodiscard]] std::pair<TrainId, std::uint64_t> newest_of(const Run& run, WallTime now) const;

  Beat beat_;
  WallTime began_;
  std::int64_t filling_ = 0;  // The next result's second. Its first few trains would mislead.
  std::map<std::pair<RunId, TrainId>, Decision> decisions_;
  std::map<std::int64_t, Second> seconds_;
};

}  // namespace trainline::console
