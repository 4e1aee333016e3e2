#pragma once

#include <optional>

#include "processing/codec/blocks.h"
#include "processing/codec/planner.h"

namespace trainline {

// Writes one plane as deflate blocks, a segment at a time. Neighbours with the same plan share a
// block.
class PlaneWriter {
 public:
  PlaneWriter(BitWriter& out, const Kernels& kernels) : out_(out), start_(out), kernels_(kernels) {}

  // For the bytes that are put from now on.
  void follow(const Plan& plan);
  // If so, the bytes that are put must lie one after the other, and stay until the plan changes.
  [[nodiscard]] bool reads_later() const;
  // The plane's next bytes. It may fetch `ahead` meanwhile.
  void put(Plane bytes, const Tile& ahead = {});
  // Plans rest only on samples. If storing the plane would have been no larger, it takes back all
  // that it has written, and returns false.
  [[nodiscard]] bool finish(bool ends_stream);

 private:
  void store(Plane bytes);
  void end_block(bool ends_stream);

  BitWriter& out_;
  BitWriter start_;
  const Kernels& kernels_;
  std::size_t plane_bytes_ = 0;
  bool is_all_stored_ = true;
  // Of the open block.
  std::optional<Plan> plan_;
  BitWriter block_start_;
  Plane unread_;
  std::size_t stored_ = 0;
  Bits end_of_block_;
};

// The plane as it is. That adds at most so many bytes to the stream, counting a byte that was
// begun.
void put_stored(BitWriter& out, Plane plane, bool ends_stream);
std::size_t stored_bytes(std::size_t plane_bytes);

}  // namespace trainline
