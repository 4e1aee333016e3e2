#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "files/reading/reading_index.h"

namespace trainline {

// Reads one further source's arrays from a fetched folder, and checks them. Thread-safe. It throws
// as ReadingIndex does.
class SourceReader {
 public:
  SourceReader(const std::filesystem::path& folder, RunId track);

  [[nodiscard]] const ReadingIndex& index() const { return index_; }
  // Nothing if the folder has no data of it.
  [[nodiscard]] const std::optional<SourceSpec>& source() const { return source_; }
  // In the source's order. None if the folder has nothing of it for this train.
  std::vector<Bytes> read(TrainId train);

 private:
  struct OpenFile {
    std::size_t number = 0;
    std::vector<PieceStretch> stretches;
    Seal seal;
    std::optional<Piece> piece;  // The last that was read, which may have the next train too.
    std::optional<PieceIndex> index;
  };

  OpenFile& open(std::size_t file);
  // False if the piece is damaged.
  bool load(OpenFile& file, const PieceKey& key) const;

  ReadingIndex index_;
  std::optional<SourceSpec> source_;
  std::mutex mutex_;
  std::optional<OpenFile> open_;
};

}  // namespace trainline
