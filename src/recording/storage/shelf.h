#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>
#include <vector>

#include "catalog/catalog_file.h"
#include "catalog/keys.h"
#include "catalog/run.h"
#include "catalog/saved_trains.h"
#include "storage/labels.h"

namespace trainline {

// What a module's HDF5 file says besides its pixels.
struct FileContents {
  RunSettings settings;
  std::uint32_t constants_crc = 0;
  std::vector<TrainId> trains;  // Rising: the file's saved trains, with this module or without.
  std::vector<PieceKey>
      unlisted;              // Rising: pieces that stay in the file, but that HDF5 leaves out.
  std::uint8_t segment = 0;  // Which of the module's files of the range this is.
  std::map<TrainId, WallTime> times;  // Of the trains whose time is not the beat's.
  // In train order: the frames that it has in pieces of blocks. No index names their other frames.
  std::vector<PieceStretch> stretches;
};

struct ShelfListing {
  // Only a visible file's name ends in .h5.
  enum class State : std::uint8_t { open, sealed, visible };
  std::map<FileKey, State> files;
  std::vector<PieceInfo> pieces;      // Fsynced, and each key once.
  std::vector<std::string> problems;  // Damage that was found, each naming its file.
  bool is_astray = false;        // Some file should go to another disk, which sealing it sees to.
  bool lacks_a_disk = false;     // One that is out of use may have more.
  bool has_broken_file = false;  // It cannot be opened, and is listed with no pieces.
  // Equal for a file that links or mounts show in two places.
  std::set<std::pair<FileKey, std::uint64_t>> identities;
};

// The newest catalog that release 0.1.0 acted on with this disk, by its last entry. It is only
// read.
struct CatalogMark {
  std::uint64_t writer = 0;
  std::uint64_t index = 0;
};

// How a node's several disks are (hall.disks). All is empty or zero if it has only its own folder.
struct DisksReport {
  struct Disk {
    std::string path;
    std::string_view state;  // One word, which docs/operations/disks.md explains.
    std::string warning;     // Empty if all is well.
    bool in_use = false;     // Its files can be read.
    std::uint64_t free_bytes = 0;
    std::uint64_t written_bytes = 0;
    std::optional<unsigned> owner;  // None if the nodes of its host have to share their disks.
  };
  std::vector<Disk> disks;
  std::uint64_t changes = 0;       // Rises when a disk's files come into reach, or go out of it.
  WallTime lacks_until{};          // Until then, it may have stored on a disk that is out of reach.
  bool has_none = false;           // No disk can be written to.
  bool lacks_a_disk = false;       // One that is out of use may have some of its files.
  std::size_t ranges_to_move = 0;  // To its own disks. Not 0 either while it has yet to look.
  std::size_t shared_ranges = 0;   // Of which one disk's loss would cost it and another node files.
  std::string warning;             // About those that are to move.
};

// A file or folder is protected against this process. That says nothing about its disk.
inline bool is_refusal(const std::error_code& error) {
  return error == std::errc::permission_denied || error == std::errc::operation_not_permitted;
}

// A storage node's disk, as its logic sees it: files of pieces, which can be added to, read and
// sealed. Real disks and the simulator each implement it.
//
// Calls block, may come from several threads at once, and throw std::runtime_error if the disk
// fails. What a call did survives a power cut once it has returned. When a piece is found to be
// damaged, it is forgotten, and its file is no longer sealed.
class Shelf : public CatalogFile {
 public:
  // The ranges that have any file. Does not read the files.
  virtual std::vector<RangeKey> ranges() = 0;

  // Appends pieces that all belong to one file, and fsyncs it. A sealed file is opened again.
  virtual void store(std::span<const Piece> pieces) = 0;

  // Checked against its checksum. Nothing if it is absent or damaged.
  virtual std::optional<Piece> read(const PieceKey& key) = 0;

