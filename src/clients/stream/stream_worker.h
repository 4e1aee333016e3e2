#pragma once

#include <functional>
#include <map>
#include <memory>

#include "client/session.h"
#include "control/runs/reading_source.h"
#include "live/live_feed.h"
#include "protocol/constants/constants_loader.h"
#include "stream/further_sources.h"
#include "stream/group_seat.h"
#include "stream/no_cache.h"
#include "stream/train_fetcher.h"
#include "stream/train_renderer.h"

namespace trainline {

// One worker of a stream, as a node that dials the control nodes, builders and storage nodes. For
// each call of ask() it is dealt a train or a block, fetches and calibrates it, and then takes it.
// It throws ClientError if it cannot go on.
class StreamWorker final : public Node {
 public:
  struct Hooks {
    std::function<void(const GroupState&)> on_group;  // First when it has joined.
    std::function<bool()> offer;  // A train is ready. Is the program there for it?
    // With the time that is left of `max_lag` for them.
    std::function<void(std::vector<StreamedTrain>, Duration left)> on_trains;
    std::function<void(const ClientError&)> on_unusable;  // The train is skipped. It still asks.
  };

  // `options.group` must be set.
  StreamWorker(Host& host, const Config& config, ReadingSource& devices, StreamOptions options,
               Hooks hooks);

  // The catalog may lose its last, unconfirmed changes, as in a power cut. Trains are checked
  // against their verdicts in any case, but a dark run's constants may be computed anew.
  void outlast_lost_changes() {
    session_.on_forked = [this] {
      constants_.forget_all();
      renderer_.reset();
      sources_.forget_constants();
    };
  }
  // Only once it has joined.
  void ask() {
    if (!on_left_) seat_->ask();
  }
  // As GroupSeat::give_back.
  void give_back(TrainKey rest) { seat_->give_back(rest); }
  // Gives back the train that it is taking, or its last one if that is `unused`, and otherwise
  // confirms that one. Then calls `done`.
  void leave(bool unused, std::function<void()> done);
  void on_dial_failed(NodeId peer, const std::string& cause) {
    session_.on_dial_failed(peer, cause);
  }

  void on_message(NodeId from, const Message& message, const Bytes& payload) override;
  void on_link(NodeId peer, bool up) override;
  Duration on_tick() override;
  Bytes landing(NodeId from, const Message& message, std::size_t size) override {
    return session_.landing(from, message, size);
  }

 private:
  // What a builder has said of its attempt at a train.
  struct Sighting {
    NodeId builder;
    LiveTrain live;
  };
  struct Job {
    enum class Phase : std::uint8_t { fetching, rendering, rendered, ready, failed };
    Phase phase = Phase::fetching;
    TrainKey key;
    std::vector<TrainRenderer::Order> trains;  // Those that are saved.
    RunId dark{};
    WallTime saved_at;
  };

  void note(NodeId builder, const LiveTrain& live);
  void prepare_memory();
  [[nodiscard]] bool is_prepared();
  [[nodiscard]] WallTime hall_time() { return session_.hall_time().value_or(host_.wall()); }
  void advance();
  void begin(const Run& run, const GroupSeat::Dealt& dealt);
  std::vector<NodeId> find_builders(const Run& run, const Verdict& verdict);
  void render(const Run& run);
  void finish(const Run& run);

  Host& host_;
  const Config& config_;
  ReadingSource& devices_;
  StreamOptions options_;
  Hooks hooks_;
  Session session_;
  LiveFeed feed_;
  NoCache cache_;
  ConstantsLoader constants_;
  TrainFetcher fetcher_;
  ArrayPool arrays_;
  FurtherSources sources_{session_, options_, cache_};
  bool has_memory_ = false;
  Instant born_ = host_.now();
  unsigned builders_ = 0;    // That are linked.
  WallTime values_until_{};  // No more of the devices' values are worth waiting for up to here.
  std::multimap<TrainKey, Sighting> sightings_;
  std::optional<GroupSeat> seat_;
  std::shared_ptr<Job> job_;
  std::shared_ptr<TrainRenderer> renderer_;
  std::function<void()> on_left_;  // Set while it gives a train back.
  Instant leaves_by_{};
};

}  // namespace trainline
