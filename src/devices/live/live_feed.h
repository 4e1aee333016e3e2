#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "config/config.h"
#include "protocol/node.h"

namespace trainline {

// Corrected frames of all modules.
struct LiveFrames {
  LiveTrain train;
  std::vector<std::uint32_t> positions;  // Rising, and never empty.
  Bytes bytes;
  std::vector<Spot> spots;

  // (positions, modules, rows, cols), in unit(). Bad pixels and absent modules are NaN.
  [[nodiscard]] std::span<const float> pixels() const {
    return {reinterpret_cast<const float*>(bytes.data()), bytes.size() / sizeof(float)};
  }
  [[nodiscard]] const char* unit() const { return train.result ? "photons" : "raw ADU"; }
};

// Live results and frames, straight from the builders. Run it on a host that dials them:
//
//   SocketHost host(config, SocketHost::new_client(), {.dial = LiveFeed::dials});
//   LiveFeed feed(host, config, {.frames = true, .align = true, .on_train = ...});
//   host.run(feed);
//
// Everything, callbacks included, runs on the host's thread; other threads use SocketHost::post.
class LiveFeed final : public Node {
 public:
  struct Options {
    bool frames = false;                 // next_frames will be used.
    bool align = false;                  // Keep the detector sampled between runs.
    bool clocks = false;                 // clock_lag will be used.
    std::optional<std::uint32_t> group;  // These two are as in Watch.
    FrameChoice choice;                  // Until next_frames names another.
    // Called for every attempt at a train.
    std::function<void(NodeId builder, const LiveTrain&)> on_built;
    // Called once for each train, however often it is retried. Builders finish slightly out of
    // order; `newest` is false for a train that a later one has overtaken.
    std::function<void(const LiveTrain&, bool newest)> on_train;
    // Called ten times a second, with the number of builders that are in reach.
    std::function<void(unsigned builders)> on_tick;
  };
  using FramesHandler = std::function<void(LiveFrames)>;

  static bool dials(NodeId peer) { return peer.role == Role::builder && detector_of(peer) == 0; }

  LiveFeed(Host& host, const Config& config, Options options);

  // Turn these off while nobody looks, so that an idle hall stays idle.
  void set_wishes(bool frames, bool align);
  // Calls `handler` once, with frames of the newest train that is later than `after`, as soon as
  // there is one. Nothing is queued for a caller that is slow to ask again. Returns a ticket.
  std::uint64_t next_frames(FrameChoice choice, TrainId after, FramesHandler handler);
  void cancel(std::uint64_t ticket) { wishes_.erase(ticket); }

  [[nodiscard]] const LiveTrain* newest() const { return newest_ ? &*newest_ : nullptr; }
  // This machine's clock is at least so far behind the median of its own and the builders'.
  [[nodiscard]] Duration clock_lag() const;

  void on_message(NodeId from, const Message& message, const Bytes& payload) override;
  void on_link(NodeId peer, bool up) override;
  Duration on_tick() override;

 private:
  struct Wish {
    FrameChoice choice;
    TrainId after{};
    FramesHandler handler;
    std::optional<Instant> asked;
  };
  struct Question {
    std::uint64_t ticket = 0;
    NodeId builder;
    LiveFrames frames;
  };

  void receive(NodeId from, const LiveTrain& train);
  void receive(const FramesReply& reply, const Bytes& payload);
  [[nodiscard]] Watch watch() const {
    return {options_.frames, options_.align, options_.group, options_.choice};
  }
  void renew();
  void ask();

  Host& host_;
  const Config& config_;
  Options options_;
  Instant renewed_{};
  Instant clocks_asked_{};
  std::map<NodeId, Duration> clocks_ahead_;  // Of this machine's, by builder.
  unsigned builders_ = 0;
  std::map<TrainId, std::pair<RunId, WallTime>> seen_;  // With each one's run and trigger.
  std::optional<LiveTrain> newest_;
  NodeId newest_holder_;
  Instant newest_at_{};
  std::map<std::uint64_t, Wish> wishes_;         // By ticket.
  std::map<std::uint64_t, Question> questions_;  // By token, until they are answered.
  std::uint64_t last_number_ = 0;
};

}  // namespace trainline
