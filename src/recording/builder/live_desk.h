#pragma once

#include <deque>
#include <map>
#include <memory>

#include "builder/assembly.h"
#include "protocol/node.h"

namespace trainline {

// An assembled train with all of its frames, as viewers may ask for them.
struct BuiltTrain {
  std::shared_ptr<const Recipe> recipe;
  bool has_constants = false;
  LiveTrain live;
  std::vector<Bytes> pieces;  // By module, and empty if it is missing.
  std::vector<Spot> spots;
  std::uint32_t offset = 0;  // In the block that those pieces are of.
};

// Serves viewers. It holds at most one block for them, briefly, and decodes frames off the loop.
class LiveDesk {
 public:
  LiveDesk(Host& host, ConstantsLoader& constants) : host_(host), constants_(constants) {}

  void on_message(NodeId from, const Message& message);
  void on_unlinked(NodeId viewer);
  void on_tick();
  void publish(std::shared_ptr<const BuiltTrain> train);

  [[nodiscard]] bool wants_alignment() const;
  // Some viewer does, so the constants of all modules are needed.
  [[nodiscard]] bool wants_pixels() const;
  // Of the viewers that are workers of streams.
  [[nodiscard]] std::map<NodeId, std::uint32_t> groups() const;
  [[nodiscard]] std::size_t viewers() const { return viewers_.size(); }

 private:
  struct Viewer {
    Watch watch;
    Instant renewed;
  };
  struct Question {
    NodeId from;
    FramesRequest request;
  };

  void answer_next();

  Host& host_;
  ConstantsLoader& constants_;
  std::map<NodeId, Viewer> viewers_;
  std::map<TrainId, std::shared_ptr<const BuiltTrain>> newest_;  // The trains of one block,
  TrainId newest_first_{};                                       // which begins here.
  Instant newest_at_{};
  std::deque<Question> questions_;
  bool rendering_ = false;
};

}  // namespace trainline
