#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"

namespace trainline {

struct Run;

// Consecutive trains of a run, during which a scan's motors stood still.
struct ScanStep {
  TrainId first{};
  std::uint64_t trains = 0;                 // None if the beam was away.
  std::map<std::string, double> positions;  // All finite.
  bool operator==(const ScanStep&) const = default;
};

// A run's steps, as the catalog keeps them: each name only once. Stored: add only at the end.
struct Scan {
  static constexpr std::size_t kMostSteps = 50'000;
  static constexpr std::size_t kMostAxes = 16;

  struct Row {
    TrainId first{};
    std::uint64_t trains = 0;
    std::map<std::uint8_t, double> positions;  // By axis.
    bool operator==(const Row&) const = default;
  };

  std::vector<std::string> axes;
  std::vector<Row> rows;  // In the order of their trains. They never change.

  // As it was added.
  [[nodiscard]] ScanStep step(std::size_t number) const;
  bool operator==(const Scan&) const = default;
};

// Why these cannot be the run's next steps, if they cannot.
std::optional<std::string> fault_in(const Run& run, const std::vector<ScanStep>& steps);

// Whether they have been added, with this number for the first.
bool has_steps(const Run& run, std::size_t number, const std::vector<ScanStep>& steps);

// A step as users see it: without the trains that were cut from the run's end after it was added.
struct ListedStep {
  std::size_t number = 0;
  ScanStep step;
  TrainId last{};  // Just before its first, if it has no trains.
};
std::vector<ListedStep> steps_of(const Run& run);
// Those that have a train from `first` to `last`, and the empty ones that lie among them.
std::vector<ListedStep> steps_among(const Run& run, TrainId first, TrainId last);
std::size_t count_steps_among(const Run& run, TrainId first, TrainId last);

}  // namespace trainline
