#include "disks/stranded_files.h"

#include <algorithm>

#include "files/names.h"
#include "files/store/run_folders.h"
#include "files/store/seal.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;
using Lock = std::scoped_lock<std::mutex>;

constexpr Duration kLongestListing = 1s;  // Readers of the node's other disks wait for it too.
constexpr Duration kLongestRead = 10s;
constexpr Duration kTryAgainAfter = 60s;
constexpr std::size_t kMostIndexes = 32;

}  // namespace

template <class Work>
std::invoke_result_t<Work> StrandedFiles::within(Duration longest, SpareThreads& threads,
                                                 Work work) {
  if (const Lock lock(overdue_mutex_); !overdue_.expired()) return {};
  const auto running = std::make_shared<bool>();
  auto result = threads.start([self = shared_from_this(), running, work] { return work(); });
  if (result.wait_for(longest) != std::future_status::ready) {
    const Lock lock(overdue_mutex_);
    overdue_ = running;
    return {};
  }
  try {
    return result.get();
  } catch (const std::runtime_error&) {
    return {};
  }
}

std::vector<PieceInfo> StrandedFiles::list(SpareThreads& threads, RangeKey range) {
  return within(kLongestListing, threads, [this, range] {
    std::vector<PieceInfo> pieces;
    const std::shared_ptr<const Index> index = index_of(range);
    for (const auto& [path, log] : index->logs) {
      for (const auto& [key, record] : log.records) pieces.push_back(record.info);
    }
    return pieces;
  });
}

std::optional<Piece> StrandedFiles::read(SpareThreads& threads, const PieceKey& key) {
  return within(kLongestRead, threads, [this, key]() -> std::optional<Piece> {
    const std::shared_ptr<const Index> index = index_of(key.range);
    for (const auto& [path, log] : index->logs) {
      const auto found = log.records.find(key);
      if (found == log.records.end()) continue;
      const DiskFile file(path, DiskFile::Mode::read_only);
      const Record& record = found->second;
      if (auto piece = read_record(file, record.piece_offset(), record.info)) return piece;
    }
    return std::nullopt;
  });
}

std::shared_ptr<const StrandedFiles::Index> StrandedFiles::index_of(RangeKey range) {
  const Lock lock(indexes_mutex_);
  const Instant now = std::chrono::steady_clock::now();
  std::erase_if(indexes_, [now](const auto& it) { return it.second->good_until < now; });
  for (const auto& [known, index] : indexes_) {
    if (known == range) return index;
  }
  auto index = std::make_shared<const Index>(read_index(range));
  if (indexes_.size() == kMostIndexes) indexes_.erase(indexes_.begin());
  return indexes_.emplace_back(range, std::move(index)).second;
}

StrandedFiles::Index StrandedFiles::read_index(RangeKey range) const {
  Index index;
  bool is_whole = true;
  for (const auto& entry : fs::directory_iterator(RunFolders(node_dir_).path(range.run))) {
    const std::string name = entry.path().filename();
    if (range_index_in(name) != range.index) continue;
    const std::optional<FileKey> key = parse_file_name(range.run, name);
    if (!key) continue;
    try {
      if (!stamp_of(entry)) continue;
      const DiskFile file(entry, DiskFile::Mode::read_only);
      const auto seal = name == open_name(*key) ? std::nullopt : read_seal(file, *key);
      index.logs[entry] = seal ? seal->log() : scan_log(file, *key, file.stamp().size);
      is_whole = is_whole && !file.has_bad_sector();
    } catch (const std::runtime_error&) {
      is_whole = false;
    }
  }
  if (!is_whole) index.good_until = std::chrono::steady_clock::now() + kTryAgainAfter;
  return index;
}

}  // namespace trainline
