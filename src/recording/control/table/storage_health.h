#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "control/hall_view.h"
#include "control/table/speed_estimate.h"
#include "control/table/wait_history.h"

namespace trainline {

// Tells the storage nodes that cannot take their share, by comparing each with the others. A sound
// node is relieved only if the busiest node is then less strained, so that one relief does not
// cause the next. Every control node keeps this view, so that it can take over as coordinator.
//
//             is late, or away                 a while later
//   sound  ------------------->  relieved  ------------------->  on trial
//     ^                              ^          is late again        |
//     |                              +-------------------------------+
//     +--------------- has kept up with a whole share ---------------+
//
// On trial, a node that has no real pieces gets spare ones. No train waits for those, so a failed
// trial costs no time.
class StorageHealth {
 public:
  struct Patient {
    double bytes_per_s = 0;  // With which it would be busy all the time.
    bool on_trial = false;
    std::optional<Limp> limp;  // From the second time that it is late.
  };
  using Patients = std::map<unsigned, Patient>;  // By node.
  // Whether to relieve these nodes too would leave so many times less strain.
  using Helps = std::function<bool(const Patients&, double gain)>;

  StorageHealth(Host& host, const Config& config, const HallView& view)
      : host_(host), config_(config), view_(view) {}

  void note(unsigned builder, const WaitsByNode& waits);
  // True if a node's standing has changed.
  bool on_tick(const Helps& helps, StorageSet given_spare_pieces);

  // The nodes that are relieved or on trial.
  [[nodiscard]] Patients patients() const;
  [[nodiscard]] SpeedEstimate speed_of(unsigned node) const;
  // The median of what the sound nodes have shown, in bytes a second.
  [[nodiscard]] double usual_speed() const;

 private:
  enum class Phase : std::uint8_t { sound, away, relieved, on_trial };
  struct Standing {
    Phase phase = Phase::sound;
    Instant since{};
    WaitHistory waits;
    unsigned strikes = 0;   // Since it was last sound.
    unsigned relapses = 0;  // Each makes its trials longer.
    Instant cleared{};      // When it last passed a trial.
    Duration passed{};      // Of its trial: the time in which it took a whole share,
    Duration failed{};      // and in which it could take no more than a part.
    double bytes_per_s = 0;
    SpeedEstimate speed;
    Duration slower_for{};  // Than the others, with no break.
    // For how much longer its disk than its link was the slower, lately and while pieces queued.
    // Without a queue, the link always seems to be.
    Duration disk_was_slower{};
    std::optional<Limp> away_for;  // If the cause of its last absence is known.
    Limp limp = Limp::link;
  };
  // By node.
  using Means = std::map<unsigned, Duration>;

  [[nodiscard]] Means means(WaitHistory::Window window) const;
  // The median of the other nodes that are sound.
  [[nodiscard]] std::optional<Duration> usual(const Means& means, unsigned except) const;
  [[nodiscard]] Duration longest_without_queue(const Means& recent) const;
  [[nodiscard]] bool only_dips(unsigned node, const Means& recent) const;
  [[nodiscard]] bool is_late(unsigned node, const Means& recent, const Means& lasting) const;
  [[nodiscard]] std::vector<double> of_sound_nodes(float StoragePace::*figure,
                                                   unsigned except) const;
  [[nodiscard]] double relative_speed(unsigned node) const;
  [[nodiscard]] const StoragePace& pace_of(unsigned node) const {
    return view_.peer(storage_node(node)).report.storage.pace;
  }
  [[nodiscard]] Limp measured_cause(unsigned node) const;
  void follow_speeds(const Means& recent, Duration beam_time);
  void relieve(std::vector<unsigned> late, const Means& lasting, const Helps& helps);
  void review(unsigned node, bool is_late, const Means& recent, Duration beam_time);
  void follow_trial(unsigned node, const Means& recent, Duration beam_time);
  void strike(unsigned node, bool was_measured);
  void enter(Standing& standing, Phase phase);

  Host& host_;
  const Config& config_;
  const HallView& view_;
  std::map<unsigned, Standing> standings_;  // By storage node.
  StorageSet given_spare_pieces_;
  Instant noted_{};
  Instant reviewed_{};
  Instant shared_outage_until_{};  // A node that returns before then was not away alone.
  bool has_news_ = false;
  bool changed_ = false;
};

}  // namespace trainline
