#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/descriptor.h"
#include "catalog/readings.h"

namespace trainline {

// Keeps a run's recorded arrays until its table is written, since they may not fit in memory.
// For one thread at a time. Failures of the disk throw std::runtime_error.
class ArraySpill {
 public:
  using Ticket = std::vector<double>;  // So that a value can hold it in its array's place.

  // Replaces each array by a ticket. It never waits for the disk.
  void take_from(std::vector<Readings>& readings);
  [[nodiscard]] bool wants_flush() const;
  // Moves what it has in memory to a file with no name, on the disk of `folder`.
  void flush(const std::filesystem::path& folder);
  void clear();

  static std::size_t length_of(const Ticket& ticket);
  void copy(const Ticket& ticket, double* to) const;

 private:
  std::optional<Descriptor> file_;
  std::size_t in_file_ = 0;  // So many numbers come before those in memory.
  std::vector<double> in_memory_;
};

}  // namespace trainline
