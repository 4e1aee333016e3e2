#pragma once

#include <set>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "control/log/catalog_feed.h"
#include "control/log/replicated_log.h"
#include "protocol/mirror/catalog_copy.h"
#include "protocol/node.h"

namespace trainline {

// Keeps one control node's catalog in step with the log. It appends proposed commands in batches,
// and applies those that the log commits. It passes each change on to the other nodes (CatalogFeed)
// and to the copy on its own disk.
//
// After a start, the log may have lost entries. So the catalog is neither changed nor shown until
// CatalogCheck has confirmed it.
class CatalogKeeper : public ReplicatedLog::Reader {
 public:
  CatalogKeeper(Host& host, ReplicatedLog& log, CatalogFile& file, Catalog::Observer observer);

  // Commands are dropped if the queue is full or the append fails. Whoever needs one repeats it.
  void propose(std::vector<Command> commands);
  void propose_even_if_unconfirmed(std::vector<Command> commands);
  void on_tick(bool may_compact);
  [[nodiscard]] bool is_busy() const { return !queue_.empty() || !caught_up_; }

  void on_entry(std::uint64_t index, std::string_view entry) override;
  void on_snapshot(std::uint64_t index, std::string_view snapshot) override;

  [[nodiscard]] const Catalog& catalog() const { return catalog_; }
  [[nodiscard]] CatalogFeed& feed() { return feed_; }
  [[nodiscard]] const CatalogCopy& copy() const { return copy_; }
  // It has caught up since it started, and entries are still being committed.
  [[nodiscard]] bool has_quorum() const;
  [[nodiscard]] bool writable() const { return has_quorum() && confirmed_; }

  [[nodiscard]] Instant caught_up_since() const { return caught_up_since_; }
  // Whether a node that has read up to `end` has read the same log, and at least as far as this one
  // had to read to catch up.
  [[nodiscard]] bool has_read_along_with(Stamp end) const {
    return !catalog_.is_between_epochs() && catalog_.continues(end) && end.index >= caught_up_at_ &&
           end.index <= catalog_.index();
  }
  // Since it caught up. An earlier call may be that of an epoch which has begun, in a part of the
  // log that is lost.
  [[nodiscard]] bool has_read_a_call() const { return has_read_a_call_; }
  [[nodiscard]] bool is_confirmed() const { return confirmed_; }
  void confirm() { confirmed_ = true; }
  // While this node was cut off or paused, the others may have gone on and then lost their disks.
  // So its catalog has to be confirmed again.
  void notice_absence();

 private:
  // Names a command that may be large, and its repeats.
  using BulkKey = std::pair<std::uint64_t, std::uint64_t>;
  static std::optional<BulkKey> bulk_key_of(const Command& command);

  // It is unconfirmed, and without a quorum, until a new barrier of its own has come back.
  void catch_up_again();
  // Grows by the length of each pause, which Host::now() leaves out.
  [[nodiscard]] Duration time_asleep() const;
  void apply_old_entries();
  void forget_writes();
  std::uint64_t take_writer();
  [[nodiscard]] bool is_needless(const Command& command) const;
  void flush();

  Host& host_;
  ReplicatedLog& log_;
  Catalog::Observer observer_;
  Catalog catalog_;
  CatalogFeed feed_{host_, catalog_};
  CatalogCopy copy_;
  std::vector<Command> queue_;
  unsigned appending_ = 0;
  std::multiset<BulkKey> bulk_under_way_;
  Instant appended_{};
  Duration commit_time_{};  // Of its last entry that went through.
  bool crowded_ = false;    // The last entry had many commands.
  Instant applied_{};
  Duration asleep_when_applied_{};
  std::uint64_t own_barrier_;
  std::vector<std::uint64_t> free_writers_;
  std::vector<std::uint64_t> busy_writers_;  // Their last entries have not been read yet.
  bool started_ = false;
  bool caught_up_ = false;
  std::uint64_t caught_up_at_ = 0;  // The index of its first barrier, or of a later epoch.
  Instant caught_up_since_{};
  bool confirmed_ = false;
  bool has_read_a_call_ = false;
  std::vector<std::string> old_entries_;  // Of earlier releases. They are applied together.
  std::size_t log_bytes_ = 0;             // Since the last snapshot.
  std::size_t snapshot_bytes_ = 0;
};

}  // namespace trainline
