#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/node.h"
#include "storage/shelf.h"
#include "storage/write_limit.h"

namespace trainline {

// Writes pieces to the shelf, off the node's thread. Pieces that wait for one file share an fsync,
// as far as WriteLimit allows. What waits here is bounded by whoever hands it over.
class PieceStore {
 public:
  using Done = std::function<void(bool fsynced)>;

  // Takes the piece's bytes from the disk's room. False if there is none for it.
  using Ration = std::function<bool(const PieceInfo& piece)>;
  using IsSealed = std::function<bool(RangeKey range)>;

  PieceStore(Host& host, Shelf& shelf, Ration ration, IsSealed is_sealed)
      : host_(host), shelf_(shelf), ration_(std::move(ration)), is_sealed_(std::move(is_sealed)) {}

  void store(Piece piece, Done done);
  // Fails a piece that is still waiting for its write, since its sender has no more use for it.
  void withdraw(const PieceKey& key);
  // Likewise, all spare pieces of a trial. On a slow disk they would take it many seconds.
  void withdraw_trial();
  // Takes note of an error from any use of the disk. A protected file counts against the node
  // only if it keeps new trains from being stored.
  void note_failure(const std::exception_ptr& error, bool of_new_trains = false);

  [[nodiscard]] bool is_writing(RangeKey range) const;
  // How long the oldest piece has waited for the disk, or been written.
  [[nodiscard]] Duration backlog() const;
  // How long the oldest write has taken, without its wait for earlier ones. A disk that finishes
  // those does not hang.
  [[nodiscard]] Duration standstill() const;
  [[nodiscard]] Duration since_failure() const { return host_.now() - failed_at_; }
  [[nodiscard]] bool has_written_since_failure() const { return written_at_ > failed_at_; }
  [[nodiscard]] const std::string& last_failure() const { return last_failure_; }
  [[nodiscard]] std::uint64_t unwritten_bytes() const { return unwritten_bytes_; }
  [[nodiscard]] std::uint64_t written_bytes() const { return written_bytes_; }

 private:
  struct Batch {
    std::vector<Piece> pieces;
    std::vector<Done> done;
    std::vector<Instant> since;
  };
  struct File {
    std::optional<Instant> writing_since;
    Instant oldest{};      // When the first piece of that write came.
    Instant turn_since{};  // When that write began, or an earlier one last ended.
    Batch waiting;
    WriteLimit limit;
  };
  Duration end_write(File& file);
  static Batch take_batch(File& file);
  void write_next(FileKey key);

  Host& host_;
  Shelf& shelf_;
  Ration ration_;
  IsSealed is_sealed_;
  std::map<FileKey, File> busy_;
  Instant failed_at_{};
  Instant written_at_{};
  std::string last_failure_;
  std::uint64_t unwritten_bytes_ = 0;
  std::uint64_t written_bytes_ = 0;
};

}  // namespace trainline
