#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "frontend/dispatch/fragment.h"
#include "protocol/stretches.h"

namespace trainline {

// Sorts a front-end's fragments by what may have to be done with them, so that nobody walks them
// all. A long fault leaves thousands.
class FragmentIndex {
 public:
  using Keys = std::set<TrainKey>;
  // Of fragments that are present. They overlap.
  enum class Group : std::uint8_t {
    safe,          // Storage or two builders have it.
    in_one,        // One builder has it, and no other has claimed it.
    being_copied,  // One has it, and another has claimed it.
    holding_up,    // Its builder has all the other modules, and has not been sent any of this one.
    untaken,       // It is neither claimed nor on offer.
    on_offer,
    unsent,
    unexplained,  // It is not claimed, and nothing but the load is known to be the cause.
    only_stored,  // It waits for nothing but its verdict.
    waiting,      // Its train has yet to enter a builder.
    overloaded,   // Its builder says that most front-ends are pressed.
  };
  // What the coordinator is told of a train. With no reason, it is still being worked on.
  using Account = WhyGone;

  explicit FragmentIndex(std::uint64_t step) : accounts_(step) {}

  void update(TrainKey train, Fragment& fragment);
  void remove(TrainKey train, Fragment& fragment);
  // This takes the place of an earlier plan.
  void plan_look(TrainKey train, Fragment& fragment, Instant at);
  // A look may be due a few milliseconds early.
  [[nodiscard]] std::vector<TrainKey> due_for_a_look(Instant now) const;

  [[nodiscard]] const Keys& in(Group group) const { return sets_.at(raw(group)); }
  [[nodiscard]] std::optional<TrainKey> oldest(Group group) const {
    return in(group).empty() ? std::nullopt : std::optional(*in(group).begin());
  }
  // `deferred`: their offers have been left to module 0.
  [[nodiscard]] const Keys& in(Plight plight, bool deferred) const {
    return sets_.at(set_of(plight, deferred));
  }
  // In any state, by builder. No set is empty.
  [[nodiscard]] const std::map<unsigned, Keys>& claimed() const { return claimed_; }
  [[nodiscard]] KeptTrain::Load waiting() const { return waiting_; }
  // Of single trains.
  [[nodiscard]] const Stretches<Account>::ByFirst& accounts() const { return accounts_.all(); }

 private:
  static constexpr unsigned kGroups = raw(Group::overloaded) + 1;
  static constexpr unsigned set_of(Plight plight, bool deferred) {
    return kGroups + 2 * raw(plight) + (deferred ? 1 : 0);
  }
  static std::uint32_t sets_of(const Fragment& fragment);
  void list_claimants(TrainKey train, Fragment& fragment);

  std::array<Keys, kGroups + 2 * raw(Plight::none)> sets_;
  std::map<unsigned, Keys> claimed_;
  std::map<Instant, Keys> looks_;
  KeptTrain::Load waiting_;
  Stretches<Account> accounts_;
};

}  // namespace trainline
