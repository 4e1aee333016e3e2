#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"

namespace trainline {

// A number for each of some trains, such as that of their file. Evenly spaced trains with the same
// number take no more room than one.
class TrainPlaces {
 public:
  struct Span {
    TrainId first{};
    TrainId last{};
    std::uint64_t step = 1;
    std::size_t place = 0;
  };

  // Replaces what it had for these rising trains.
  void set(std::span<const TrainId> trains, std::size_t place);
  // It must come after all that it has.
  void append(const Span& span) { spans_.push_back(span); }

  [[nodiscard]] std::optional<std::size_t> find(TrainId train) const;
  [[nodiscard]] std::optional<TrainId> after(TrainId train) const;
  [[nodiscard]] const std::vector<Span>& spans() const { return spans_; }  // Rising.

 private:
  void append(TrainId train, std::size_t place);

  std::vector<Span> spans_;
};

}  // namespace trainline
