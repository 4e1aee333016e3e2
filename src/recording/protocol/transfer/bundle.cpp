#include "protocol/transfer/bundle.h"

#include "base/fields.h"

namespace trainline {
namespace {

struct Entry {
  PieceInfo info;
  std::string bytes;
};

}  // namespace

Piece bundle(const PieceKey& key, std::span<const Piece> pieces) {
  std::vector<Entry> entries;
  for (const auto& [info, bytes] : pieces) {
    if (bytes.size() <= kLargestBundledPiece) entries.push_back({info, std::string(bytes.text())});
  }
  const Bytes bytes = Bytes::copy_of(to_fields(entries));
  return {{key, digest_of(bytes)}, bytes};
}

std::vector<Piece> unbundle(const Piece& bundle) {
  std::vector<Piece> pieces;
  for (const auto& [info, text] :
       from_fields<std::vector<Entry>>(bundle.bytes.text()).value_or(std::vector<Entry>{})) {
    const Bytes bytes = Bytes::copy_of(text);
    if (digest_of(bytes) == info.digest) pieces.push_back({info, bytes});
  }
  return pieces;
}

}  // namespace trainline
