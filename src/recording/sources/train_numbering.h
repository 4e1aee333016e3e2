#pragma once

#include <optional>
#include <string>

#include "sources/jungfrau_packet.h"

namespace trainline {

// Reads a packet's train ID from its bunch ID, and knows whether the module has a timing feed.
class TrainNumbering {
 public:
  explicit TrainNumbering(const DetectorConfig& detector) : type_(detector.udp.train_id) {}

  // Learns from the module's own packets whether they have IDs.
  void hear(const jungfrau::Header& header);

  [[nodiscard]] std::optional<TrainId> train_of(const jungfrau::Header& header) const;
  // Why a packet has none. It completes "The detector ...".
  [[nodiscard]] std::string objection(const jungfrau::Header& header) const;
  [[nodiscard]] bool counts_frames() const;
  // Whether this packet's train goes by its frame number instead (burst_cutter.h).
  [[nodiscard]] bool goes_by_frame(const jungfrau::Header& header) const;

 private:
  UdpConfig::TrainIdType type_;
};

}  // namespace trainline
