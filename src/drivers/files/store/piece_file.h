#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "files/store/file_owner.h"
#include "files/store/run_folders.h"
#include "files/store/seal.h"

namespace trainline {

// The file of one FileKey, under whichever name it has. Thread-safe; Shelf describes the calls.
//
// It holds no descriptor between calls. Each call looks the file up by name, and trusts what it
// remembers only if the file's stamp is the one that this object left. So forgetting the whole
// object is always safe, and a call that fails half-way needs no undoing.
//
// A file that is not of the run which its folder's label names is left as it is. A call that needs
// its name throws Unrecognised.
//
// A broken file (see is_broken) counts as one whose pieces are all damaged. It keeps one of its
// names until another has been sealed in its place, so it is found again if the error passes.
class PieceFile {
 public:
  PieceFile(RunFolders& folders, FileKey key);

  void store(std::span<const Piece> pieces);
  std::optional<Piece> read(const PieceKey& key);
  // With one call to the disk. Empty unless all are there, intact and close together.
  std::vector<Piece> read_at_once(std::span<const PieceKey> keys);
  void list(bool audit, ShelfListing& listing, bool may_have_twins = true);
  // False unless the file is sealed, and all but the bytes of its pieces is as it should be.
  bool is_intact_around_pieces();
  void seal(std::span<const PieceKey> keep, const std::optional<FileContents>& contents);
  void set_visible(bool visible);
  void remove();
  bool exists();
  std::optional<std::uint64_t> identity();
  std::optional<std::filesystem::path> real_path();  // With no link in it.

  // As of the last call. What is known of an open file takes a scan to learn again.
  [[nodiscard]] bool is_open() const { return open_; }
  // How many trains the blocks in its last seal have.
  [[nodiscard]] std::size_t block_trains() const { return block_trains_; }

 private:
  using Lock = std::unique_lock<std::mutex>;
  using State = ShelfListing::State;

  // What a caller needs to know of the file.
  enum class Need : std::uint8_t { records, checked_records, audit };

  [[nodiscard]] std::filesystem::path path() const { return folder_ / name_; }
  [[nodiscard]] State state() const;

  std::vector<std::string> find_names();
  FileOwner owner_under(const std::string& name, const FileStamp& stamp);
  void make_way(const std::string& name);
  void set_aside(const std::string& name);
  void set_broken_aside();
  std::optional<DiskFile> open_by_name(DiskFile::Mode mode);
  std::optional<DiskFile> open(DiskFile::Mode mode = DiskFile::Mode::read_only);
  DiskFile open_or_create();
  std::optional<DiskFile> open_for(Need need, Lock& lock);
  void load(const DiskFile& file, const std::string& name);
  void absorb(const std::string& twin);
  bool scan(DiskFile& file, Lock& lock);
  void take_scan(const DiskFile& file, Log scanned, std::uint64_t end);
  void forget();
  void require_own(const Log& log, const std::filesystem::path& file);

  void append(DiskFile opened, std::span<const Piece> pieces);
  void roll_back(DiskFile& file, std::uint64_t size);
  void commit(DiskFile& file, std::uint64_t size);
  void reopen();
  DiskFile reopen_to_write(DiskFile file);
  void rename(const std::string& name);
  void sync_name();
  void report(const std::string& what);

  RunFolders& folders_;
  const FileKey key_;
  const std::filesystem::path folder_;
  std::atomic<bool> open_ = false;
  std::atomic<std::size_t> block_trains_ = 0;

  std::mutex mutex_;  // Guards the rest. Reads and scans let go of it while they use the disk.
  std::condition_variable scan_ended_;
  bool scanning_ = false;
  std::uint64_t generation_ = 0;  // Rises with each change other than an append to an open file.

  std::string name_;  // Empty if there is no file.
  bool name_synced_ = false;
  bool seek_twins_ = false;
  bool was_hdf5_ = false;  // And has not been written to since.
  FileStamp stamp_;
  std::optional<Seal> seal_;
  Log log_;
  bool checked_ = false;         // This process wrote or scanned the whole log.
  bool has_unread_ = false;      // A bad sector may hide pieces, so each listing looks again.
  std::set<PieceKey> expected_;  // What it held before it changed behind our back.
  std::vector<std::string> problems_;
  std::set<std::string> broken_;  // Names, as of the last search.
  std::map<std::string, std::pair<FileStamp, FileOwner>> strangers_;  // Under its other names.
};

}  // namespace trainline
