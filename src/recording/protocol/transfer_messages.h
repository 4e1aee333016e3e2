#pragma once

#include <cstdint>

#include "catalog/keys.h"

namespace trainline {

// ---- Moving fragments: from a front-end to a builder

// A grant of bytes.
struct Pull {
  TrainKey train;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
};

struct FragmentData {  // + payload: any stretch of the packed fragment (processing/packing.h)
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

// A grant of bytes.
struct PiecePull {
  PieceKey key;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
};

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
};

struct PieceRequest {
  PieceKey key;
};

}  // namespace trainline
