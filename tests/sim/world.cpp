#include "sim/world.h"

#include <algorithm>
#include <cstdio>

namespace trainline::sim {

void World::after(Duration delay, Action action) {
  if (free_slots_.empty()) {
    free_slots_.push_back(actions_.size());
    actions_.emplace_back();
  }
  const std::uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  actions_[slot] = std::move(action);
  due_.push({now_ + std::max(delay, Duration{}), scheduled_++, slot});
}

bool World::step(Duration limit) {
  if (due_.empty() || due_.top().time > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  const Due next = due_.top();
  due_.pop();
  now_ = next.time;
  const Action action = std::move(actions_[next.slot]);
  free_slots_.push_back(next.slot);
  action();
  return true;
}

void World::print(const std::string& line) const {
  fmt::print("{:10.6f} {}\n", to_seconds(now_), line);
  std::fflush(stdout);  // A broken invariant aborts.
}

}  // namespace trainline::sim
