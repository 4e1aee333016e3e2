#pragma once

#include <deque>
#include <map>
#include <memory>

#include "builder/assembly.h"
#include "protocol/node.h"

namespace trainline {

// An assembled train, as viewers may ask for its frames.
struct BuiltTrain {
  struct Module {
    Bytes bytes;
    std::vector<Chunk> chunks;  // By position.
  };
  std::shared_ptr<const Recipe> recipe;
  bool has_constants = false;
  LiveTrain live;
  std::vector<Module> modules;  // One that is missing has no chunks.
  std::vector<Spot> spots;
  std::uint32_t offset = 0;  // In its block.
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
  // The positions that viewers will ask for. Some may be there twice.
  [[nodiscard]] std::vector<std::uint32_t> wishes(const LiveTrain& train, const Shape& shape) const;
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
