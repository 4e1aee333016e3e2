#pragma once

#include <cstdint>
#include <iterator>
#include <map>
#include <utility>

#include "base/ids.h"

namespace trainline {

// A value for each of many trains. Consecutive trains with equal values share one entry.
template <class Value>
class Stretches {
 public:
  struct Stretch {
    TrainId last{};
    Value value;
  };
  using ByFirst = std::map<TrainKey, Stretch>;

  // `step` is from one train's ID to the next.
  explicit Stretches(std::uint64_t step) : step_(step) {}

  void set(TrainKey train, Value value) {
    if (!all_.empty()) {
      auto& [first, newest] = *all_.rbegin();
      if (train == TrainKey{first.run, newest.last + step_} && value == newest.value) {
        newest.last = train.train;
        return;
      }
    }
    erase(train);
    const auto entry = all_.emplace(train, Stretch{train.train, std::move(value)}).first;
    join_next(entry);
    if (entry != all_.begin()) join_next(std::prev(entry));
  }

  // False if the train had no value.
  bool erase(TrainKey train) {
    const auto entry = locate(all_, train);
    if (entry == all_.end()) return false;
    auto& [first, stretch] = *entry;
    const TrainKey next{train.run, train.train + step_};
    if (next.train <= stretch.last) all_.emplace_hint(std::next(entry), next, stretch);
    if (first == train) {
      all_.erase(entry);
    } else {
      stretch.last = train.train - step_;
    }
    return true;
  }

  [[nodiscard]] const Value* find(TrainKey train) const {
    const auto entry = locate(all_, train);
    return entry == all_.end() ? nullptr : &entry->second.value;
  }
  [[nodiscard]] const ByFirst& all() const { return all_; }

 private:
  // The stretch that has the train. Most often that is the oldest or the newest, or the train lies
  // outside them all.
  static auto locate(auto& all, TrainKey train) {
    const auto has_it = [&](auto entry) {
      return entry->first.run == train.run && entry->first.train <= train.train &&
             train.train <= entry->second.last;
    };
    if (all.empty() || has_it(all.begin())) return all.begin();
    const auto newest = std::prev(all.end());
    if (has_it(newest)) return newest;
    if (train < all.begin()->first || newest->first < train) return all.end();
    const auto later = all.upper_bound(train);
    return later != all.begin() && has_it(std::prev(later)) ? std::prev(later) : all.end();
  }

  void join_next(typename ByFirst::iterator entry) {
    const auto next = std::next(entry);
    if (next == all_.end() ||
        next->first != TrainKey{entry->first.run, entry->second.last + step_} ||
        next->second.value != entry->second.value) {
      return;
    }
    entry->second.last = next->second.last;
    all_.erase(next);
  }

  std::uint64_t step_;
  ByFirst all_;
};

}  // namespace trainline
