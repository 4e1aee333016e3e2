#include "files/reading/train_places.h"

#include <algorithm>
#include <map>

namespace trainline {

void TrainPlaces::set(std::span<const TrainId> trains, std::size_t place) {
  if (trains.empty()) return;
  if (spans_.empty() || spans_.back().last < trains.front()) {
    for (const TrainId train : trains) append(train, place);
    return;
  }
  const auto begin = std::ranges::lower_bound(spans_, trains.front(), {}, &Span::last);
  const auto end = std::ranges::upper_bound(spans_, trains.back(), {}, &Span::first);
  std::map<TrainId, std::size_t> overlap;
  for (const Span& span : std::span(begin, end)) {
    for (TrainId train = span.first; train <= span.last; train = train + span.step) {
      overlap[train] = span.place;
    }
  }
  for (const TrainId train : trains) overlap[train] = place;
  const std::vector<Span> later(end, spans_.end());
  spans_.erase(begin, spans_.end());
  for (const auto& [train, its_place] : overlap) append(train, its_place);
  spans_.insert(spans_.end(), later.begin(), later.end());
}

void TrainPlaces::append(TrainId train, std::size_t place) {
  if (!spans_.empty() && spans_.back().place == place) {
    Span& span = spans_.back();
    if (span.first == span.last) span.step = train - span.last;
    if (train - span.last == span.step) {
      span.last = train;
      return;
    }
  }
  spans_.push_back({train, train, 1, place});
}

std::optional<std::size_t> TrainPlaces::find(TrainId train) const {
  const auto span = std::ranges::lower_bound(spans_, train, {}, &Span::last);
  if (span == spans_.end() || train < span->first || (train - span->first) % span->step != 0) {
    return std::nullopt;
  }
  return span->place;
}

std::optional<TrainId> TrainPlaces::after(TrainId train) const {
  const auto span = std::ranges::upper_bound(spans_, train, {}, &Span::last);
  if (span == spans_.end()) return std::nullopt;
  if (train < span->first) return span->first;
  return train + (span->step - (train - span->first) % span->step);
}

}  // namespace trainline
