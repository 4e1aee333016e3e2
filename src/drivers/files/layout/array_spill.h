#pragma once

#include <vector>

#include "catalog/readings.h"
#include "files/layout/spill_file.h"

namespace trainline {

// Keeps a run's recorded arrays until its table is written.
class ArraySpill : public SpillFile {
 public:
  using Ticket = std::vector<double>;  // So that a value can hold it in its array's place.

  // Replaces each array by a ticket. It never waits for the disk.
  void take_from(std::vector<Readings>& readings);

  static std::size_t length_of(const Ticket& ticket);
  void copy(const Ticket& ticket, double* to) const;
};

}  // namespace trainline
