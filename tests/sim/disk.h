#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "sim/world.h"
#include "storage/shelf.h"

namespace trainline::sim {

// A storage node's disk, in memory. It holds only what would survive a power cut.
class Disk final : public Shelf {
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
  };
  struct Image {
    std::map<FileKey, File> files;
    CatalogMark mark;
  };
  enum class Health : std::uint8_t { good, full, failing };

  Disk(World& world, std::string name) : world_(world), name_(std::move(name)) {}

  // ---- For faults

  Health health = Health::good;
  // Power fails within the next few writes, which leaves the last one absent, torn or whole.
  void doom() { writes_left_ = world_.random.below(4); }
  void remount();
  // Swaps in an empty or old image.
  void replace(Image image);
  void rot(const PieceKey& key);
  void lose(FileKey file);

  // Lets another thread's calls come between two of this one's.
  Action between_calls = [] {};

  // ---- For the checker

  [[nodiscard]] const Image& image() const { return image_; }
  // Null unless the piece is there and undamaged.
  [[nodiscard]] const Piece* intact(const PieceKey& key) const;
  // Pieces that a fault destroyed and that have not been stored again.
  std::map<PieceKey, Piece> destroyed;
  bool harmed = false;                       // Since the hall was last at rest.
  std::function<void(RangeKey)> on_dropped;  // The node has deleted pieces of this range.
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
  CatalogMark mark() override;
  void set_mark(CatalogMark mark) override;

 private:
  [[nodiscard]] bool write_fails(bool needs_room);
  void write(bool needs_room, const Action& change);
  void begin_read();
  void mourn(const File& file);

  World& world_;
  std::string name_;
  Image image_;
  std::optional<unsigned> writes_left_;
};

}  // namespace trainline::sim
