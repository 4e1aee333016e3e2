#pragma once

#include <memory>
#include <vector>

#include "protocol/survey/range_reader.h"

namespace trainline {

// Gets the pieces of one saved train at a time: from its builder, or else from storage.
class TrainFetcher {
 public:
  enum class Progress : std::uint8_t { fetching, whole, failed };

  TrainFetcher(Host& host, PieceReceiver& receiver, RangeReader& reader);
  TrainFetcher(const TrainFetcher&) = delete;
  TrainFetcher& operator=(const TrainFetcher&) = delete;

  // Gives up the train before. `builders` are those that may have this one.
  void begin(RangeKey range, const Verdict& verdict, std::vector<NodeId> builders);
  // Call after every event, once it has begun.
  Progress advance();
  // By module, and empty where the train lacks one.
  std::vector<Bytes> take();

 private:
  struct Fetch {
    RangeKey range;
    Verdict verdict;
    std::vector<NodeId> untried;
    std::vector<Bytes> pieces;
    ModuleSet missing;
    bool source_failed = false;
    bool asked_storage = false;
  };

  [[nodiscard]] bool wants(NodeId from, const PieceKey& key) const;
  void receive(NodeId from, const PieceKey& key, const std::optional<Piece>& piece);
  void leave_builder();
  void ask_builder(NodeId builder);
  void ask_storage();

  Host& host_;
  PieceReceiver& receiver_;
  RangeReader& reader_;
  std::shared_ptr<Fetch> fetch_;
  std::optional<NodeId> builder_;  // That has been asked.
  std::uint64_t received_bytes_ = 0;
  Instant received_at_{};
};

}  // namespace trainline
