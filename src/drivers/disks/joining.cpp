#include "disks/joining.h"

#include <algorithm>

#include "disks/disk_call.h"

namespace trainline {
namespace {

// Small enough for the trains' own writes to get in between.
constexpr std::uint64_t kBytesAtOnce = 8 << 20;

const PieceInfo* find_in(const FilePart& part, const PieceKey& key) {
  const std::vector<PieceInfo>& pieces = part.listing.pieces;
  const auto found = std::ranges::lower_bound(pieces, key, {}, &PieceInfo::key);
  return found != pieces.end() && found->key == key ? &*found : nullptr;
}

const PieceInfo* find_in(std::span<const FilePart> parts, const PieceKey& key) {
  for (const FilePart& part : parts) {
    if (const PieceInfo* info = find_in(part, key)) return info;
  }
  return nullptr;
}

std::uint64_t bytes_lacking(std::span<const FilePart> parts, std::span<const PieceKey> keep,
                            const VolumePtr& volume) {
  const auto own = std::ranges::find(parts, volume, &FilePart::volume);
  std::uint64_t bytes = 0;
  for (const PieceKey& key : keep) {
    const PieceInfo* info = find_in(parts, key);
    if (info != nullptr && (own == parts.end() || find_in(*own, key) == nullptr)) {
      bytes += info->digest.size + kPage;
    }
  }
  return bytes;
}

std::optional<Piece> read_from(DiskSet& disks, const FilePart& part, const PieceInfo& wanted) {
  const PieceInfo* has = find_in(part, wanted.key);
  if (has == nullptr || has->digest != wanted.digest) return std::nullopt;
  return DiskCall(disks, part.volume, [key = wanted.key](Shelf& shelf) { return shelf.read(key); })
      .get();
}

}  // namespace

std::vector<PieceKey> FilePart::keys() const {
  std::vector<PieceKey> keys;
  for (const PieceInfo& piece : listing.pieces) keys.push_back(piece.key);
  return keys;
}

VolumePtr place_to_join(const DiskSet::View& view, std::span<const FilePart> parts,
                        std::span<const PieceKey> keep, const std::set<VolumePtr>& refused) {
  const std::uint64_t whole = bytes_lacking(parts, keep, nullptr);
  std::pair<std::uint64_t, VolumePtr> best{UINT64_MAX, nullptr};
  std::vector<VolumePtr> others;
  std::vector<DiskOffer> offers;
  for (const auto& [volume, duty, offer, device, owner] : view.members) {
    if (refused.contains(volume) || duty == DiskSet::Duty::leaving) continue;
    const bool is_listed = duty == DiskSet::Duty::listed;
    if (std::ranges::count(parts, volume, &FilePart::volume) != 0) {
      const std::uint64_t lacking = bytes_lacking(parts, keep, volume);
      if (lacking < best.first && (lacking == 0 || (is_listed && lacking < offer.free_bytes))) {
        best = {lacking, volume};
      }
    } else if (is_listed) {
      others.push_back(volume);
      offers.push_back(offer);
    }
  }
  if (best.second) return best.second;
  const std::optional<std::size_t> chosen = choose_disk(offers, whole);
  return chosen ? others[*chosen] : nullptr;
}

void gather_parts(DiskSet& disks, std::span<const FilePart> parts, std::span<const PieceKey> keep,
                  const VolumePtr& target) {
  const auto own = std::ranges::find(parts, target, &FilePart::volume);
  std::vector<Piece> batch;
  std::uint64_t bytes = 0;
  const auto flush = [&] {
    bytes = 0;
    DiskCall(disks, target, [pieces = std::exchange(batch, {})](Shelf& shelf) {
      shelf.store(pieces);
    }).get();
  };
  for (const PieceKey& key : keep) {
    const auto is_source = [&](const FilePart& part) {
      return part.volume != target && find_in(part, key) != nullptr;
    };
    if (std::ranges::none_of(parts, is_source)) continue;
    const PieceInfo& wanted = *find_in(parts, key);
    // The other copy is about to be removed, so the index's word for this one is not enough.
    if (own != parts.end() && read_from(disks, *own, wanted)) continue;
    std::optional<Piece> piece;
    for (const FilePart& part : parts) {
      if (!piece && part.volume != target) piece = read_from(disks, part, wanted);
    }
    if (!piece) throw Unrecognised("a piece that was to move to another disk is damaged");
    bytes += piece->bytes.size() + kPage;
    batch.push_back(std::move(*piece));
    if (bytes >= kBytesAtOnce) flush();
  }
  flush();
}

}  // namespace trainline
