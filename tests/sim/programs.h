#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sim/hall.h"
#include "supplier/train_fate.h"

namespace trainline::sim {

// Gives the hall one to three [[sources]].
Plan with_sources(Plan plan, Random& random);

// What a source has measured in this train.
Bytes true_piece(const SourceSpec& source, TrainId train);
// Of the train at this offset.
std::vector<std::string> arrays_in(const Bytes& piece, std::uint32_t offset);

// Gives the hall one source, which is due for every train and has no program but the script.
Plan with_a_source(Plan plan);

// Has the running program on this machine hand in the train now. Gives the cause of a refusal.
std::optional<std::string> hand_in(
    Hall& hall, NodeId program, TrainId train,
    std::function<void(const TrainFate&)> done = [](const TrainFate& /*fate*/) {});

// The programs that feed the hall's sources, each through a production Supplier. They send early,
// late, twice and out of order, and now and then crash, pause or are cut off.
class Programs {
 public:
  explicit Programs(Hall& hall);

  // The train was accepted, by a program that neither died nor was away for long before `decided`.
  [[nodiscard]] bool is_owed(const SourceSpec& source, TrainId train, WallTime decided) const;
  // No later run has a train that a program was told no run has.
  void check_nothing_was_passed_over(RunId after) const;

 private:
  struct Program {
    NodeId node;
    const SourceSpec& source;
    std::map<TrainId, WallTime> accepted;
    std::vector<TrainId> without_a_run;
    std::vector<std::pair<WallTime, WallTime>> absences;
  };

  void trigger(Program& program);
  void send(Program& program, TrainId train);
  void check_fate(Program& program, TrainId train, const TrainFate& fate);
  void disturb(Program& program);

  Hall& hall_;
  World& world_ = hall_.world;
  std::map<std::string, Program> programs_;
  WallTime wrong_clock_at_{};  // The hall's time may then have been wrong too.
};

}  // namespace trainline::sim
