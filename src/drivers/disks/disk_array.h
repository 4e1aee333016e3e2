#pragma once

#include <map>
#include <mutex>
#include <set>

#include "disks/disk_set.h"
#include "disks/joining.h"
#include "disks/stray_files.h"

namespace trainline {

// The Shelf of a node with several disks. It is the sum of the files on those that are in use, so
// to the node a lost disk is some lost files, which repair brings back on the others.
// The node's label and its copy of the catalog stay in its own folder.
class DiskArray final : public LabelledShelf {
 public:
  explicit DiskArray(const DiskOptions& options)
      : home_(options.home, options.keep_private), disks_(options) {}

  std::vector<RangeKey> ranges() override;
  void store(std::span<const Piece> pieces) override;
  std::optional<Piece> read(const PieceKey& key) override;
  std::vector<Piece> read_together(std::span<const PieceKey> keys) override;
  std::vector<PieceInfo> list_stranded(RangeKey range) override;
  std::optional<Piece> read_stranded(const PieceKey& key) override;
  ShelfListing list(RangeKey range, bool audit) override;
  ShelfListing audit_around_pieces(RangeKey range) override;
  void begin_changes(RangeKey range) override;
  void note_keepers(RangeKey range, StorageSet nodes) override;
  void seal(FileKey file, std::span<const PieceKey> keep,
            const std::optional<FileContents>& contents) override;
  void set_visible(FileKey file, bool visible) override;
  void remove(FileKey file) override;
  Flags raise_flags(const std::vector<FileKey>& files) override;
  void lower_flags(RangeKey range) override;
  bool shows_any(const Flags& flags, const std::vector<FileKey>& beside) override;
  void probe() override { home_.probe(); }
  std::uint64_t free_bytes() override;
  std::uint64_t device() override { return disks_.device(); }
  DisksReport disks() override;
  std::vector<RangeKey> take_ranges_to_move() override { return strays_.take_due_ranges(); }

  CatalogMark mark() override { return home_.mark(); }
  std::vector<std::string> read_catalog() override { return home_.read_catalog(); }
  void replace_catalog(HallId hall, const std::string& snapshot) override {
    home_.replace_catalog(hall, snapshot);
  }
  void set_catalog_aside(const CatalogPosition& copy) override { home_.set_catalog_aside(copy); }
  void append_to_catalog(std::span<const std::string> entries) override {
    home_.append_to_catalog(entries);
  }
  void back_up_catalog() override;
  Mount mount() override;
  void set_label(const DiskLabel& label) override;

  std::vector<RunId> run_folders() override;
  std::vector<RangeKey> ranges_of(RunId run) override;
  // None if any disk has files of the run without a label. If labels differ, it is no run's.
  std::optional<RunLabel> run_label(RunId run) override;
  void set_run_label(RunId run, const RunLabel& label) override;
  void remove_run_folder(RunId run) override;

 private:
  using View = DiskSet::View;
  using Volumes = std::vector<VolumePtr>;
  // The part of an open file that is being written to.
  struct Head {
    VolumePtr volume;
    bool was_late = false;
  };

  struct Choice {
    VolumePtr volume;
    bool is_new = false;  // To the file.
  };

  template <class Item, class Work>
  std::vector<Item> union_of(const Work& work);
  ShelfListing list_all(RangeKey range, const std::function<ShelfListing(Shelf&)>& work);
  View showing(FileKey file, View view);
  Volumes locate(FileKey file, const View& view);
  Volumes last_located(FileKey file);
  VolumePtr head_of(FileKey file);
  StorageSet keepers_of(RangeKey range);
  VolumePtr choose_head(FileKey file, std::uint64_t bytes, const std::set<VolumePtr>& refused);
  void drop_copied_strays(FileKey file, const View& view, const VolumePtr& head);
  std::vector<FilePart> parts_on(const Volumes& volumes, FileKey file, const View& view);
  Choice best_disk(FileKey file, std::uint64_t bytes, const View& view);  // Under the mutex.
  void write(FileKey file, const VolumePtr& volume, std::span<const Piece> pieces,
             std::uint64_t bytes);
  // To be called on a disk before a file of the run is made there.
  std::function<void(LabelledShelf&)> labeller(RunId run);
  View view_to_change(RangeKey range);
  Volumes locate_to_change(FileKey file, const View& view);
  void join(FileKey file, std::span<const PieceKey> keep,
            const std::optional<FileContents>& contents, std::set<VolumePtr> refused);
  void keep_stray(const FilePart& stray, FileKey file, std::span<const PieceKey> keep,
                  const std::optional<FileContents>& contents);
  void forget(FileKey file);

  DiskShelf home_;
  DiskSet disks_;
  StrayFiles strays_{disks_};

  std::mutex mutex_;  // Guards the rest.
  std::map<FileKey, Head> heads_;
  std::map<FileKey, Volumes> located_;       // A hint for reading.
  std::map<RunId, RunLabel> labels_;         // As last read or set.
  std::map<RangeKey, std::uint64_t> begun_;  // The disks' changes at begin_changes.
  std::map<RangeKey, StorageSet> keepers_;   // As last noted.
  std::map<RangeKey, std::uint64_t> joins_;  // Counts them, for a listing that one overtakes.
  std::map<std::size_t, std::uint64_t> chosen_at_;  // By disk.
  std::uint64_t choices_ = 0;
};

}  // namespace trainline
