#pragma once

#include <optional>

#include "client/pending.h"
#include "client/session.h"

namespace trainline::exporter {

// Keeps reading the label of the configured archive, on a thread that does nothing else.
class ArchiveWatch {
 public:
  explicit ArchiveWatch(Session& session) : session_(session) {}

  // False until it has found the archive, or knows why it cannot.
  bool advance();
  // Says which archive is there, and why none is or it cannot be written.
  void fill_in(ExportPoll& poll) const;

 private:
  struct Sight {
    ArchiveId archive{};
    std::string trouble;
    RunId newest{};
  };

  Session& session_;
  Pending<std::exception_ptr> ended_;
  std::shared_ptr<Sight> read_ = std::make_shared<Sight>();
  Instant began_{};
  ArchiveId archive_{};
  std::string trouble_;
  RunId newest_{};
};

}  // namespace trainline::exporter
