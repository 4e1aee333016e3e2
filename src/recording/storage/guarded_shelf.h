#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "storage/shelf.h"

namespace trainline {

// What a storage node makes of the folder that it finds at its path.
enum class Standing : std::uint8_t {
  unconfirmed,  // It has not yet been compared with the catalog.
  own,
  misplaced,  // Another node's of this hall. It is read, but never changed.
  foreign,    // Not this hall's. It is neither read nor changed.
};

// What the catalog says of one run, as far as it helps to recognise the run's folder.
struct KnownRun {
  RunLabel label;
  bool gone = false;                   // Deleted, with its constants.
  std::map<PieceKey, Digest> digests;  // Of its ledger blocks and constants.
};

// The shelf that a storage node's logic uses. Before each call it compares the labels on the disk
// with what the catalog says, and throws Unrecognised rather than touch somebody else's data.
// So whoever changes a run's files names the run by its identity, and not only by its number.
//
// A folder without a label is from an earlier release, or has lost its label. It gets one when its
// contents show whose it is. That is the whole migration: each label is written in one step, and in
// any order, so a crash only leaves more of them to write.
class GuardedShelf final : public Shelf {
 public:
  struct Findings {
    Standing standing = Standing::unconfirmed;
    Mount mount;
    std::map<RunId, RunLabel> labels;
    std::map<RunId, std::string> unrecognised;  // Run folders, each with a sentence that says why.
    std::size_t run_folders = 0;
    RunId highest_run{};  // That has a folder, recognised or not.
    std::string failure;  // Why a label could not be written.
  };

  GuardedShelf(LabelledShelf& disk, unsigned node) : disk_(disk), node_(node) {}

  // ---- What the catalog says. These do not block.

  void know(HallId hall, std::map<RunId, KnownRun> runs);
  void know(RunId run, KnownRun known);
  void know(const PieceKey& key, Digest digest);

  // Decides whose the folder is, and writes the labels that are missing. Blocks.
  // `vouched` is the folder whose mark the catalog is known to continue, if any. No other becomes
  // this node's own. `fresh` names the disk if it has no label yet.
  Findings examine(const std::optional<Mount>& vouched, DiskId fresh, BlankUntil blank_until = {});
  // Makes labelled folders for those of these runs that have none, if the disk's own label says
  // that it is this node's, in their hall. It changes no folder that is there. Blocks.
  void make_folders(const std::map<RunId, RunLabel>& runs);

  // ---- Shelf. `ranges` leaves out the run folders that are not recognised.

  std::vector<RangeKey> ranges() override;
  void store(std::span<const Piece> pieces) override;
  std::optional<Piece> read(const PieceKey& key) override;
  std::vector<Piece> read_together(std::span<const PieceKey> keys) override;
  std::vector<PieceInfo> list_stranded(RangeKey range) override;
  std::optional<Piece> read_stranded(const PieceKey& key) override;
  ShelfListing list(RangeKey range, bool audit) override;
  ShelfListing audit_around_pieces(RangeKey range) override;
  void begin_changes(RangeKey range) override { disk_.begin_changes(range); }
  void note_keepers(RangeKey range, StorageSet nodes) override { disk_.note_keepers(range, nodes); }
  void seal(FileKey file, std::span<const PieceKey> keep,
            const std::optional<FileContents>& contents) override;
  void set_visible(FileKey file, bool visible) override;
  void remove(FileKey file) override;
  Flags raise_flags(const std::vector<FileKey>& files) override;
  void lower_flags(RangeKey range) override { disk_.lower_flags(range); }
  bool shows_any(const Flags& flags, const std::vector<FileKey>& beside) override {
    return disk_.shows_any(flags, beside);
  }
  void back_up_catalog() override { disk_.back_up_catalog(); }
  std::uint64_t free_bytes() override { return disk_.free_bytes(); }
  std::uint64_t device() override { return disk_.device(); }
  CatalogMark mark() override { return disk_.mark(); }
  std::vector<std::string> read_catalog() override { return disk_.read_catalog(); }
  void replace_catalog(HallId hall, const std::string& snapshot) override;
  void set_catalog_aside(const CatalogPosition& copy) override { disk_.set_catalog_aside(copy); }
  void append_to_catalog(std::span<const std::string> entries) override;

 private:
  class Writing;

  // What has been learnt so far. Calls work on a copy, and hold no lock while they use the disk.
  struct Belief {
    HallId hall{};
    Standing standing = Standing::unconfirmed;
    Mount mount;  // That `standing` is about.
  };

  Belief belief();
  std::optional<KnownRun> known(RunId run, bool with_digests = false);
  void require_own_disk();
  void require_readable(RunId run);
  void require_own_run(RunId run);
  bool fits_a_labelled_run(const PieceKey& key);
  // Why the run's folder is not the catalog's run, or "" if it is.
  std::string objection(RunId run, const std::optional<RunLabel>& label);
  bool has_contents_of(RunId run);
  void remove_folder_if_gone(RunId run);
  Standing standing_of(const Findings& found, bool is_vouched_for);
  void write_labels(Findings& found, DiskId fresh, BlankUntil blank_until);

  LabelledShelf& disk_;
  const unsigned node_;

  std::mutex mutex_;  // Guards the rest.
  Belief belief_;
  std::map<RunId, KnownRun> runs_;
  std::set<RunId> awaiting_label_;  // Recognised by their contents. A full disk may keep them so.
  std::map<RunId, unsigned> writing_;  // Calls under way that may make a file.
};

}  // namespace trainline
