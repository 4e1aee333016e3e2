#pragma once

#include <map>

#include "catalog/catalog.h"
#include "processing/packing/packing.h"
#include "protocol/mirror/dark_in_use.h"
#include "protocol/survey/range_reader.h"

namespace trainline {

// Fetches this module's dark offsets from storage, because frames pack best against them. Nothing
// waits for it: until they are here, each frame is packed against the one before.
class ReferenceLoader {
 public:
  ReferenceLoader(Host& host, const Config& config, const Catalog& catalog);

  void on_message(NodeId storage, const Message& message, const Bytes& payload);
  void on_link(NodeId peer, bool up);
  // Returns the time until it needs another tick.
  Duration on_tick();

  // Empty unless the run needs constants. No builder can take such a run's trains without them, so
  // packing against them never makes a train wait.
  [[nodiscard]] PackingReference for_run(const Run& run) const;
  // The newest dark run whose offsets are here, or 0.
  [[nodiscard]] RunId newest_loaded() const;
  void on_command(const Command& command) { choice_.on_command(command); }

 private:
  [[nodiscard]] std::map<RunId, Digest> wanted() const;
  [[nodiscard]] const Run* with_constants(RunId dark_run) const;
  void fetch(const Run& dark);

  Host& host_;
  const Catalog& catalog_;
  Shape shape_;
  DarkInUse choice_{catalog_, shape_};
  unsigned module_;
  PieceReceiver receiver_;
  RangeReader reader_;
  std::map<RunId, Piece> loaded_;  // By dark run.
  bool fetching_ = false;
  Instant resume_at_{};
};

}  // namespace trainline
