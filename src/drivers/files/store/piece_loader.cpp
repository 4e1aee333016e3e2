#include "files/store/piece_loader.h"

#include <algorithm>
#include <system_error>

namespace trainline {
namespace {

constexpr std::size_t kBytesWorthAThread = 256 << 10;

bool is_large(const PiecePlace& place) {
  return place.record && place.record->info.digest.size > kBytesWorthAThread;
}

}  // namespace

PieceLoader::PieceLoader(std::vector<PiecePlace> places, std::size_t ahead, Loaded loaded)
    : places_(std::move(places)), ahead_(ahead), loaded_(std::move(loaded)) {}

std::optional<Bytes> PieceLoader::get(std::size_t index) {
  std::unique_lock lock(mutex_);
  while (pieces_.size() < std::min(index + 1 + ahead_, places_.size())) {
    const PiecePlace& place = places_[pieces_.size()];
    pieces_.push_back(std::async(is_large(place) ? std::launch::async : std::launch::deferred,
                                 [this, &place] { return load(place); }));
  }
  const auto piece = pieces_[index];
  lock.unlock();
  return piece.get();
}

PieceLoader::Loaded PieceLoader::take_from(std::size_t index) {
  const std::scoped_lock lock(mutex_);
  Loaded loaded;
  for (; index < pieces_.size(); ++index) {
    try {
      if (!is_large(places_[index])) continue;
      if (const auto& piece = pieces_[index].get()) loaded.emplace_back(places_[index], *piece);
    } catch (const std::system_error&) {
      continue;  // Whoever wants that piece will meet the error again.
    }
  }
  return loaded;
}

std::optional<Bytes> PieceLoader::load(const PiecePlace& place) const {
  if (!place.record) return Bytes{};
  for (const auto& [known, bytes] : loaded_) {
    if (known.record && known.record->info == place.record->info) return bytes;
  }
  const auto piece = read_record(DiskFile(place.file, DiskFile::Mode::read_only),
                                 place.record->piece_offset(), place.record->info);
  return piece ? std::optional(piece->bytes) : std::nullopt;
}

}  // namespace trainline
