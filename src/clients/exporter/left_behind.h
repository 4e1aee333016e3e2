#pragma once

#include <future>
#include <map>
#include <set>
#include <string>

#include "client/session.h"

namespace trainline::exporter {

// Finds the runs of which a former place of the archive has more than the present one, as when it
// was copied too early. A run that has gone to tape is in neither.
class LeftBehind {
 public:
  explicit LeftBehind(Session& session) : session_(session) {}

  // Call with the archive that is there now.
  void advance(ArchiveId archive);
  // What to tell the operator of each.
  [[nodiscard]] const std::map<ExportId, std::string>& troubles() const { return troubles_; }

 private:
  Session& session_;
  std::future<std::map<ExportId, std::string>> look_;
  Instant look_at_{};
  std::set<std::pair<ExportId, std::string>> looked_;  // With the folder that it had.
  std::map<ExportId, std::string> troubles_;
};

}  // namespace trainline::exporter
