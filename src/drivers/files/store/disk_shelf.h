#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>

#include "files/store/disk_catalog_file.h"
#include "files/store/file_flags.h"
#include "files/store/hidden_limit.h"
#include "storage/shelf.h"

namespace trainline {

// The Shelf of a real disk: one file for each FileKey, in node_dir/runs/rNNNN/.
// docs/operations/storage-folders.md describes them. Only one process may use a node's folder.
class DiskShelf final : public LabelledShelf {
 public:
  // `keep_private` is given each folder that is found at that path.
  using KeepPrivate = std::function<void(const std::filesystem::path&)>;
  explicit DiskShelf(std::filesystem::path node_dir, KeepPrivate keep_private = {});
  ~DiskShelf() override;

  std::vector<RangeKey> ranges() override;
  void store(std::span<const Piece> pieces) override;
  std::optional<Piece> read(const PieceKey& key) override;
  std::vector<Piece> read_together(std::span<const PieceKey> keys) override;
  ShelfListing list(RangeKey range, bool audit) override;
  ShelfListing audit_around_pieces(RangeKey range) override;
  void seal(FileKey file, std::span<const PieceKey> keep,
            const std::optional<FileContents>& contents) override;
  void set_visible(FileKey file, bool visible) override;
  void remove(FileKey file) override;
  Flags raise_flags(const std::vector<FileKey>& files) override;
  void lower_flags(RangeKey range) override { flags_.lower(range); }
  bool shows_any(const Flags& flags, const std::vector<FileKey>& beside) override;
  void probe() override;
  std::uint64_t free_bytes() override;
  std::uint64_t device() override;
  CatalogMark mark() override;
  std::vector<std::string> read_catalog() override;
  void replace_catalog(HallId hall, const std::string& snapshot) override;
  void set_catalog_aside(const CatalogPosition& copy) override {
    catalog_file_.set_catalog_aside(copy);
  }
  void append_to_catalog(std::span<const std::string> entries) override;

  Mount mount() override;
  void set_label(const DiskLabel& label) override;
  std::vector<RunId> run_folders() override;
  std::vector<RangeKey> ranges_of(RunId run) override;
  std::optional<RunLabel> run_label(RunId run) override;
  void set_run_label(RunId run, const RunLabel& label) override;
  void remove_run_folder(RunId run) override;

  // Whether it is there under any of its names.
  bool has(FileKey file);
  // As identity_of.
  std::optional<std::uint64_t> identity(FileKey file);
  std::optional<std::uint64_t> identity(RunId run);  // Of its folder.
  // As `list`, without the audit.
  ShelfListing list_file(FileKey file);
  // As HiddenLimit::is_reached. `free_bytes` is then 0.
  bool is_refused_room() { return limit_.is_reached(); }

 private:
  class Files;

  FileFlags::Paths real_paths_of(const std::vector<FileKey>& files);

  std::filesystem::path node_dir_;
  KeepPrivate keep_private_;
  std::unique_ptr<Files> files_;
  DiskCatalogFile catalog_file_{node_dir_};
  HiddenLimit limit_{node_dir_};
  FileFlags flags_;
};

}  // namespace trainline
