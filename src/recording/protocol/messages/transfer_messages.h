#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/byte_range.h"
#include "catalog/keys.h"

namespace trainline {

// Fragments and pieces move in the same way, as streams of bytes. The sender offers a stream, the
// receiver grants stretches of it (grant_scheduler.h), and the sender answers each grant with data.

inline constexpr std::size_t kMostDataBytes = 512 << 10;  // The receiver checks each in cache.

template <class Key>
struct Grant {
  Key key;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;

  // Cuts the granted bytes of a stream of `stream_size` into messages. `send(offset, most)` sends
  // one, and returns how many bytes that had. Returns how many all had.
  template <class Send>
  std::size_t answer(std::size_t stream_size, Send&& send) const {
    const std::size_t end = std::min(std::size_t{offset} + size, stream_size);
    std::uint32_t next = offset;
    while (next < end) next += send(next, std::min(kMostDataBytes, end - next));
    return next - offset;
  }
};

// ---- Moving fragments: from a front-end to a builder

// A grant. If the run chooses frames, the builder's stream has only some parts of the fragment, in
// an order of its own (processing/module/fragment.h). The front-end keeps nothing of that.
struct Pull {
  TrainKey key;
  std::uint32_t offset = 0;  // In that stream, as is FragmentData's.
  std::uint32_t size = 0;
  std::vector<ByteRange> sources;  // Where the fragment has these bytes, if not at `offset`.
};

struct FragmentData {  // + payload: any stretch of what was pulled
  TrainKey train;
  std::uint32_t offset = 0;
  bool pressed = false;
  bool crowded = false;  // The front-end is catching up, so many builders share its link.
};

// ---- Moving pieces: from a builder to storage, and from storage to whoever asks

struct PieceOffer {
  PieceInfo info;  // Until it is whole, only the key and the size so far.
  std::uint32_t max_size = 0;
  bool whole = false;
};

using PiecePull = Grant<PieceKey>;

struct PieceData {  // + payload
  PieceKey key;
  std::uint32_t offset = 0;
};

// From the receiver. From a storage node, `accepted` means that the piece is fsynced.
struct PieceAck {
  PieceKey key;
  bool accepted = false;
};

// From the sender: it does not have the piece, or no longer wants to send it.
struct PieceCancel {
  PieceKey key;
};

// From a sender that has waited long for its turn, and back from a receiver that is alive.
struct Ping {
  bool reply = false;
  bool disk_lags = false;  // In a reply: the pieces that it has taken in queue for its disk.
};

struct PieceRequest {
  PieceKey key;
  std::vector<PieceKey> bundled;  // If any, `key` is the first, and the answer a bundle (bundle.h).
};

}  // namespace trainline
