#pragma once

#include <map>
#include <memory>
#include <vector>

#include "config/config.h"
#include "protocol/node.h"

namespace trainline {

// What a control node has lately heard from each other node, in their reports. That may be out of
// date. So it is used to keep work moving, and never as proof that a verdict or a deletion is safe.
class HallView {
 public:
  struct Peer {
    Report report;
    Instant heard;
    Instant working;         // When it last reported that it was not stalled.
    Duration clock_ahead{};  // Of this node's.
    bool reported = false;
    Instant came_up{};  // When it last reported after a silence or a restart.
  };

  // A node that is silent for this long is taken to hold nothing that must be waited for.
  static constexpr Duration kGrace = 5s;

  // With `one_detector` it has only the front-ends and builders of `config.detector`, by the
  // numbers that they have for each other.
  enum class Scope : std::uint8_t { one_detector, whole_hall };

  HallView(Host& host, const Config& config, Scope scope = Scope::one_detector);
  ~HallView();

  // Takes in the nodes that the configuration has gained, and forgets those that it has lost.
  void follow_roster(Instant expected_since);
  // `node` is numbered as in the whole hall.
  void note(NodeId node, const Report& report);

  [[nodiscard]] const std::map<NodeId, Peer>& peers() const { return peers_; }
  [[nodiscard]] const Peer& peer(NodeId node) const { return peers_.at(node); }
  // Counted from this node's start for a node that has never reported.
  [[nodiscard]] Duration silence(NodeId node) const { return host_.now() - peer(node).heard; }
  [[nodiscard]] bool is_up(NodeId node) const;
  [[nodiscard]] std::vector<NodeId> up(Role role) const;
  // Those that have lately reported, even if their links have broken since.
  [[nodiscard]] ModuleSet heard_frontends() const;
  // Storage nodes that are up and not stalled. Draining ones count only if too few others do, and
  // drained ones never.
  [[nodiscard]] StorageSet working_storage() const;
  [[nodiscard]] StorageSet draining_storage() const;
  // Those that are up, and have no room for new trains.
  [[nodiscard]] StorageSet full_storage() const;

  // The median of all clocks, so that one wrong clock shifts no run.
  [[nodiscard]] WallTime hall_time() const;
  // False for a moment after this node has started or been paused, or its clock has stepped: it
  // needs fresh reports to compare its clock with.
  [[nodiscard]] bool knows_the_time() const;
  void watch_clock();

 private:
  struct Recent;

  [[nodiscard]] const Recent& recent() const;
  [[nodiscard]] Duration clock_offset() const;

  Host& host_;
  const Config& config_;
  Scope scope_;
  Duration clock_offset_;  // At the last look.
  Instant clock_jumped_{};
  Instant born_ = host_.now();
  std::map<NodeId, Peer> peers_;
  std::unique_ptr<Recent> recent_;
};

}  // namespace trainline
