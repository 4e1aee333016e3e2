#pragma once

#include <cstdint>
#include <filesystem>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "files/store/records.h"

namespace trainline {

// Where one module's frames of one train are.
struct PiecePlace {
  unsigned module = 0;
  std::filesystem::path file;
  std::shared_ptr<const RecordEntry> record;  // Null if the train lacks the module.
  std::uint32_t offset = 0;                   // Chunk::train of its frames.
};

// Reads pieces on threads of its own, so that the disk works while earlier ones are being decoded.
// Thread-safe. No thread outlives it, or `take_from`, so the process may then fork.
class PieceLoader {
 public:
  // Checked pieces, by the places that they came from.
  using Loaded = std::vector<std::pair<PiecePlace, Bytes>>;

  // It reads up to `ahead` pieces beyond the last that was asked for, and none that is in `loaded`.
  PieceLoader(std::vector<PiecePlace> places, std::size_t ahead, Loaded loaded);

  // Empty if there is no record, and nothing if it fails its checksum. Throws as DiskFile does.
  std::optional<Bytes> get(std::size_t index);
  // Those from `index` on that it has read ahead, and the earlier ones that have further trains.
  Loaded take_from(std::size_t index);

 private:
  [[nodiscard]] const Bytes* find_loaded(const PiecePlace& place) const;
  [[nodiscard]] std::optional<Bytes> load(const PiecePlace& place) const;

  std::vector<PiecePlace> places_;
  std::size_t ahead_;
  Loaded loaded_;
  std::mutex mutex_;
  std::vector<std::shared_future<std::optional<Bytes>>> pieces_;
};

}  // namespace trainline
