#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "sim/world.h"
#include "storage/shelf.h"

namespace trainline::sim {

// A storage node's disk, in memory. It holds only what would survive a power cut.
class Disk final : public LabelledShelf {
 public:
  struct Record {
    Piece piece;
    bool damaged = false;
    bool checked = false;  // This process wrote or read it, so a listing takes it on trust.
  };
  struct File {
    ShelfListing::State state = ShelfListing::State::open;
    std::map<PieceKey, Record> records;
    std::optional<FileContents> contents;
    unsigned drive = 0;
  };
  struct Image {
    std::map<FileKey, File> files;
    CatalogMark mark;
    std::optional<DiskLabel> label;
    std::map<RunId, RunLabel> run_labels;
    bool was_released = false;  // It has once been without labels.
    bool is_strangers = false;  // It is another hall's, and any change to it fails the world.
    std::vector<std::string> catalog;

    [[nodiscard]] const Piece* intact(const PieceKey& key) const;
    // Null unless the file is there for readers to see.
    [[nodiscard]] const FileContents* visible(FileKey name) const;
  };
  enum class Health : std::uint8_t { good, full, failing };

  Disk(World& world, std::string name) : world_(world), name_(std::move(name)) {}

  // ---- For faults

  Health health = Health::good;
  // Each piece takes a page more than its size, and so does each seal.
  static constexpr std::uint64_t kPageBytes = 4096;
  std::optional<std::uint64_t> capacity;
  [[nodiscard]] std::uint64_t used_bytes() const;
  bool ran_out = false;  // A write has failed because the capacity was reached.
  // Power fails within the next few writes, which leaves the last one absent, torn or whole.
  void doom() { writes_left_ = world_.random.below(4); }
  void remount();
  // Swaps in an empty or old image.
  void replace(Image image);
  // Puts another folder in this one's place, and returns this one. Nothing is destroyed.
  Image exchange(Image image);
  // Likewise, but this one waits `aside`, out of the node's sight.
  void cover_with(Image image);
  // Brings it back, with the files that the node has meanwhile put into the other.
  void uncover();
  void rot(const PieceKey& key);
  void lose(FileKey file);
  // The node owns this many disks, and each file lies on one. Its label and catalog are on none.
  unsigned drives = 1;
  // That one is destroyed while the node runs, or is replaced by an empty one.
  void lose_drive(unsigned drive);
  void replace_drive(unsigned drive);

  // Lets another thread's calls come between two of this one's.
  Action between_calls = [] {};

  std::function<void(std::size_t bytes)> on_written = [](std::size_t /*bytes*/) {};

  // ---- For the checker

  [[nodiscard]] const Image& image() const { return image_; }
  // Null unless the piece is there and undamaged.
  [[nodiscard]] const Piece* intact(const PieceKey& key) const { return image_.intact(key); }
  // Pieces that a fault destroyed and that have not been stored again.
  std::map<PieceKey, Piece> destroyed;
  std::optional<Image> aside;
  bool harmed = false;        // Since the hall was last at rest.
  bool exchanged = false;     // For another node's. Likewise.
  bool lost_a_drive = false;  // Likewise. The hall cannot tell if it was empty.
  // The node has deleted pieces of this range, of which these were intact.
  std::function<void(RangeKey, const std::vector<PieceInfo>&)> on_dropped;
  std::function<void(FileKey, const File&)> on_visible;

  // ---- Shelf

  std::vector<RangeKey> ranges() override;
  void store(std::span<const Piece> pieces) override;
  std::optional<Piece> read(const PieceKey& key) override;
  ShelfListing list(RangeKey range, bool audit) override;
  void seal(FileKey file, std::span<const PieceKey> keep,
            const std::optional<FileContents>& contents) override;
  void set_visible(FileKey file, bool visible) override;
  void remove(FileKey file) override;
  std::uint64_t free_bytes() override;
  std::uint64_t device() override { return std::hash<std::string>{}(name_); }
  DisksReport disks() override { return report_; }
  CatalogMark mark() override;
  std::vector<std::string> read_catalog() override;
  void replace_catalog(HallId hall, const std::string& snapshot) override;
  void append_to_catalog(std::span<const std::string> entries) override;
  Mount mount() override { return {image_.label, place_}; }
  void set_label(const DiskLabel& label) override;
  std::vector<RunId> run_folders() override;
  std::vector<RangeKey> ranges_of(RunId run) override;
  std::optional<RunLabel> run_label(RunId run) override;
  void set_run_label(RunId run, const RunLabel& label) override;
  void remove_run_folder(RunId run) override;

 private:
  [[nodiscard]] bool write_fails(bool needs_room);
  void write(bool needs_room, const Action& effect);
  // For any change to its size. It is created if need be.
  File& change(FileKey name);
  void begin_read();
  void mourn(const File& file);

  World& world_;
  std::string name_;
  Image image_;
  // Each write asks for the room that is left, so only the files that have changed are counted.
  mutable std::set<FileKey> changed_;
  mutable std::map<FileKey, std::uint64_t> counted_;
  mutable std::uint64_t used_ = 0;
  IndexSet lost_drives_;
  DisksReport report_;
  std::uint64_t place_ = 0;
  std::optional<std::uint64_t> catalog_place_;  // Of the folder that has the copy last written.
  std::optional<unsigned> writes_left_;
};

}  // namespace trainline::sim
