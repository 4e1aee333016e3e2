#pragma once

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "base/time.h"
#include "protocol/hash_map.h"

namespace trainline {

// A deadline queue: when each of many things must next be looked at.
template <class Key>
class Agenda {
 public:
  // An earlier plan stands.
  void plan(const Key& key, Instant at) {
    if (at == Instant::max()) return;
    const auto [entry, is_new] = times_.try_emplace(key, at);
    if (!is_new) {
      if (entry->second <= at) return;
      queue_.erase({std::exchange(entry->second, at), key});
    }
    queue_.emplace(at, key);
  }
  void plan_at_once(const Key& key) { plan(key, Instant{}); }
  void cancel(const Key& key) {
    if (const auto entry = times_.extract(key)) queue_.erase({entry.mapped(), key});
  }

  // In the order of their keys.
  std::vector<Key> take_due(Instant now) {
    std::vector<Key> due;
    for (; !queue_.empty() && queue_.begin()->first <= now; queue_.erase(queue_.begin())) {
      times_.erase(due.emplace_back(queue_.begin()->second));
    }
    std::ranges::sort(due);
    return due;
  }

 private:
  HashMap<Key, Instant> times_;
  std::set<std::pair<Instant, Key>> queue_;
};

}  // namespace trainline
