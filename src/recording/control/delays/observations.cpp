#include "control/delays/observations.h"

#include <algorithm>

namespace trainline {
namespace {

template <class Map>
void add_up(Map& sums, const Map& more) {
  for (const auto& [key, value] : more) sums[key] += value;
}

}  // namespace

void Observations::add(const WaitsByNode& waits) {
  for (const auto& [node, its] : waits) {
    storage_waits[node].seconds += its.seconds;
    storage_waits[node].pieces += its.pieces;
  }
}

void Observations::add(const Observations& other) {
  late_trains += other.late_trains;
  for (unsigned phase = 0; phase < kTrainPhases; ++phase) {
    longest[phase] = std::max(longest[phase], other.longest[phase]);
    add_up(excess[phase], other.excess[phase]);
  }
  add_up(late_by_builder, other.late_by_builder);
  add_up(on_time_by_builder, other.on_time_by_builder);
  add_up(pauses, other.pauses);
  add(other.storage_waits);
}

}  // namespace trainline
