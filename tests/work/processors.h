#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "sim/hall.h"
#include "work/blocks.h"

namespace trainline::sim {

// In basic blocks, for the work that is not counted. See journal/overload-with-blocks.md.
struct Costs {
  double message = 0;        // At each end.
  double byte = 0;           // Likewise.
  double offered_train = 0;  // Likewise.
  double begun_train = 0;    // For each module, when a builder begins an attempt.
  double read_train = 0;     // When a front-end reads it out.
};

// As profiles of real nodes show them, with frames of 32 x 64.
inline constexpr Costs kMeasuredCosts{
    .message = 500, .byte = 10, .offered_train = 150, .begun_train = 150, .read_train = 6000};
// Trains cost nothing, so processors are sized for a healthy hall's ticks and messages alone.
inline constexpr Costs kOnlyMessages{.message = 500};

// Makes the work of a hall's nodes take simulated time. A node reads no message, and no train, for
// as long as its last work would have taken.
class Processors {
 public:
  // What front-ends and builders have sent each other, in trains.
  struct Talk {
    double offered = 0;
    double begun = 0;
  };

  explicit Processors(const Costs& costs) : costs_(costs) {}
  Processors(const Processors&) = delete;
  Processors& operator=(const Processors&) = delete;

  // The plan's front-ends then pay for their readouts.
  [[nodiscard]] Plan watching(Plan plan);
  // Each node with one of these roles gets `factor` times the work a second that the beam needs.
  void limit(Hall& hall, const std::vector<Role>& roles, double factor);
  // The limits hold only meanwhile.
  void crawl(Duration time);

  [[nodiscard]] Talk talk() const { return talk_; }

 private:
  struct Processor {
    Machine* machine = nullptr;
    double blocks_per_s = 0;
    double paid = 0;
  };

  class Readouts final : public FrameMaker {
   public:
    Readouts(const Module& module, std::function<void()> on_train)
        : module_(module), on_train_(std::move(on_train)) {}
    Readout read(TrainId train, bool shutter_closed, unsigned first_frame,
                 std::span<std::byte> frames) override;

   private:
    Module module_;
    std::function<void()> on_train_;
  };

  void charge(NodeId from, NodeId to, const Message& message);
  [[nodiscard]] double work_of(const Machine& machine) const;

  Costs costs_;
  Hall* hall_ = nullptr;
  std::optional<BlockCounter> blocks_;
  std::vector<double> uncounted_;  // By machine.
  std::deque<Readouts> readouts_;
  std::vector<Processor> processors_;
  std::set<std::pair<unsigned, TrainKey>> attempts_;
  Talk talk_;
};

}  // namespace trainline::sim
