#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "catalog/keys.h"

namespace trainline {

// Fragments and pieces move in the same way, as streams of bytes. The sender offers a stream, the
// receiver grants stretches of it (grant_scheduler.h), and the sender answers each grant with data.

template <class Key>
struct Grant {
  Key key;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;

  // Cuts the granted bytes of a stream of `stream_size` into messages. `send(offset, most)` sends
  // one, and returns how many bytes that had. Returns how many all had.
  template <class Send>
  std::size_t answer(std::size_t stream_size, Send&& send) const {
    constexpr std::size_t kMessageBytes = 512 << 10;  // The receiver checks each while in cache.
    const std::size_t end = std::min(std::size_t{offset} + size, stream_size);
    std::uint32_t next = offset;
    while (next < end) next += send(next, std::min(kMessageBytes, end - next));
    return next - offset;
  }
};

// ---- Moving fragments: from a front-end to a builder

using Pull = Grant<TrainKey>;

struct FragmentData {  // + payload: any stretch of the fragment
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
