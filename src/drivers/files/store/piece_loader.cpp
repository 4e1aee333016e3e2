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
    const bool is_slow = is_large(place) && find_loaded(place) == nullptr;
    pieces_.push_back(std::async(is_slow ? std::launch::async : std::launch::deferred,
                                 [this, &place] { return load(place); }));
  }
  const auto piece = pieces_[index];
  lock.unlock();
  return piece.get();
}

PieceLoader::Loaded PieceLoader::take_from(std::size_t index) {
  const std::scoped_lock lock(mutex_);
  Loaded loaded;
  for (std::size_t at = 0; at < places_.size(); ++at) {
    const PiecePlace& place = places_[at];
    const bool has_more = place.record && place.offset + 1 < place.record->info.block.count;
    if (at < index ? !has_more : !is_large(place)) continue;
    try {
      if (const Bytes* known = find_loaded(place)) {
        loaded.emplace_back(place, *known);
      } else if (at < pieces_.size()) {
        if (const auto& piece = pieces_[at].get()) loaded.emplace_back(place, *piece);
      }
    } catch (const std::system_error&) {
      continue;  // Whoever wants that piece will meet the error again.
    }
  }
  return loaded;
}

const Bytes* PieceLoader::find_loaded(const PiecePlace& place) const {
  for (const auto& [known, bytes] : loaded_) {
    if (known.record->info.key == place.record->info.key &&
        known.record->info.digest == place.record->info.digest) {
      return &bytes;
    }
  }
  return nullptr;
}

std::optional<Bytes> PieceLoader::load(const PiecePlace& place) const {
  if (!place.record) return Bytes{};
  if (const Bytes* bytes = find_loaded(place)) return *bytes;
  const auto piece = read_record(DiskFile(place.file, DiskFile::Mode::read_only),
                                 place.record->piece_offset(), place.record->info);
  return piece ? std::optional(piece->bytes) : std::nullopt;
}

}  // namespace trainline
