#pragma once

#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "control/catalog_feed.h"
#include "control/replicated_log.h"
#include "protocol/node.h"

namespace trainline {

// A control node's catalog. It batches commands into the log, applies what the log commits, and
// passes that on to its feed.
class CatalogKeeper : public ReplicatedLog::Reader {
 public:
  CatalogKeeper(Host& host, ReplicatedLog& log, Catalog::Observer observer);

  // Commands are dropped if the queue is full or the append fails. Whoever needs one repeats it.
  void propose(std::vector<Command> commands);
  void on_tick(bool may_compact);
  [[nodiscard]] bool is_busy() const { return !queue_.empty() || !caught_up_; }

  void on_entry(std::uint64_t index, std::string_view entry) override;
  void on_snapshot(std::uint64_t index, std::string_view snapshot) override;

  [[nodiscard]] const Catalog& catalog() const { return catalog_; }
  [[nodiscard]] CatalogFeed& feed() { return feed_; }
  // It has caught up since it started, and entries are still being committed.
  [[nodiscard]] bool writable() const;

 private:
  void flush();

  Host& host_;
  ReplicatedLog& log_;
  Catalog::Observer observer_;
  Catalog catalog_;
  CatalogFeed feed_{host_, catalog_};
  std::vector<Command> queue_;
  unsigned appending_ = 0;
  Instant appended_{};
  Instant applied_{};
  std::uint64_t own_barrier_;
  bool started_ = false;
  bool caught_up_ = false;
  std::size_t log_bytes_ = 0;  // Since the last snapshot.
  std::size_t snapshot_bytes_ = 0;
};

}  // namespace trainline
