#pragma once

#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "frontend/dispatch/extent.h"
#include "processing/module/fragment.h"
#include "protocol/messages/train_messages.h"

namespace trainline {

// Why this module has no frames of a train.
struct WhyGone {
  Reason reason = Reason::none;
  std::uint32_t lost_packets = 0;  // If that is why.
  std::string detail;              // As in Verdict.
  bool operator==(const WhyGone&) const = default;
};

// A train's encoded frames. They count in `load` for as long as anything has them, and once,
// however many blocks that is.
class KeptTrain {
 public:
  struct Load {
    std::size_t trains = 0;
    std::size_t bytes = 0;
  };

  KeptTrain(Load& load, Instant now, EncodedTrain frames, Evidence shown);
  ~KeptTrain();
  KeptTrain(const KeptTrain&) = delete;
  KeptTrain& operator=(const KeptTrain&) = delete;

  // Its chunks are counts, and it still has the frames that they were made of.
  [[nodiscard]] bool can_be_recounted() const;

  const Instant since;
  const EncodedTrain encoded;
  const Evidence evidence;
  const std::size_t bytes;

 private:
  Load& load_;
};
using SharedTrain = std::shared_ptr<const KeptTrain>;

// A module's answer for each train of a block: its frames, or a gap with a reason.
class Contents {
 public:
  Contents() = default;
  explicit Contents(Extent extent) : extent_(extent) {}

  // One of these for each train, in order.
  void add(SharedTrain train);
  void add_gap(const WhyGone& why);
  // The same train, encoded anew.
  void replace(std::uint32_t offset, SharedTrain train);
  // Frees the frames. The gaps stay.
  void let_go();

  [[nodiscard]] std::size_t kept() const { return kept_; }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  // When the oldest of its frames came.
  [[nodiscard]] Instant since() const { return since_; }
  // Null in a gap, or if it has been let go.
  [[nodiscard]] SharedTrain train_at(std::uint32_t offset) const {
    return offset < trains_.size() ? trains_[offset] : nullptr;
  }
  [[nodiscard]] const std::vector<BlockGap>& gaps() const { return gaps_; }
  [[nodiscard]] std::optional<WhyGone> gap_at(std::uint32_t offset) const;

  // These two need frames. What is sent is put together when it is first needed.
  [[nodiscard]] const EncodedFragment& stream() const;
  void describe(Offer& offer) const;

 private:
  Extent extent_;
  boost::container::small_vector<SharedTrain, 1> trains_;  // By offset.
  std::vector<BlockGap> gaps_;
  std::size_t kept_ = 0;
  std::size_t bytes_ = 0;
  Instant since_ = Instant::max();
  mutable std::optional<EncodedFragment> stream_;
};

}  // namespace trainline
