#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>

#include "base/time.h"
#include "disks/spare_threads.h"
#include "files/store/records.h"

namespace trainline {

// Reads a node's files on a disk that is read-only, or whose writes hang. Thread-safe. Unlike a
// Shelf, it neither renames nor syncs. Such a disk is often failing, so a call that fails or takes
// long gives nothing, and no other is made until that one has ended.
class StrandedFiles : public std::enable_shared_from_this<StrandedFiles> {
 public:
  explicit StrandedFiles(std::filesystem::path node_dir) : node_dir_(std::move(node_dir)) {}

  std::vector<PieceInfo> list(SpareThreads& threads, RangeKey range);
  std::optional<Piece> read(SpareThreads& threads, const PieceKey& key);

 private:
  struct Index {
    std::map<std::filesystem::path, Log> logs;
    Instant good_until = Instant::max();  // Sooner if something could not be read.
  };

  template <class Work>
  std::invoke_result_t<Work> within(Duration longest, SpareThreads& threads, Work work);
  std::shared_ptr<const Index> index_of(RangeKey range);
  [[nodiscard]] Index read_index(RangeKey range) const;

  const std::filesystem::path node_dir_;

  std::mutex overdue_mutex_;
  std::weak_ptr<void> overdue_;  // Lives as long as a call that was given up.

  std::mutex indexes_mutex_;  // Is held while the disk is read.
  std::vector<std::pair<RangeKey, std::shared_ptr<const Index>>> indexes_;  // The newest is last.
};

}  // namespace trainline
