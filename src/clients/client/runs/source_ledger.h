#pragma once

#include <map>
#include <ranges>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/ledger_row.h"
#include "catalog/tracks.h"

namespace trainline {

// What has become of one source or further detector in each train of a run.
class SourceLedger {
 public:
  struct Row {
    std::string_view outcome;   // "stored", "partial", "not_due", "missing" or "pending"
    std::string_view reason;    // Empty unless it is partial or missing.
    ModuleSet missing_modules;  // If it is partial.
  };

  explicit SourceLedger(Run track) : track_(std::move(track)) {}

  void add(const LedgerRow& row);
  [[nodiscard]] const std::string& name() const { return source_name_of(track_.settings); }
  [[nodiscard]] bool is_required() const { return track_.settings.required; }
  [[nodiscard]] Row row(TrainId train) const;
  // Those that have a verdict, rising.
  [[nodiscard]] auto decided() const { return decided_ | std::views::keys; }

 private:
  struct Fate {
    Outcome outcome{};
    Reason reason{};
    ModuleSet good;
  };

  Run track_;
  std::map<TrainId, Fate> decided_;
};

// The run's own row, which is partial if the train lacks one of those that are required.
LedgerRow with_required(LedgerRow row, const std::vector<SourceLedger>& sources);

}  // namespace trainline