  // Of these small pieces, which all belong to one file, those that `read` would give.
  virtual std::vector<Piece> read_together(std::span<const PieceKey> keys) {
    std::vector<Piece> pieces;
    for (const PieceKey& key : keys) {
      if (std::optional<Piece> piece = read(key)) pieces.push_back(std::move(*piece));
    }
    return pieces;
  }

  // What a disk has that is out of use because it is read-only. These pieces may be served and
  // copied, but nothing may count on their staying, so no other call knows of them.
  virtual std::vector<PieceInfo> list_stranded(RangeKey /*range*/) { return {}; }
  virtual std::optional<Piece> read_stranded(const PieceKey& /*key*/) { return std::nullopt; }

  // Notices files that were removed or replaced. Pieces in open files are read and checked, unless
  // this process wrote or checked them. With `audit`, every byte of every file is.
  virtual ShelfListing list(RangeKey range, bool audit) = 0;
  // An audit for a caller that has just read every piece. It need not read them again.
  virtual ShelfListing audit_around_pieces(RangeKey range) { return list(range, true); }

  // Call before the listing by which a range's files will be sealed, shown or removed. Those calls
  // throw Unrecognised if a disk has come or gone since. Does not block.
  virtual void begin_changes(RangeKey /*range*/) {}
  // The nodes of the range's newest placement, which must not share a disk. Does not block.
  virtual void note_keepers(RangeKey /*range*/, StorageSet /*nodes*/) {}

  // Keeps only these pieces, which the file must hold, and frees the others' space. With
  // `contents`, a module's file becomes HDF5. Creates the file if need be. A visible file stays so.
  virtual void seal(FileKey file, std::span<const PieceKey> keep,
                    const std::optional<FileContents>& contents) = 0;

  // Gives a sealed module file its .h5 name, or takes it away.
  virtual void set_visible(FileKey file, bool visible) = 0;

  virtual void remove(FileKey file) = 0;

  // A flag is a fresh number that shows on some files of one range, or beside them. Whoever sees it
  // on its own files has those very files, whatever else its mount says of them. A range keeps its
  // flags until they are lowered.
  using Flags = std::set<std::uint64_t>;
  static constexpr std::uint64_t kUnflagged = 0;  // Among them if a file could not be given one.
  virtual Flags raise_flags(const std::vector<FileKey>& /*files*/) { return {}; }
  virtual void lower_flags(RangeKey /*range*/) {}
  virtual bool shows_any(const Flags& /*flags*/, const std::vector<FileKey>& /*beside*/) {
    return false;
  }

  // Brings any spare copies of the catalog's file up to date, on the disks that have room.
  virtual void back_up_catalog() {}

  // Throws if the disk cannot be read at all, which its free bytes do not show.
  virtual void probe() {}

  virtual std::uint64_t free_bytes() = 0;
  // Equal for shelves on one host that share their free bytes. 0 if there are none.
  virtual std::uint64_t device() { return 0; }

  virtual CatalogMark mark() = 0;
};

// A shelf as the disk offers it: it does as it is told, to whatever folder is there. A storage node
// uses it through GuardedShelf, which checks the labels first.
class LabelledShelf : public Shelf {
 public:
  // Does not block.
  virtual DisksReport disks() { return {}; }
  // The ranges whose files would move if they were sealed again now. Does not block.
  virtual std::vector<RangeKey> take_ranges_to_move() { return {}; }

  // Cheap enough for every call. A damaged label counts as none.
  virtual Mount mount() = 0;
  virtual void set_label(const DiskLabel& label) = 0;

  // Every run that has a folder, rising.
  virtual std::vector<RunId> run_folders() = 0;
  // As ranges(), at a cost that does not grow with the number of runs.
  virtual std::vector<RangeKey> ranges_of(RunId run) = 0;
  virtual std::optional<RunLabel> run_label(RunId run) = 0;
  // Makes the folder if need be. A label that is there already stays.
  virtual void set_run_label(RunId run, const RunLabel& label) = 0;
  // Removes the label and the folder, unless the folder has any of the run's files.
  virtual void remove_run_folder(RunId run) = 0;
};

}  // namespace trainline
