#include "frontend/dispatch/anteroom.h"

#include <algorithm>
#include <utility>

namespace trainline {
namespace {

// Only a long outage of the control nodes leaves so many without verdicts.
constexpr std::size_t kMostShedStretches = 4096;

}  // namespace

void Anteroom::add(TrainKey train, Entry entry) {
  bytes_ += entry->bytes;
  entries_.emplace(train, std::move(entry));
  order_.set(train, Reason::none);
  greatest_ = std::max(greatest_, train.train);
}

std::optional<Anteroom::Entry> Anteroom::take(TrainKey train) {
  if (train.count != 0 || !order_.erase(train)) return std::nullopt;
  const auto entry = entries_.extract(train);
  bytes_ -= entry.mapped()->bytes;
  return std::move(entry.mapped());
}

void Anteroom::note_shed(TrainKey train, Reason reason) {
  shed_.set(train, reason);
  while (shed_.all().size() > kMostShedStretches) shed_.erase(shed_.all().begin()->first);
}

std::optional<Reason> Anteroom::take_shed(TrainKey train) {
  const Reason* found = train.count == 0 ? shed_.find(train) : nullptr;
  if (found == nullptr) return std::nullopt;
  const Reason reason = *found;
  shed_.erase(train);
  return reason;
}

bool Anteroom::knows(TrainKey train) const {
  return train.count == 0 && train.train <= greatest_ &&
         (order_.find(train) != nullptr || shed_.find(train) != nullptr);
}

std::optional<TrainKey> Anteroom::oldest() const {
  return entries_.empty() ? std::nullopt : std::optional(order_.all().begin()->first);
}

std::optional<TrainKey> Anteroom::newest() const {
  if (entries_.empty()) return std::nullopt;
  const auto& [first, stretch] = *order_.all().rbegin();
  return TrainKey{first.run, stretch.last};
}

std::vector<TrainSpan> Anteroom::spans() const {
  std::vector<TrainSpan> all;
  for (const Stretches<Reason>* trains : {&shed_, &order_}) {
    for (const auto& [first, stretch] : trains->all()) {
      all.push_back({first.train, stretch.last, stretch.value});
    }
  }
  return all;
}

// A command closes trains only at the ends of their runs.
std::vector<TrainKey> Anteroom::closed(const Catalog& catalog, CatalogChange change) const {
  std::vector<TrainKey> found;
  for (const Stretches<Reason>* trains : {&shed_, &order_}) {
    for (const auto& [first, stretch] : trains->all()) {
      const TrainKey last{first.run, stretch.last};
      const bool ends_are_open = !catalog.is_closed(first) && !catalog.is_closed(last);
      if (change == CatalogChange::command && ends_are_open) continue;
      for (TrainKey train = first; train <= last; train.train = train.train + step_) {
        if (catalog.is_closed(train)) found.push_back(train);
      }
    }
  }
  return found;
}

}  // namespace trainline
