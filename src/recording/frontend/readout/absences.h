#pragma once

#include <deque>
#include <optional>

#include "base/ids.h"
#include "sources/readout_fault.h"

namespace trainline {

// Remembers why the train IDs between those that a module gave did not come.
class Absences {
 public:
  // A train as it came, whether or not its ID is right.
  struct Heard {
    TrainId train{};
    bool interrupted = false;  // The front-end may have missed trains just before it.
    std::optional<std::uint64_t> lost_before;  // These are as in Sighting.
    bool follows_stop = false;
    bool follows_drops = false;
  };

  explicit Absences(std::uint64_t step) : step_(step) {}

  // Its ID is wrong, so it has taken the place of some other train.
  void discard(const Heard& heard);
  // `packets` is how many a train has.
  void believe(const Heard& heard, std::uint32_t packets);

  [[nodiscard]] std::optional<ReadoutFault> find(TrainId train) const;
  [[nodiscard]] std::optional<TrainId> newest() const { return newest_; }
  [[nodiscard]] std::uint64_t discarded_since_newest() const { return since_.discarded; }

 private:
  struct Gap {
    TrainId after{};
    TrainId before{};
    ReadoutFault fault;
  };
  // Since the newest train that was believed.
  struct Since {
    bool interrupted = false;
    bool saw_drops = false;
    std::optional<std::uint64_t> lost = 0;
    std::uint64_t discarded = 0;
    TrainId last_discarded{};
  };

  void add(const Heard& heard);
  [[nodiscard]] ReadoutFault explain_gap(std::uint64_t trains, std::uint32_t packets) const;

  std::uint64_t step_;
  std::optional<TrainId> newest_;
  Since since_;
  std::deque<Gap> gaps_;  // Their IDs rise.
};

}  // namespace trainline
